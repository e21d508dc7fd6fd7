package loop

import (
	"context"
	"math"
	"time"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/client/depth"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Config says what a loop works on, and how. Its caller has checked it.
type Config struct {
	Campaign
	// Spaces, if there are any, take the place of the one that Run is given. They share the slots.
	Spaces []string
	Lease  wire.Lease
	Reads  *claimed.ReadPlan
	Handle Handler
	// Batches takes the place of Handle if it has a size.
	Batches Batches
	// Prepare, unless it is nil, is called before a slot that has no job waits for one. An error ends the loop.
	Prepare func(context.Context, *Slot) error
	// Observe is told what becomes of each job, unless it is nil.
	Observe func(Report)
	// AskPrograms, unless it is nil, returns an error if the cluster owes a slot's programs an answer; see inquiry.go.
	AskPrograms func(slot int) error

	// Slots is how many jobs run at once, and at least 1.
	Slots int
	// Ahead is the most unstarted jobs that the loop holds. With 0 a slot stores each result before its next job, and with more it
	// goes on at once. If it is nil, the loop decides both; see order.go.
	Ahead *int
	// RunsPrograms says that each job starts a program, so that the loop holds no unstarted jobs unless Ahead is set.
	RunsPrograms bool
	// Record keeps a tuple for each try; see record.go.
	Record bool
	// UntilDone ends the loop with the campaign.
	UntilDone bool
	// IdleLimit ends the loop after this long without a job, unless it is 0.
	IdleLimit time.Duration
	// UnreachableLimit ends the loop with [ErrUnreachable] once the cluster has not answered for this long, unless it is 0.
	UnreachableLimit time.Duration
	// unreachable is closed then.
	unreachable <-chan struct{}
	// Limit ends the loop with [ErrLimit] once this many jobs have run, unless it is 0.
	Limit int64
	// Notice, when it is closed, ends the loop with [ErrDrained] once the running jobs have ended.
	Notice <-chan struct{}
	// Grace is how long they then have before they are stopped, unless it is 0.
	Grace time.Duration
	// GraceOver, when it is closed, ends the grace. It is for a notice that brings its own deadline.
	GraceOver <-chan struct{}
	// GraceEnd, unless it is nil, returns when that will be, or nil until such a notice has come.
	GraceEnd func() *time.Time
	// SignalGrace is how long an ending waits after [Slot.Defer].
	SignalGrace time.Duration
}

// defersInBackground reports whether a slot may go on during the signal grace.
func (c *Config) defersInBackground() bool {
	return c.SignalGrace > 0 && (c.Ahead == nil || *c.Ahead > 0)
}

// aheadLimit returns the most unstarted jobs that a loop may hold.
func (c *Config) aheadLimit() int {
	switch {
	case c.Lease.Detached || c.Batches.Size > 0:
		return 0
	case c.Ahead != nil:
		return *c.Ahead
	case c.RunsPrograms || c.Lease.MaxAgeMillis > 0 || c.Lease.Tries == 1:
		return 0
	default:
		return depth.Most
	}
}

// hasPipeline reports whether the slots share their requests. Several do so even without a stock, unless they were told to hold no job ahead.
func (c *Config) hasPipeline() bool {
	return c.aheadLimit() > 0 || c.Batches.Size > 0 || c.Slots > 1 && c.Ahead == nil && !c.Lease.Detached
}

// fromMillis returns a time of a lease, or about the longest duration if it is longer.
func fromMillis(millis uint64) time.Duration {
	return time.Duration(min(millis, math.MaxInt64/uint64(time.Millisecond))) * time.Millisecond
}
