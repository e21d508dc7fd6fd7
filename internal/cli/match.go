package cli

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/tuple"
)

var errNoMatch = exitError{code: exitNoMatch}

func newInCommand() *cobra.Command {
	return newTakeCommand("in", "Take a match, waiting for one", true)
}

func newInpCommand() *cobra.Command {
	return newTakeCommand("inp", "Take a match if there is one; exit with 1 if not", false)
}

func newTakeCommand(name, short string, waits bool) *cobra.Command {
	cmd := &cobra.Command{
		Use:     name + " PATTERN",
		Short:   short,
		Example: "  shardline " + name + ` '("job", ?int, ?string)' --id w1-3 --timeout 5s`,
	}
	id := addIDFlag(cmd)
	most := cmd.Flags().IntP("max", "n", 1, "take up to this many")
	return patternCommand(cmd, func(flags *clientFlags, pattern *tuple.Pattern) error {
		limit, take := flags.bounded, (*shardline.Client).InpMany
		if waits {
			limit, take = flags.waiting, (*shardline.Client).InMany
		}
		// With a name, a take that is cut off can be asked for its tuple later. An open one
		// gets none by default, because it would then also depend on the name's shard.
		named := *id != ""
		if _, directed := pattern.Signature(); directed && !named {
			*id = "take-" + rand.Text()
		}
		return flags.withClient(cmd, limit, func(ctx context.Context, client *shardline.Client) error {
			tuples, err := take(client, ctx, valuesOf(pattern.Encoded), *most, shardline.WithID(*id))
			switch {
			case errors.Is(err, shardline.ErrOutcomeUnknown) && *id != "":
				return fmt.Errorf("%w; to get any tuple that it took, repeat it with --id %s", err, *id)
			case err != nil:
				return err
			case len(tuples) == 0:
				return errNoMatch
			}
			signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // a closed pipe is then an error
			if err = flags.printTuples(cmd, tuples...); err == nil {
				return nil
			}
			if !named {
				ctx, cancel := flags.bounded(context.WithoutCancel(ctx))
				defer cancel()
				if client.OutMany(ctx, tuples) == nil {
					return fmt.Errorf("%w; what was taken has been put back", err)
				}
			}
			cmd.SetOut(cmd.ErrOrStderr())
			_ = flags.printTuples(cmd, tuples...) // there is nowhere else to turn
			return exitError{exitFailed, fmt.Errorf("%w; what was taken is shown above", err)}
		})
	})
}

func newRdCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "rd PATTERN", Short: "Read a match, waiting for one", Example: `  shardline rd '("param", "cutoff", ?float)'`}
	ignoreID(cmd)
	return patternCommand(cmd, func(flags *clientFlags, pattern *tuple.Pattern) error {
		return flags.withClient(cmd, flags.waiting, func(ctx context.Context, client *shardline.Client) error {
			t, err := client.Rd(ctx, valuesOf(pattern.Encoded))
			if err != nil {
				return err
			}
			return flags.printTuples(cmd, t)
		})
	})
}

func newRdpCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "rdp PATTERN", Short: "Read a match if there is one; exit with 1 if not"}
	ignoreID(cmd)
	return patternCommand(cmd, func(flags *clientFlags, pattern *tuple.Pattern) error {
		return flags.withClient(cmd, flags.bounded, func(ctx context.Context, client *shardline.Client) error {
			t, found, err := client.Rdp(ctx, valuesOf(pattern.Encoded))
			switch {
			case err != nil:
				return err
			case !found:
				return errNoMatch
			}
			return flags.printTuples(cmd, t)
		})
	})
}

// ignoreID lets scripts pass the same flags to reads as to takes.
func ignoreID(cmd *cobra.Command) {
	cmd.Flags().String("id", "", "has no effect, because a read is safe to repeat")
}
