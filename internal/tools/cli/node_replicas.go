package cli

import (
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/sys/pace"
	"github.com/shardline/shardline/internal/tools/bulk"
)

func newNodeReplicasCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replicas N",
		Short: "Change the number of replicas of every shard, and wait until all have that many",
		Long: `Change the number of replicas of every shard, from 3 to 7, and wait until all have that many. Campaigns go
on meanwhile, and so does the change if this command is stopped. With five, a dead node and a reboot stop nothing.`,
		Args: exactArgs(1),
	}
	flags := addClientFlags(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		wanted, err := strconv.Atoi(args[0])
		if err != nil {
			return fmt.Errorf("%q is not a number of replicas", args[0])
		}
		return flags.withOperator(cmd, func(ctx context.Context, space bulk.Space) error {
			ctx, cancel := flags.waiting(ctx)
			defer cancel()
			var count admin.ReplicaCount
			if err := space.Session.Admin(ctx, admin.GetReplicas, nil, &count); err != nil {
				return err
			}
			count.Replicas = wanted
			if err := space.Session.Admin(ctx, admin.SetReplicas, count, nil); err != nil {
				return err
			}
			if err := awaitReplicas(ctx, cmd, space, wanted); err != nil {
				return stoppedPartway(err, "`shardline status` shows how far the shards have come.")
			}
			return flags.reportChange(cmd, struct{}{}, "")
		})
	}
	return cmd
}

func awaitReplicas(ctx context.Context, cmd *cobra.Command, space bulk.Space, wanted int) error {
	for shown := 0; ; pace.Sleep(ctx, drainPoll) {
		var now admin.ReplicaCount
		switch err := space.Session.Admin(ctx, admin.GetReplicas, nil, &now); {
		case err != nil:
			return err
		case now.Replicas != wanted:
			return fmt.Errorf("another command has set the number of replicas to %d", now.Replicas)
		case now.Resizing == 0:
			return nil
		case now.Resizing != shown:
			shown = now.Resizing
			cmd.PrintErrf("%d shards have yet to reach %d replicas\n", shown, wanted)
		}
	}
}
