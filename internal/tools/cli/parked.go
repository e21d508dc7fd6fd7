package cli

import (
	"context"
	"strings"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func newParkedCommand() *cobra.Command {
	drop := removeCommand(&cobra.Command{Use: "drop PATTERN", Short: "Remove parked jobs, and print how many"}, wire.Parked)
	return commandFamily("parked", "List, put back or drop jobs that failed too often", newParkedListCommand(), newRequeueCommand(), drop)
}

func newParkedListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list PATTERN", Short: "Print parked jobs with their last errors"}
	return patternCommand(cmd, func(flags *clientFlags, pattern *tuple.Pattern) error {
		return flags.withClient(cmd, flags.waiting, func(ctx context.Context, client *shardline.Client) error {
			for job, err := range client.ScanParked(ctx, valuesOf(pattern.Encoded)) {
				if err == nil {
					encoded := encodeChecked(job.Tuple)
					err = flags.report(cmd, map[string]any{"tuple": jsonTuple(encoded), "failures": job.Failures, "error": job.Error},
						"%s failed %s:\n    %s", notation.Text(encoded), plural(job.Failures, "time"), indent(job.Error))
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	})
}

// indent also keeps a program's error output from controlling the terminal.
func indent(text string) string {
	return strings.ReplaceAll(strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) || r == '\n' || r == '\t' {
			return r
		}
		return unicode.ReplacementChar
	}, text), "\n", "\n    ")
}

func newRequeueCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "requeue PATTERN", Short: "Put parked jobs back with fresh tries, and print how many"}
	afresh := cmd.Flags().Bool("afresh", false, "drop the jobs' saved progress, so that they start from the beginning")
	return patternCommand(cmd, func(flags *clientFlags, pattern *tuple.Pattern) error {
		return flags.withClient(cmd, flags.waiting, func(ctx context.Context, client *shardline.Client) error {
			requeue := client.Requeue
			if *afresh {
				requeue = client.RequeueAfresh
			}
			moved, err := requeue(ctx, valuesOf(pattern.Encoded))
			switch {
			case err != nil && moved > 0:
				return stoppedPartway(err, "some jobs were put back; run it again for the rest")
			case err != nil:
				return err
			}
			return flags.reportChange(cmd, map[string]int{"requeued": moved}, "%d", moved)
		})
	})
}

// countParked tells of the parked jobs of a campaign that has ended, since their results are missing.
func countParked(ctx context.Context, cmd *cobra.Command, client *shardline.Client, pattern *tuple.Pattern) (int64, error) {
	counts, err := client.Count(ctx, valuesOf(pattern.Encoded))
	if counts.Parked > 0 {
		cmd.PrintErrf("shardline: the campaign is over, with %s parked; 'shardline parked list' shows why\n", plural(int(counts.Parked), "job"))
	}
	return counts.Parked, err
}
