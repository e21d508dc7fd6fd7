package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func newOutCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "out TUPLE...",
		Short: "Write tuples",
		Long: `Write tuples in one request. An argument of "-" reads one tuple from each line of standard input.

With --then the tuples are a group of jobs. That last job appears once each of them has finished or been cancelled.`,
		Example: `  shardline out '("job", 17, "CCO")' --id load-17
  ./make-jobs | shardline out -
  ./conformations 17 | shardline out - --then '("reduce", 17)'`,
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	flags, id, scheduled := addClientFlags(cmd), addIDFlag(cmd), addScheduleFlags(cmd, "tuples")
	then := cmd.Flags().String("then", "", "write this `TUPLE` once all the others have been done")
	allowParked := cmd.Flags().Bool("allow-parked", false, "let the tuple of --then appear although some of the others are parked")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		schedule, err := scheduled.schedule()
		if err != nil {
			return err
		}
		var batch []byte
		err = eachTupleText(cmd, args, func(text []byte) (err error) {
			batch, err = appendParsed(batch, text)
			return err
		})
		if err != nil {
			return err
		}
		switch schedule.AllowParked = *allowParked; {
		case cmd.Flags().Changed("then"):
			last, err := appendParsed(nil, []byte(*then))
			if err != nil {
				return fmt.Errorf("--then: %w", err)
			}
			batch = schedule.AppendGroup(nil, last, batch)
		case *allowParked:
			return errcode.New(errcode.Invalid, "--allow-parked needs --then")
		default:
			batch = schedule.Before(batch)
		}
		return flags.withCaller(cmd, flags.bounded, func(ctx context.Context, call caller) error {
			if len(batch) > 0 {
				if _, err := call(ctx, wire.Request{Op: wire.OpOut, Tuples: batch, Name: *id}); err != nil {
					return err
				}
			}
			return flags.reportChange(cmd, struct{}{}, "")
		})
	}
	return cmd
}
