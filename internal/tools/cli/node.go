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
	return commandFamily("node", "Drain, remove and vouch for nodes",
		newNodeDrainCommand(), newNodeRemoveCommand(), newNodeVouchCommand(), newNodeRebuildCatalogCommand())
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
		// The command speaks for the node that receives it, so it must not fail over.
		return flags.withConfig(cmd, session.Config{Addrs: args, FixedAddrs: true, Operator: true}, func(ctx context.Context, space bulk.Space) error {
			ctx, cancel := flags.bounded(ctx)
			defer cancel()
			if err := space.Session.Admin(ctx, admin.VouchNode, nil, nil); err != nil {
				return err
			}
			return flags.reportChange(cmd, struct{}{}, "")
		})
	}
	return cmd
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
