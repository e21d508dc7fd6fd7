package cli

import (
	"context"
	"slices"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

func newTopCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "top PATTERN",
		Short:   "Print the best waiting matches, best first",
		Long:    "Print the best waiting matches, best first, without removing them. The servers do the ranking, and skip NaN.",
		Example: `  shardline top '("result", ?int, ?float)' --field 2 --max 10 --lowest`,
	}
	var ranking shardline.Ranking
	set := cmd.Flags()
	set.IntVar(&ranking.Field, "field", 0, "the int or float `field` to rank by, counted from 0 (default: the last)")
	set.IntVar(&ranking.Field, "by", 0, "the same as --field")
	set.IntVarP(&ranking.Max, "max", "n", 10, "how many to print")
	set.BoolVar(&ranking.Lowest, "lowest", false, "lower is better")
	cmd.MarkFlagsMutuallyExclusive("field", "by")
	return patternCommand(cmd, func(flags *clientFlags, pattern *tuple.Pattern) error {
		if !set.Changed("field") && !set.Changed("by") {
			ranking.Field = len(pattern.Fields) - 1
		}
		return flags.withClient(cmd, flags.bounded, func(ctx context.Context, client *shardline.Client) error {
			best, err := client.Top(ctx, valuesOf(pattern.Encoded), ranking)
			if err != nil {
				return err
			}
			noteOtherNumbers(ctx, cmd, client, pattern, ranking)
			var batch []byte
			for _, t := range best {
				batch = append(batch, encodeChecked(t)...)
			}
			return flags.printTuples(cmd, batch)
		})
	})
}

// noteOtherNumbers points out scores such as -11 beside -7.5, which the pattern leaves out although they may be the best.
func noteOtherNumbers(ctx context.Context, cmd *cobra.Command, client *shardline.Client, pattern *tuple.Pattern, ranking shardline.Ranking) {
	twin := slices.Clone(pattern.Fields)
	ranked := &twin[ranking.Field]
	if !ranked.Wild {
		return
	}
	ranked.Kind = map[tuple.Kind]tuple.Kind{tuple.Int: tuple.Float, tuple.Float: tuple.Int}[ranked.Kind]
	ranking.Max = 1
	best, _ := client.Top(ctx, valuesOf(tuple.AppendFields(nil, twin)), ranking) // it only serves a note
	for _, t := range best {
		cmd.PrintErrf("shardline: tuples with the other kind of number are left out, and their best is %.200s; 'export --top' ranks both kinds\n",
			notation.Text(encodeChecked(t)))
	}
}
