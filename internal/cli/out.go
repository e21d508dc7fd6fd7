package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline"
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
	flags, id := addClientFlags(cmd), addIDFlag(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		var tuples []shardline.Tuple
		err := eachTupleText(cmd, args, func(text []byte) error {
			t, err := parseTuple(text)
			tuples = append(tuples, t)
			return err
		})
		if err != nil {
			return err
		}
		return flags.withClient(cmd, flags.bounded, func(ctx context.Context, client *shardline.Client) error {
			if err := client.OutMany(ctx, tuples, shardline.WithID(*id)); err != nil {
				return err
			}
			return flags.report(cmd, struct{}{}, "")
		})
	}
	return cmd
}
