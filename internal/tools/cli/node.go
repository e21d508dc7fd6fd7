package cli

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/sys/pace"
	"github.com/shardline/shardline/internal/tools/bulk"
	"github.com/shardline/shardline/internal/tools/operator"
)

const drainPoll = 200 * time.Millisecond

func newNodeCommand() *cobra.Command {
	return commandFamily("node", "Drain, remove, vouch for and catch up nodes, and set the number of replicas",
		newNodeDrainCommand(), newNodeRemoveCommand(), newNodeReplicasCommand(), newNodeVouchCommand(), newNodeCatchUpCommand(), newNodeRebuildCatalogCommand())
}

func newNodeDrainCommand() *cobra.Command {
	return retireCommand(operator.Operator.Drain, &cobra.Command{
		Use:   "drain ADDR",
		Short: "Move a node's replicas to other nodes, and wait until it holds none",
		Long: `Move a node's replicas to other nodes, and wait until it holds none. Once this succeeds, its machine may be
switched off. The move goes on if this command is stopped.`,
	})
}

func newNodeRemoveCommand() *cobra.Command {
	return retireCommand(operator.Operator.Remove, &cobra.Command{
		Use:   "remove ADDR|ID",
		Short: "Take a drained or dead node out of the cluster for good",
		Long: `Take a drained or dead node out of the cluster for good, and wait until other nodes have all its replicas.
Once this succeeds, its disk may be wiped. An address is refused if two members have it, or if its node is up and
not fully drained. An ID, which the refusal and "shardline status --json" give, names any node.`,
	})
}

func retireCommand(retire func(operator.Operator, string) error, cmd *cobra.Command) *cobra.Command {
	cmd.Args = exactArgs(1)
	flags := addClientFlags(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		return flags.withOperator(cmd, func(ctx context.Context, space bulk.Space) error {
			ctx, cancel := flags.waiting(ctx)
			defer cancel()
			shown := 0
			err := retire(operator.Operator{
				Ask: func(command string, request, reply any) error {
					return space.Session.Admin(ctx, command, request, reply)
				},
				Pause: func(leaving admin.Member) error {
					if leaving.Replicas != shown {
						shown = leaving.Replicas
						cmd.PrintErrf("%s still holds %d replicas\n", leaving.Addr, shown)
					}
					pace.Sleep(ctx, drainPoll)
					return ctx.Err()
				},
			}, args[0])
			if _, unfinished := errors.AsType[operator.UnfinishedError](err); unfinished {
				return stoppedPartway(err, "The node may still be needed, so keep its data. Its replicas go on moving; run this command again to wait for them.")
			} else if err != nil {
				return err
			}
			return flags.reportChange(cmd, struct{}{}, "")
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
writes could be lost. A node that knows its folder to be damaged or out of date refuses.`,
		Args: exactArgs(1),
	}
	flags := addClientFlags(cmd)
	acceptLoss := addRetiredConsent(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		if *acceptLoss {
			return errors.New(admin.UseRecover)
		}
		return flags.tellNode(cmd, args[0], admin.VouchNode)
	}
	return cmd
}

func newNodeCatchUpCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "catch-up ADDR",
		Short: "Confirm that a node's disk was restored, so that it catches up",
		Long: `Confirm that a node's disk was put back from a snapshot or copy, so that it catches up. This is needed
only when "shardline status" asks for it, because few nodes have the newer history. Never confirm it if
one of those runs on a clone that a rehearsal has used: the clone would overwrite the real data.`,
		Args: exactArgs(1),
	}
	flags := addClientFlags(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error { return flags.tellNode(cmd, args[0], admin.CatchUpNode) }
	return cmd
}

// tellNode sends a command that speaks for the node which receives it, and so must not fail over.
func (f *clientFlags) tellNode(cmd *cobra.Command, addr, command string) error {
	return f.withConfig(cmd, session.Config{Addrs: []string{addr}, FixedAddrs: true, Operator: true}, func(ctx context.Context, space bulk.Space) error {
		ctx, cancel := f.bounded(ctx)
		defer cancel()
		if err := space.Session.Admin(ctx, command, nil, nil); err != nil {
			return err
		}
		return f.reportChange(cmd, struct{}{}, "")
	})
}

// newNodeRebuildCatalogCommand only names the command that has taken its place.
func newNodeRebuildCatalogCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "rebuild-catalog", Hidden: true, RunE: func(*cobra.Command, []string) error { return errors.New(admin.UseRecover) }}
	addClientFlags(cmd)
	addRetiredConsent(cmd)
	return cmd
}

func addRetiredConsent(cmd *cobra.Command) *bool {
	given := cmd.Flags().Bool("accept-loss", false, "")
	_ = cmd.Flags().MarkHidden("accept-loss") // defined just above
	return given
}
