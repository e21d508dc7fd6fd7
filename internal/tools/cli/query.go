package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/bulk"
)

func newCountCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "count PATTERN", Short: "Count the waiting matches; with --json, also the claimed, parked and delayed"}
	return patternCommand(cmd, func(flags *clientFlags, pattern *tuple.Pattern) error {
		return flags.withClient(cmd, flags.bounded, func(ctx context.Context, client *shardline.Client) error {
			counts, err := client.Count(ctx, valuesOf(pattern.Encoded))
			if err != nil {
				return err
			}
			return flags.report(cmd, counts, "%d", counts.Waiting)
		})
	})
}

func newScanCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "scan PATTERN", Short: "Print the waiting matches without removing them"}
	most := cmd.Flags().Uint64P("max", "n", 0, "stop after this many")
	return patternCommand(cmd, func(flags *clientFlags, pattern *tuple.Pattern) error {
		return flags.withSpace(cmd, func(ctx context.Context, space bulk.Space) error {
			var text, first []byte
			var printed uint64
			wanted := func() bool { return *most == 0 || printed < *most }
			for page, err := range space.Scan(ctx, wire.Waiting, pattern.Encoded) {
				if err != nil {
					return err
				}
				for text = text[:0]; len(page.Tuples) > 0 && wanted(); printed++ {
					first, page.Tuples = tuple.Cut(page.Tuples)
					text = append(flags.appendTuple(text, first), '\n')
				}
				if _, err := cmd.OutOrStdout().Write(text); err != nil || !wanted() {
					return err
				}
			}
			return nil
		})
	})
}

func newCancelCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "cancel PATTERN",
		Short:   "Remove every waiting or delayed match, and print how many",
		Long:    "Remove every waiting or delayed match, and print how many. Claimed jobs run on, and parked ones stay.",
		Example: `  shardline cancel '("job", ?int, ?string, "kinase")'`,
	}
	return removeCommand(cmd, wire.Waiting)
}

// noteLeft tells of the matches that a cancel or move could not reach. Workers may hold them unstarted, and run them later.
func noteLeft(cmd *cobra.Command, claimed int) {
	if claimed > 0 {
		cmd.PrintErrf("shardline: this leaves out %s claimed or delayed, and those may come back to the bag unchanged\n", plural(claimed, "job"))
	}
}

func removeCommand(cmd *cobra.Command, area wire.Area) *cobra.Command {
	return patternCommand(cmd, func(flags *clientFlags, pattern *tuple.Pattern) error {
		return flags.withSpace(cmd, func(ctx context.Context, space bulk.Space) error {
			removed, err := space.RemoveAll(ctx, area, pattern.Encoded)
			switch {
			case err != nil && removed > 0:
				return stoppedPartway(err, "some matches were removed; run it again to remove the rest")
			case err != nil:
				return err
			}
			if area == wire.Waiting {
				counts, _ := space.Call(ctx, wire.Request{Op: wire.OpCount, Pattern: pattern.Encoded}) // it only serves a note
				noteLeft(cmd, int(counts.Claimed))
			}
			return flags.reportChange(cmd, map[string]uint64{"removed": removed}, "%d", removed)
		})
	})
}
