package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

func newBagCommand() *cobra.Command {
	return commandFamily("bag", "Choose and show how far a bag spreads", newBagSetCommand(), newBagShowCommand())
}

func newBagSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "set PATTERN",
		Short:   "Choose whether a bag may spread over several shards",
		Example: `  shardline bag set '("job", ?int, ?string)' --ordered`,
	}
	set := cmd.Flags()
	chosen := map[shardline.Width]*bool{
		shardline.Wide:    set.Bool("wide", false, "spread new tuples over all shards from now on"),
		shardline.Ordered: set.Bool("ordered", false, "keep the bag on one shard, in one order"),
		shardline.Auto:    set.Bool("auto", false, "widen the bag when it is large or busy"),
	}
	cmd.MarkFlagsOneRequired("wide", "ordered", "auto")
	cmd.MarkFlagsMutuallyExclusive("wide", "ordered", "auto")
	return patternCommand(cmd, func(flags *clientFlags, pattern *tuple.Pattern) error {
		var settings shardline.BagSettings
		for width, isChosen := range chosen {
			if *isChosen {
				settings.Width = width
			}
		}
		return flags.withClient(cmd, flags.bounded, func(ctx context.Context, client *shardline.Client) error {
			info, err := client.SetBag(ctx, valuesOf(pattern.Encoded), settings)
			if err != nil {
				return err
			}
			return flags.reportChange(cmd, info, "%s", describeBag(info))
		})
	})
}

func newBagShowCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "show PATTERN", Short: "Print a bag's width, and how many shards it is on"}
	return patternCommand(cmd, func(flags *clientFlags, pattern *tuple.Pattern) error {
		return flags.withClient(cmd, flags.bounded, func(ctx context.Context, client *shardline.Client) error {
			info, err := client.Bag(ctx, valuesOf(pattern.Encoded))
			if err != nil {
				return err
			}
			return flags.report(cmd, info, "%s", describeBag(info))
		})
	})
}

func describeBag(info shardline.BagInfo) string {
	text := fmt.Sprintf("%s, on %s", info.Width, plural(len(info.Shards), "shard"))
	if len(info.Draining) > 0 {
		text += fmt.Sprintf(" (%d draining)", len(info.Draining))
	}
	return text
}
