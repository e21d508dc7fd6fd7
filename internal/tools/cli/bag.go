package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

func newBagCommand() *cobra.Command {
	return commandFamily("bag", "Choose and show how far a bag spreads, and what it keeps", newBagSetCommand(), newBagShowCommand())
}

func newBagSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set PATTERN",
		Short: "Choose how far a bag spreads, which tuples it keeps, and which workers get its jobs",
		Example: `  shardline bag set '("job", ?int, ?string)' --ordered
  shardline bag set '("result", ?int, ?float)' --keep 10000 --field 2 --lowest
  shardline bag set '("job", ?int, ?string)' --require-tag v2`,
	}
	set := cmd.Flags()
	chosen := map[shardline.Width]*bool{
		shardline.Wide:    set.Bool("wide", false, "spread new tuples over all shards from now on"),
		shardline.Ordered: set.Bool("ordered", false, "keep the bag on one shard, in one order"),
		shardline.Auto:    set.Bool("auto", false, "widen the bag when it is large or busy"),
	}
	var settings shardline.BagSettings
	set.Func("keep", "keep only the best `N` tuples, or all", func(text string) (err error) {
		settings.Keep, err = parseKeep(text)
		return err
	})
	set.IntVar(&settings.Field, "field", 0, "the int or float `field` to rank by, counted from 0 (default: the last)")
	set.BoolVar(&settings.Lowest, "lowest", false, "lower is better")
	set.BoolVarP(&settings.Confirm, "yes", "y", false, "let --keep delete tuples that are stored already")
	set.Func("require-tag", "give jobs only to workers with this `tag`, or with '' to any", func(tag string) error {
		settings.RequireTag = &tag
		return nil
	})
	cmd.MarkFlagsOneRequired("wide", "ordered", "auto", "keep", "require-tag")
	cmd.MarkFlagsMutuallyExclusive("wide", "ordered", "auto")
	return patternCommand(cmd, func(flags *clientFlags, pattern *tuple.Pattern) error {
		if set.Changed("field") && settings.Field == 0 {
			return errors.New("field 0 is the same in all of a bag's tuples, so it cannot rank them")
		}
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

func parseKeep(text string) (int, error) {
	if text == "all" {
		return shardline.KeepAll, nil
	}
	keep, err := strconv.Atoi(text)
	if err != nil || keep < 1 {
		return 0, errors.New(`give a number from 1, or "all"`)
	}
	return keep, nil
}

func newBagShowCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "show PATTERN", Short: "Print a bag's settings, and how many shards it is on"}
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
	if info.Keep > 0 {
		text += ", keeps " + describeCap(info.BagSettings)
	}
	if info.RequireTag != nil {
		text += ", requires the tag " + *info.RequireTag
	}
	if info.Pending != nil {
		text += ", will keep " + describeCap(*info.Pending) + " once all shards have agreed"
	}
	return text
}

func describeCap(settings shardline.BagSettings) string {
	best := "highest"
	if settings.Lowest {
		best = "lowest"
	}
	return fmt.Sprintf("the %d %s by field %d", settings.Keep, best, settings.Field)
}
