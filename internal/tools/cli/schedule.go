package cli

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// scheduleFlags are --priority and --delay.
type scheduleFlags struct {
	priority int
	delay    time.Duration
}

// addScheduleFlags takes the name of what the command writes.
func addScheduleFlags(cmd *cobra.Command, written string) *scheduleFlags {
	f := &scheduleFlags{}
	cmd.Flags().IntVar(&f.priority, "priority", 0, "give the "+written+" this priority, from 0 to 9; the highest is served first")
	cmd.Flags().DurationVar(&f.delay, "delay", 0, "have the "+written+" appear only after this long, such as 30s")
	return f
}

func (f *scheduleFlags) schedule() (wire.Schedule, error) {
	return wire.NewSchedule(f.priority, f.delay)
}

func addJobDelayFlag(cmd *cobra.Command) *time.Duration {
	return cmd.Flags().Duration("delay", 0, "have the job come back only after this long, such as 30s")
}

func newMoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "move PATTERN",
		Short: "Give every waiting match another priority or space, and print how many",
		Long: `Give every waiting match another priority, or put it in another space, and print how many changed.
Each moves exactly once, so an interrupted move can be run again. Claimed, delayed and parked jobs stay as they are.`,
		Example: `  shardline move '("job", ?int, ?string, "kinase")' --priority 5
  shardline move '("job", ?int, ?string)' --to-space keyed`,
	}
	priority := cmd.Flags().Int("priority", 0, "the new priority, from 0 to 9 (default: each keeps its own)")
	space := cmd.Flags().String("to-space", "", "the `name` of the new space")
	cmd.MarkFlagsOneRequired("priority", "to-space")
	return patternCommand(cmd, func(flags *clientFlags, pattern *tuple.Pattern) error {
		opts := []shardline.Option{shardline.ToSpace(*space)}
		if cmd.Flags().Changed("priority") {
			opts = append(opts, shardline.WithPriority(*priority))
		} else if *space == cmp.Or(flags.space, admin.DefaultSpace) {
			return errors.New("--to-space names the space that the matches are in")
		}
		return flags.withClient(cmd, flags.waiting, func(ctx context.Context, client *shardline.Client) error {
			moved, err := client.Move(ctx, valuesOf(pattern.Encoded), opts...)
			switch {
			case err != nil && moved > 0:
				return stoppedPartway(err, "some matches were moved; run it again to move the rest")
			case err != nil:
				return err
			}
			counts, _ := client.Count(ctx, valuesOf(pattern.Encoded)) // it only serves a note
			noteLeft(cmd, int(counts.Claimed))
			return flags.reportChange(cmd, map[string]int{"moved": moved}, "%d", moved)
		})
	})
}
