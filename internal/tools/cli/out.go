package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/protocol/wire"
)

func newOutCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "out TUPLE...",
		Short: "Write tuples",
		Long:  `Write tuples in one request. An argument of "-" reads one tuple from each line of standard input.`,
		Example: `  shardline out '("job", 17, "CCO")' --id load-17
  ./make-jobs | shardline out -`,
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	flags, id, scheduled := addClientFlags(cmd), addIDFlag(cmd), addScheduleFlags(cmd, "tuples")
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
		return flags.withCaller(cmd, flags.bounded, func(ctx context.Context, call caller) error {
			if len(batch) > 0 {
				if _, err := call(ctx, wire.Request{Op: wire.OpOut, Tuples: schedule.Before(batch), Name: *id}); err != nil {
					return err
				}
			}
			return flags.reportChange(cmd, struct{}{}, "")
		})
	}
	return cmd
}
