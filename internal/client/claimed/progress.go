package claimed

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"github.com/shardline/shardline/internal/client/progress"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
)

func (c *Job) run() progress.Claim { return progress.Claim{Space: c.Terms.Space, ID: c.ID} }

// Progress returns the job's run. Only the first call's start counts, and the job fills in what it knows.
func (c *Job) Progress(start progress.Start) *progress.Run {
	if start.Saved, start.IsCopy = c.Saved, c.IsSecondCopy; c.Terms.Lease != nil {
		start.MaxAge = time.Duration(min(c.Terms.Lease.MaxAgeMillis, math.MaxUint32)) * time.Millisecond
	}
	return c.Terms.Saver.Run(c.run(), start)
}

// EndingMargin is the last of a claim's maximum age. It is for the request that ends the claim, which then waits for no state.
const EndingMargin = 1500 * time.Millisecond

var errTooOldForState = errors.New("a job's newest state was not stored in time for its claim's maximum age, so the job may resume from an earlier one")

// Flush sends the job's newest state, and waits for that. It precedes every ending but a finish.
func (c *Job) Flush(ctx context.Context) {
	if run := c.Terms.Saver.Find(c.run()); run != nil {
		if !c.FlushBy.IsZero() {
			var cancel context.CancelCauseFunc
			ctx, cancel = c.whileYoung(ctx)
			defer cancel(nil)
		}
		// A refusal has been logged, and the ending meets any other error itself.
		if err := run.Flush(ctx); errors.Is(err, context.Canceled) && errors.Is(context.Cause(ctx), errTooOldForState) {
			c.Terms.Session.Log("%v", errTooOldForState)
		}
	}
}

// whileYoung returns a context that ends when the claim has only its ending margin left. A claim does not age while its shard has
// no leader, so that shard is asked. What was left until FlushBy is the least, and counts from its answer.
func (c *Job) whileYoung(ctx context.Context) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	session, least := c.Terms.Session, time.Until(c.FlushBy)
	renewal := &wire.Request{Op: wire.OpRenew, Space: c.Terms.Space, Claim: new(c.ID)}
	go func() {
		reply, err := session.Call(ctx, renewal)
		pace.Sleep(ctx, max(least, time.Duration(reply.Count)*time.Millisecond-EndingMargin))
		cancel(cmp.Or(err, errTooOldForState)) // The ending meets any error itself.
	}()
	return ctx, cancel
}

// FlushForPut is Flush before a put.
func (c *Job) FlushForPut(ctx context.Context) {
	if run := c.Terms.Saver.Find(c.run()); run != nil {
		_ = run.FlushForPut(ctx) // A refusal has been logged, and the put meets any other error itself.
	}
}

// HasState reports whether this run or an earlier one has saved.
func (c *Job) HasState() bool {
	run := c.Terms.Saver.Find(c.run())
	return c.Saved != nil || run != nil && run.HasMadeSave()
}

// HasParted reports whether the job has saved since its notice.
func (c *Job) HasParted() bool {
	run := c.Terms.Saver.Find(c.run())
	return run != nil && run.HasParted()
}

// EndProgress follows the end of the claim.
func (c *Job) EndProgress() { c.Terms.Saver.End(c.run()) }
