package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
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
	cmd := &cobra.Command{
		Use:   "remove ADDR|ID",
		Short: "Take a drained or dead node out of the cluster for good",
		Long: `Take a drained or dead node out of the cluster for good. An address is refused if two members have it, or if
its node is up and not drained, since it may have passed to that node from a dead one. An ID, which the refusal
and "shardline status --json" give, names any node.`,
		Args: exactArgs(1),
	}
	flags := addClientFlags(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		return flags.withClient(cmd, flags.bounded, func(ctx context.Context, client *shardline.Client) error {
			node, err := nodeToRemove(ctx, client, args[0])
			if err != nil {
				return err
			}
			if err := client.Admin(ctx, admin.RemoveNode, node, nil); err != nil {
				return err
			}
			return flags.report(cmd, struct{}{}, "")
		})
	}
	return cmd
}

// nodeToRemove turns an address into an ID, so that the node that was checked is the one that goes.
func nodeToRemove(ctx context.Context, client *shardline.Client, name string) (admin.NodeRef, error) {
	if !strings.Contains(name, ":") {
		return admin.NodeRef{Node: name}, nil
	}
	var status admin.Status
	if err := client.Admin(ctx, admin.GetStatus, nil, &status); err != nil {
		return admin.NodeRef{}, err
	}
	nodes := slices.DeleteFunc(status.Nodes, func(node admin.NodeStatus) bool { return node.Addr != name })
	switch {
	case len(nodes) == 0:
		return admin.NodeRef{Addr: name}, nil // the cluster knows whether it has gone already
	case len(nodes) > 1:
		choices := ""
		for _, node := range nodes {
			condition := "not answering"
			if node.Up {
				condition = "up"
			}
			choices += fmt.Sprintf("\n  shardline node remove %s   # %s", node.ID, condition)
		}
		return admin.NodeRef{}, fmt.Errorf("%d nodes have the address %s; name one by its ID:%s", len(nodes), name, choices)
	case nodes[0].Up && nodes[0].State != "draining":
		return admin.NodeRef{}, fmt.Errorf("the node at %s is up and not drained; run `shardline node drain %[1]s` first, "+
			"or name it by its ID, %s", name, nodes[0].ID)
	}
	return admin.NodeRef{Node: nodes[0].ID}, nil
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
