package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/client/ranking"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/bulk"
)

func newTopCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "top PATTERN",
		Short:   "Print the best waiting matches, best first",
		Long:    "Print the best waiting matches, best first, without removing them. The servers do the ranking, and skip NaN. Ints and floats rank together.",
		Example: `  shardline top '("result", ?int, ?float)' --field 2 --max 10 --lowest`,
	}
	var order shardline.Ranking
	set := cmd.Flags()
	set.IntVar(&order.Field, "field", 0, "the int or float `field` to rank by, counted from 0 (default: the last)")
	set.IntVar(&order.Field, "by", 0, "the same as --field")
	set.IntVarP(&order.Max, "max", "n", 10, "how many to print")
	set.BoolVar(&order.Lowest, "lowest", false, "lower is better")
	// Strict types need only the shard of the pattern's own bag. They are off because a score printed as -11 would
	// be left out beside -7.5. Turn them on if other shards are down. See journal/bugs/415-top-needs-every-shard.md.
	set.BoolVar(&order.StrictTypes, "strict-types", false, "leave out tuples that differ from the pattern by int against float")
	cmd.MarkFlagsMutuallyExclusive("field", "by")
	return patternCommand(cmd, func(flags *clientFlags, pattern *tuple.Pattern) error {
		if !set.Changed("field") && !set.Changed("by") {
			order.Field = len(pattern.Fields) - 1
		}
		switch {
		case order.Field < 0 || order.Field >= len(pattern.Fields):
			return fmt.Errorf("the pattern has no field %d; fields count from 0", order.Field)
		case order.Max < 1 || order.Max > limits.BatchTuples:
			return fmt.Errorf("--max must be from 1 to %d", limits.BatchTuples)
		}
		request := wire.Request{Op: wire.OpTop, Pattern: pattern.Encoded, Field: uint32(order.Field), Max: uint32(order.Max), Lowest: order.Lowest}
		return flags.withSpace(cmd, func(ctx context.Context, space bulk.Space) error {
			ctx, cancel := flags.bounded(ctx)
			defer cancel()
			call := ranking.Call(func(part wire.Request) (wire.Reply, error) { return space.Call(ctx, part) })
			best, err := ranking.All(request, order.StrictTypes, call.Noting(func(note string) { cmd.PrintErrln("shardline:", note) }))
			if err != nil {
				return err
			}
			return flags.printTuples(cmd, best)
		})
	})
}
