package fleet

import (
	"context"
	"math"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/sys/pace"
	"github.com/shardline/shardline/internal/tools/bench/screen"
)

// loadingPattern matches a tuple that is there until the last job has been loaded. Workers count it as an earlier stage.
var loadingPattern = shardline.Pattern{"loading"}

// ending is the end of one step. A time that never came is never.
type ending struct {
	// EmptyAt is when no job was waiting any more, and DoneAt when the last result was collected.
	EmptyAt, DoneAt time.Duration
}

// jobsOfStep returns how many jobs make up one step's work.
func (c *campaign) jobsOfStep() int64 {
	const sample = 100_000
	var seconds float64
	for number := range int64(sample) {
		seconds += c.lengthOf(c.ID(number)).Seconds()
	}
	return int64(math.Ceil(float64(c.Slots) * c.PerSlot.Seconds() / float64(c.Steps) / (seconds / sample)))
}

// steer takes a whole campaign through its steps, as its owner would. It gives up without an error when measuring ends.
// A load is never cut short by that, since the audit must know which jobs exist.
func (t *trial) steer(ctx, measuring context.Context) error {
	// until repeats a question about the jobs, which may fail while the cluster is in trouble.
	until := func(isReached func(shardline.Counts) bool) time.Duration {
		for {
			if counts, err := t.client.Count(measuring, screen.JobPattern); err == nil && isReached(counts) {
				return t.now()
			}
			if !pace.Sleep(measuring, pollEvery) {
				return never
			}
		}
	}
	perStep := t.due
	for number := 1; number <= t.Steps && measuring.Err() == nil; number++ {
		for t.due = perStep * int64(number); ; {
			if err := t.restock(ctx); err != nil {
				return err
			}
			if t.loaded == t.due {
				break
			}
			if !pace.Sleep(measuring, pollEvery) {
				return nil
			}
		}
		if number == t.Steps {
			if err := screen.Insist(ctx, func() error { _, _, err := t.client.Inp(ctx, loadingPattern); return err }); err != nil {
				return err
			}
		}
		end := ending{EmptyAt: until(func(c shardline.Counts) bool { return c.Waiting == 0 })}
		end.DoneAt = until(func(c shardline.Counts) bool { return t.audit.Results.Load() >= (t.loaded-c.Parked)*screen.Poses })
		if end.DoneAt != never {
			end.DoneAt = t.audit.CollectedAfter(t.start)
			t.logf("%.1f s: step %d has all its results; its bag was empty at %.1f s", end.DoneAt.Seconds(), number, end.EmptyAt.Seconds())
		}
		t.ends = append(t.ends, end)
	}
	return nil
}
