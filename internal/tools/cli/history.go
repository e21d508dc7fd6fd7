package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// sortedTries is how many tries are put in order at a time, so that a whole campaign's need not fit in memory.
const sortedTries = 10_000

func newHistoryCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "history PATTERN",
		Short: "Show where jobs ran, for how long, and how they ended",
		Long:  "Show the tries of the matching jobs that workers have run with --record.",
		Example: `  shardline history '("job", 17, ?string)'
  shardline history '("job", ?int, ?string)' --slowest 20`,
	}
	slowest := cmd.Flags().Int("slowest", 0, "show only the `n` longest tries")
	return patternCommand(cmd, func(flags *clientFlags, pattern *tuple.Pattern) error {
		return flags.withClient(cmd, flags.waiting, func(ctx context.Context, client *shardline.Client) (err error) {
			var tries []shardline.Try
			if cmd.Flags().Changed("slowest") {
				tries, err = client.Slowest(ctx, valuesOf(pattern.Encoded), *slowest)
			} else {
				tries, err = readHistory(ctx, client, pattern, func(some []shardline.Try) error { return printTries(cmd, flags, some) })
			}
			if err != nil {
				return err
			}
			if len(tries) == 0 {
				cmd.PrintErrln("shardline: no try of such a job is recorded; workers record theirs with --record")
			}
			return printTries(cmd, flags, tries)
		})
	})
}

// readHistory returns the last tries in the order of their starts. It passes on any before those.
func readHistory(ctx context.Context, client *shardline.Client, jobs *tuple.Pattern, passOn func([]shardline.Try) error) (tries []shardline.Try, err error) {
	sorted := func() []shardline.Try {
		slices.SortStableFunc(tries, func(a, b shardline.Try) int { return a.Started.Compare(b.Started) })
		return tries
	}
	for try, err := range client.History(ctx, valuesOf(jobs.Encoded)) {
		if err == nil && len(tries) == sortedTries {
			err = passOn(sorted())
			tries = tries[:0]
		}
		if err != nil {
			return nil, err
		}
		tries = append(tries, try)
	}
	return sorted(), nil
}

func printTries(cmd *cobra.Command, flags *clientFlags, tries []shardline.Try) error {
	for _, t := range tries {
		job := encodeChecked(t.Job)
		text := fmt.Sprintf("%s try %d %s on %s: started %s, took %v", notation.Text(job), t.Number, t.Ending, t.Host,
			t.Started.Format(time.DateTime), t.Wall.Round(time.Millisecond))
		if t.Allocation != "" {
			text += ", in " + t.Allocation
		}
		if t.Tag != "" {
			text += ", with the tag " + t.Tag
		}
		if t.CPU > 0 || t.PeakBytes > 0 {
			text += fmt.Sprintf(", used %v of processor time", t.CPU.Round(time.Millisecond))
		}
		if t.PeakBytes > 0 {
			text += " and " + humanize.IBytes(uint64(t.PeakBytes))
		}
		if t.Batch > 1 {
			text += fmt.Sprintf(", in a batch of %d", t.Batch)
		}
		err := flags.report(cmd, map[string]any{
			"tuple": jsonTuple(job), "ending": t.Ending, "number": t.Number, "host": t.Host, "started": float64(t.Started.UnixMicro()) / 1e6,
			"seconds": t.Wall.Seconds(), "cpu_seconds": t.CPU.Seconds(), "peak_bytes": t.PeakBytes, "batch": t.Batch, "error": t.Error, "output": t.Output,
			"tag": t.Tag, "allocation": t.Allocation,
		}, "%s", indent(strings.TrimSpace(text+"\n"+strings.TrimSpace(t.Error+"\n"+t.Output))))
		if err != nil {
			return err
		}
	}
	return nil
}
