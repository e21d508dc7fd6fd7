package cli

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

var errNoMatch = exitError{code: exitNoMatch}

func newInCommand() *cobra.Command {
	return newTakeCommand("in", "Take a match, waiting for one", wire.OpIn)
}

func newInpCommand() *cobra.Command {
	return newTakeCommand("inp", "Take a match if there is one; exit with 1 if not", wire.OpInp)
}

func newTakeCommand(name, short string, op wire.Op) *cobra.Command {
	cmd := &cobra.Command{
		Use:     name + " PATTERN",
		Short:   short,
		Example: "  shardline " + name + ` '("job", ?int, ?string)' --id w1-3 --timeout 5s`,
	}
	id := addIDFlag(cmd)
	most := cmd.Flags().IntP("max", "n", 1, "take up to this many")
	return patternCommand(cmd, func(flags *clientFlags, pattern *tuple.Pattern) error {
		if *most < 1 {
			return errors.New("--max must be at least 1")
		}
		// With a name, a take that is cut off can be asked for its tuple later. An open one
		// gets none by default, because it would then also depend on the name's shard.
		named := *id != ""
		if _, directed := pattern.Signature(); directed && !named {
			*id = "take-" + rand.Text()
		}
		cmd.SetContext(holdEndingSignals(cmd.Context()))
		return flags.withCaller(cmd, flags.deadlineOf(op), func(ctx context.Context, call caller) error {
			take := wire.Request{Op: op, Pattern: pattern.Encoded, Max: uint32(min(*most, limits.BatchTuples)), Name: *id}
			reply, err := call(ctx, take)
			switch {
			case errors.Is(err, shardline.ErrOutcomeUnknown) && *id != "":
				return fmt.Errorf("%w; to get any tuple that it took, repeat it with --id %s", err, *id)
			case err != nil:
				return err
			case len(reply.Tuples) == 0:
				return errNoMatch
			}
			err = flags.printTuples(cmd, reply.Tuples)
			ctx, cancel := flags.bounded(context.WithoutCancel(ctx))
			defer cancel()
			if err == nil {
				if !named && *id != "" && len(reply.Tuples) > acknowledgedBytes {
					acknowledge(ctx, call, take)
				}
				return nil
			}
			if !named {
				if _, outErr := call(ctx, wire.Request{Op: wire.OpOut, Tuples: reply.WriteBack()}); outErr == nil {
					return fmt.Errorf("%w; what was taken has been put back", err)
				}
			}
			cmd.SetOut(cmd.ErrOrStderr())
			_ = flags.printTuples(cmd, reply.Tuples) // there is nowhere else to turn
			return exitError{exitFailed, fmt.Errorf("%w; what was taken is shown above", err)}
		})
	})
}

// acknowledgedBytes is about the size of the record that an acknowledged take leaves. Smaller tuples may as well stay.
const acknowledgedBytes = 64

// acknowledge frees the cluster's copy of tuples that have been printed. If it fails, that costs only disk.
func acknowledge(ctx context.Context, call caller, take wire.Request) {
	const maxWait = time.Second
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	take.Op = wire.OpAcknowledge
	_, _ = call(ctx, take)
}

// signalGrace is how long after a signal further ones are ignored. A closing terminal and
// timeout(1) each send theirs twice.
const signalGrace = 5 * time.Second

// holdEndingSignals makes each signal that would end the process cancel the result instead, and
// a closed pipe an error, so that a take which has won can still print its tuple or put it back.
func holdEndingSignals(ctx context.Context) context.Context {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	ending := []os.Signal{syscall.SIGINT, syscall.SIGTERM, syscall.SIGQUIT, syscall.SIGABRT}
	if !signal.Ignored(syscall.SIGHUP) { // as it is under nohup
		ending = append(ending, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(ctx, ending...)
	context.AfterFunc(ctx, func() { time.AfterFunc(signalGrace, stop) })
	return ctx
}

func newRdCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "rd PATTERN", Short: "Read a match, waiting for one", Example: `  shardline rd '("param", "cutoff", ?float)'`}
	return readCommand(cmd, wire.OpRd)
}

func newRdpCommand() *cobra.Command {
	return readCommand(&cobra.Command{Use: "rdp PATTERN", Short: "Read a match if there is one; exit with 1 if not"}, wire.OpRdp)
}

func readCommand(cmd *cobra.Command, op wire.Op) *cobra.Command {
	ignoreID(cmd)
	return patternCommand(cmd, func(flags *clientFlags, pattern *tuple.Pattern) error {
		return flags.withCaller(cmd, flags.deadlineOf(op), func(ctx context.Context, call caller) error {
			reply, err := call(ctx, wire.Request{Op: op, Pattern: pattern.Encoded})
			switch {
			case err != nil:
				return err
			case len(reply.Tuples) == 0:
				return errNoMatch
			}
			return flags.printTuples(cmd, reply.Tuples)
		})
	})
}

func (f *clientFlags) deadlineOf(op wire.Op) deadline {
	if op == wire.OpIn || op == wire.OpRd {
		return f.waiting
	}
	return f.bounded
}

// ignoreID lets scripts pass the same flags to reads as to takes.
func ignoreID(cmd *cobra.Command) {
	cmd.Flags().String("id", "", "has no effect, because a read is safe to repeat")
}
