package shardline

import (
	"bytes"
	"context"
	"time"

	"github.com/shardline/shardline/internal/client/loop"
	"github.com/shardline/shardline/internal/client/progress"
	"github.com/shardline/shardline/internal/protocol/errcode"
)

// Save keeps a copy of the job's state, from which its next run resumes if this one does not finish. It never waits for
// the cluster, and works even if ctx has ended. Call it as often as you like: the library picks the pace, and sends
// the newest state before the job is handed back or fails.
//
// An error means that the state was not taken, as when it is too large or the claim has ended. If the cluster refuses
// it later, as for a quota, that is logged; see [WithLog]. The job's last save stays whole either way.
func (c *Claim) Save(_ context.Context, state []byte) error {
	run, err := c.progress()
	if err != nil {
		return err
	}
	const leastPause = 100 * time.Microsecond // A shorter one is not worth a look at the stack.
	began := time.Now()
	err = run.Save(progress.Bytes(bytes.Clone(state)))
	if time.Since(began) >= leastPause && loop.HoldsUpHandler() {
		run.NotePause(began)
	}
	return err
}

// SaveAndWait is [Claim.Save] that sends the state at once, and returns the cluster's refusal. Once it has returned nil,
// the job never resumes from an older state. If ctx ends first, it returns [ErrOutcomeUnknown], and the save goes on.
func (c *Claim) SaveAndWait(ctx context.Context, state []byte) error {
	run, err := c.progress()
	if err != nil {
		return err
	}
	own := progress.Bytes(bytes.Clone(state))
	if loop.HoldsUpHandler() {
		defer run.NotePause(time.Now())
	}
	defer loop.NoteWait(c.handling)()
	return run.SaveAndWait(ctx, own)
}

// Saved returns the state from which this run resumes, or nil if the job has none. Call it before the run's first save.
// After an error the run cannot save until another call has succeeded, so that it never replaces a state which it has not seen.
func (c *Claim) Saved(ctx context.Context) ([]byte, error) {
	run, err := c.progress()
	if err != nil {
		return nil, err
	}
	return run.Saved(ctx)
}

func (c *Claim) progress() (*progress.Run, error) {
	switch {
	case c.handling != nil:
		return loop.ProgressOf(c.handling)
	case c.lent:
		return nil, loop.ErrBatchSaves
	case c.job.Terms.Pattern == nil:
		return nil, errcode.New(errcode.Invalid, "a resumed claim does not know its job's state; only the process that claimed the job can save it")
	}
	return c.job.Progress(progress.Start{At: c.began}), nil
}

// Notice returns a channel that is closed when the context of a handler's [Client.Work] ends. With [WithGrace], the
// handler's own context goes on, and ends once a state that the job has saved since is stored. The job then goes back at no cost.
// Outside a handler the channel is nil.
func Notice(ctx context.Context) <-chan struct{} { return loop.NoticeOf(ctx) }
