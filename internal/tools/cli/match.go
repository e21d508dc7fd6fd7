package cli

import (
	"cmp"
	"context"
	"errors"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/bulk"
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
		cmd.SetContext(holdEndingSignals(cmd.Context()))
		ctx, cancel := flags.deadlineOf(op)(cmd.Context())
		defer cancel()
		return flags.withSessionBy(ctx, cmd, func(_ context.Context, space bulk.Space) (err error) {
			t := &take{cmd: cmd, flags: flags, session: space.Session}
			t.request = wire.Request{Op: op, Pattern: pattern.Encoded, Max: uint32(min(*most, limits.BatchTuples)), Name: *id}
			if t.request.Space, err = t.session.SpaceID(ctx, cmp.Or(flags.space, admin.DefaultSpace)); err != nil {
				return err
			}
			return t.run(ctx)
		})
	})
}

func newAcknowledgeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "acknowledge PATTERN",
		Short:   "Free the tuples that a take with --id keeps for its repeats",
		Example: `  shardline acknowledge '("job", ?int, ?string)' --id w1-3`,
	}
	id := cmd.Flags().String("id", "", "the take's --id")
	most := cmd.Flags().IntP("max", "n", 1, "the take's --max")
	return patternCommand(cmd, func(flags *clientFlags, pattern *tuple.Pattern) error {
		switch {
		case *id == "":
			return errors.New("give the take's --id")
		case *most < 1:
			return errors.New("--max must be at least 1")
		}
		return flags.withCaller(cmd, flags.bounded, func(ctx context.Context, call caller) error {
			_, err := call(ctx, wire.Request{Op: wire.OpAcknowledge, Pattern: pattern.Encoded, Max: uint32(min(*most, limits.BatchTuples)), Name: *id})
			return err
		})
	})
}

// holdEndingSignals makes each signal that would end the process cancel the result instead, and
// a closed pipe an error, so that a take which has won can still print its tuple or put it back.
func holdEndingSignals(ctx context.Context) context.Context {
	outliveClosedPipes()
	ending := []os.Signal{syscall.SIGINT, syscall.SIGTERM, syscall.SIGQUIT, syscall.SIGABRT}
	if !signal.Ignored(syscall.SIGHUP) { // as it is under nohup
		ending = append(ending, syscall.SIGHUP)
	}
	return cancelOnSignal(ctx, ending...)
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
