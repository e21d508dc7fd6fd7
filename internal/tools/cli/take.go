package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// take is one run of in or inp. Each tuple that it takes is printed, is put back, or can be had
// as its error says.
type take struct {
	cmd     *cobra.Command
	flags   *clientFlags
	session *session.Session
	request wire.Request
}

func (t *take) run(ctx context.Context) error {
	taken, err := t.session.Take(ctx, &t.request)
	switch {
	case errors.Is(err, shardline.ErrOutcomeUnknown) && t.request.Name != "" && errcode.From(err).Message != errcode.Acknowledged:
		return fmt.Errorf("%w; to get any tuple that it took, repeat it with --id %s", err, t.request.Name)
	case err != nil:
		return withUndoFlag(err)
	case len(taken.Tuples) == 0:
		return errNoMatch
	}
	defer taken.Keep()
	out := &lineCounter{to: t.cmd.OutOrStdout()}
	err = t.flags.writeTuples(out, taken.Tuples)
	ctx, cancel := t.flags.bounded(context.WithoutCancel(ctx))
	defer cancel()
	if err != nil {
		return t.putBackUnwritten(ctx, taken, out, err)
	}
	return nil
}

// withUndoFlag words an undo's ID for the command line.
func withUndoFlag(err error) error {
	if pending, ok := errors.AsType[*session.UndoPending](err); ok {
		return fmt.Errorf("%w; to make sure that what it took is put back, repeat it with --id %s", pending.Unwrap(), pending.ID)
	}
	return err
}

// putBackUnwritten follows a failed write. The reader may have any tuple of which a byte was written, so those stay taken.
func (t *take) putBackUnwritten(ctx context.Context, taken *session.Delivery, out *lineCounter, cause error) error {
	rest := taken.Tuples
	for range out.lines {
		_, rest = tuple.Cut(rest)
	}
	kept := out.lines
	if out.isMidLine {
		kept++
		cause = fmt.Errorf("%w; this tuple was written only in part: %s", cause, t.flags.appendTuple(nil, rest))
		_, rest = tuple.Cut(rest)
	}
	err := putBack(ctx, taken, kept)
	_, isPending := errors.AsType[*session.UndoPending](err)
	switch {
	case err == nil && kept == 0:
		return fmt.Errorf("%w; what was taken has been put back", cause)
	case err == nil:
		err = fmt.Errorf("%w; %d tuples had been written, and the other %d have been put back", cause, kept, int(taken.Count)-kept)
	case isPending:
		err = fmt.Errorf("%w; %d tuples had been written, and putting back the rest got no answer: %w", cause, kept, withUndoFlag(err))
	default:
		_ = t.flags.writeTuples(t.cmd.ErrOrStderr(), rest) // there is nowhere else to turn
		err = fmt.Errorf("%w; what was taken and not written is shown above", cause)
	}
	return exitError{exitFailed, err}
}

var errNamedTake = errors.New("a take with an --id keeps its tuples for its repeat")

func putBack(ctx context.Context, taken *session.Delivery, kept int) error {
	if !taken.CanUndo() {
		return errNamedTake
	}
	return taken.Undo(ctx, kept)
}

// lineCounter counts the whole lines that a writer has accepted.
type lineCounter struct {
	to        io.Writer
	lines     int
	isMidLine bool
}

func (c *lineCounter) Write(p []byte) (int, error) {
	n, err := c.to.Write(p)
	if n > 0 {
		c.lines, c.isMidLine = c.lines+bytes.Count(p[:n], []byte{'\n'}), p[n-1] != '\n'
	}
	return n, err
}
