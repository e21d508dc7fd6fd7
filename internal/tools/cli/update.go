package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

func newUpdateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "update PATTERN",
		Short: "Set a tuple, add to a field, keep the better tuple, or compare and swap",
		Long: `Change the oldest match in one step, and print it as it then stands. With no match, wait for one,
or start from --initial; --set then stores its tuple. A swap that finds another tuple than expected exits with 1.`,
		Example: `  shardline update '("cutoff", ?float)' --set '("cutoff", -9.5)'
  shardline update '("count", ?int)' --field 1 --add 5 --initial '("count", 0)'
  shardline update '("best", ?float, ?int)' --field 1 --keep-max '("best", 9.5, 17)'
  shardline update '("phase", ?string)' --expect '("phase", "dock")' --swap '("phase", "rank")'`,
	}
	id, set := addIDFlag(cmd), cmd.Flags()
	field := set.Int("field", 1, "the field to add to or compare, counted from 0")
	set.String("set", "", "replace the match with this `tuple`, or store it if there is none")
	set.String("add", "", "add this `number`, of the field's type")
	set.String("keep-max", "", "replace the match with this `tuple` if its field is higher")
	set.String("keep-min", "", "replace the match with this `tuple` if its field is lower")
	set.String("swap", "", "replace the match with this `tuple` if it equals --expect")
	set.String("expect", "", "the `tuple` that --swap expects")
	set.String("initial", "", "with no match, start from this `tuple`")
	cmd.MarkFlagsOneRequired("set", "add", "keep-max", "keep-min", "swap")
	cmd.MarkFlagsMutuallyExclusive("set", "add", "keep-max", "keep-min", "swap")
	cmd.MarkFlagsMutuallyExclusive("set", "initial")
	cmd.MarkFlagsMutuallyExclusive("set", "field")
	cmd.MarkFlagsRequiredTogether("swap", "expect")
	return patternCommand(cmd, func(flags *clientFlags, pattern *tuple.Pattern) error {
		update, err := updateFromFlags(cmd, valuesOf(pattern.Encoded), *field)
		if err != nil {
			return err
		}
		limit := flags.waiting
		if set.Changed("initial") || set.Changed("set") {
			limit = flags.bounded
		}
		return flags.withClient(cmd, limit, func(ctx context.Context, client *shardline.Client) error {
			t, changed, err := client.Update(ctx, update, shardline.WithID(*id))
			if err != nil {
				return err
			}
			encoded := encodeChecked(t)
			err = flags.reportChange(cmd, map[string]any{"tuple": jsonTuple(encoded), "changed": changed}, "%s", flags.appendTuple(nil, encoded))
			if err == nil && !changed && set.Changed("swap") {
				return errNoMatch
			}
			return err
		})
	})
}

func updateFromFlags(cmd *cobra.Command, pattern shardline.Pattern, field int) (update shardline.Update, err error) {
	given := map[string]shardline.Tuple{}
	for _, name := range []string{"set", "add", "keep-max", "keep-min", "swap", "expect", "initial"} {
		if flag := cmd.Flag(name); flag.Changed {
			text := flag.Value.String()
			if name == "add" {
				text = "(" + text + ")"
			}
			if given[name], err = parseTuple([]byte(text)); err != nil {
				return update, fmt.Errorf("--%s: %w", name, err)
			}
		}
	}
	switch {
	case given["set"] != nil:
		return shardline.Set(pattern, given["set"]), nil
	case len(given["add"]) > 1:
		return update, fmt.Errorf("--add takes one number, not %s", cmd.Flag("add").Value)
	case given["add"] != nil:
		update = shardline.Add(pattern, field, given["add"][0])
	case given["keep-max"] != nil:
		update = shardline.KeepMax(pattern, field, given["keep-max"])
	case given["keep-min"] != nil:
		update = shardline.KeepMin(pattern, field, given["keep-min"])
	default:
		update = shardline.Swap(pattern, given["expect"], given["swap"])
	}
	return update.OrCreate(given["initial"]), nil
}
