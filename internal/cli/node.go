package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/admin"
	"github.com/shardline/shardline/internal/pace"
	"github.com/shardline/shardline/internal/session"
	"github.com/shardline/shardline/internal/wire"
)

const drainPoll = 200 * time.Millisecond

func newNodeCommand() *cobra.Command {
	return commandFamily("node", "Drain, remove and vouch for nodes", newNodeDrainCommand(), newNodeRemoveCommand(), newNodeVouchCommand())
}

func newNodeDrainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drain ADDR",
		Short: "Move a node's replicas to other nodes, and wait until it holds none",
		Long:  "Move a node's replicas to other nodes, and wait until it holds none. The move goes on if this command is stopped.",
		Args:  exactArgs(1),
	}
	flags := addClientFlags(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		return flags.withClient(cmd, flags.waiting, func(ctx context.Context, client *shardline.Client) error {
			if err := client.Admin(ctx, admin.DrainNode, admin.NodeRef{Addr: args[0]}, nil); err != nil {
				return err
			}
			if err := awaitDrained(ctx, cmd, client, args[0]); err != nil {
				return err
			}
			return flags.report(cmd, struct{}{}, "")
		})
	}
	return cmd
}

func awaitDrained(ctx context.Context, cmd *cobra.Command, client *shardline.Client, addr string) error {
	for shown := 0; ; {
		var status admin.Status
		if err := client.Admin(ctx, admin.GetStatus, nil, &status); err != nil {
			return err
		}
		left := 0
		for _, shard := range status.Shards {
			for _, replica := range append(shard.Replicas, shard.Learners...) {
				if replica == addr {
					left++
				}
			}
		}
		if left == 0 {
			return nil
		}
		if left != shown {
			shown = left
			cmd.PrintErrf("%s still holds %d replicas\n", addr, left)
		}
		if !pace.Sleep(ctx, drainPoll) {
			return ctx.Err()
		}
	}
}

func newNodeRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "remove ADDR", Short: "Take a drained or dead node out of the cluster for good", Args: exactArgs(1)}
	flags := addClientFlags(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		return flags.withClient(cmd, flags.bounded, func(ctx context.Context, client *shardline.Client) error {
			if err := client.Admin(ctx, admin.RemoveNode, admin.NodeRef{Addr: args[0]}, nil); err != nil {
				return err
			}
			return flags.report(cmd, struct{}{}, "")
		})
	}
	return cmd
}

func newNodeVouchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "vouch ADDR",
		Short: "Tell a rebooted node that its disk is up to date",
		Long: `Tell a rebooted node that its disk is up to date, when a node that it would have asked is
gone for good. Never vouch for a data folder that was restored from a copy: confirmed
writes could be lost.`,
		Args: exactArgs(1),
	}
	flags := addClientFlags(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		// The command speaks for the node that receives it, so it must not fail over.
		config, err := session.Config{Addrs: args, Token: flags.token, FixedAddrs: true}.Resolve(flags.credentials)
		if err != nil {
			return err
		}
		ctx, cancel := flags.bounded(cmd.Context())
		defer cancel()
		node, err := session.Dial(ctx, config)
		if err != nil {
			return err
		}
		defer func() { _ = node.Close() }() // the request has reported its own outcome
		if _, err := node.Do(ctx, &wire.Request{Op: wire.OpAdmin, Name: admin.VouchNode}); err != nil {
			return err
		}
		return flags.report(cmd, struct{}{}, "")
	}
	return cmd
}
