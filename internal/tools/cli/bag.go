package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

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
		Short: "Choose how far a bag spreads, which tuples it keeps, and who gets its jobs how fast",
		Example: `  shardline bag set '("job", ?int, ?string)' --ordered
  shardline bag set '("result", ?int, ?float)' --keep 10000 --field 2 --lowest
  shardline bag set '("job", ?int, ?string)' --require-tag v2
  shardline bag set '("job", ?int, ?string)' --rate 20/s`,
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
	set.Func("rate", "start at most `N/s` jobs in the whole cluster, or N/m, N/h or none", func(text string) (err error) {
		settings.Rate, err = parseRate(text)
		return err
	})
	cmd.MarkFlagsOneRequired("wide", "ordered", "auto", "keep", "rate", "require-tag")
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

func parseRate(text string) (perSecond float64, err error) {
	if text == "none" {
		return shardline.NoRate, nil
	}
	number, unit, _ := strings.Cut(text, "/")
	jobs, err := strconv.ParseFloat(number, 64)
	seconds := map[string]float64{"s": 1, "m": 60, "min": 60, "h": 3600}[unit]
	if err != nil || jobs <= 0 || seconds == 0 {
		return 0, errors.New(`give a number above 0 with its unit, as in 20/s, 100/m or 5/h, or "none"`)
	}
	return jobs / seconds, nil
}

func rateText(perSecond float64) string {
	switch {
	case perSecond >= 1:
		return fmt.Sprintf("%.10g/s", math.Round(perSecond*1000)/1000)
	case perSecond*60 >= 1:
		return fmt.Sprintf("%.4g/m", perSecond*60)
	default:
		return fmt.Sprintf("%.4g/h", perSecond*3600)
	}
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
	if info.Rate > 0 {
		text += ", starts at most " + rateText(info.Rate)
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
