package claimed

import (
	"context"
	"math"
	"time"

	"github.com/shardline/shardline/internal/client/progress"
)

func (c *Job) run() progress.Claim { return progress.Claim{Space: c.Terms.Space, ID: c.ID} }

// Progress returns the job's run. Only the first call's start counts, and the job fills in what it knows.
func (c *Job) Progress(start progress.Start) *progress.Run {
	if start.Saved, start.IsCopy = c.Saved, c.IsSecondCopy; c.Terms.Lease != nil {
		start.MaxAge = time.Duration(min(c.Terms.Lease.MaxAgeMillis, math.MaxUint32)) * time.Millisecond
	}
	return c.Terms.Saver.Run(c.run(), start)
}

// Flush sends the job's newest state, and waits for that. It precedes every ending but a finish.
func (c *Job) Flush(ctx context.Context) {
	if run := c.Terms.Saver.Find(c.run()); run != nil {
		_ = run.Flush(ctx) // A refusal has been logged, and the ending meets any other error itself.
	}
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
