package loop

import (
	"time"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/client/losses"
)

// The cluster paces the claims of a bag that has a rate, and grants none ahead. The rate is for the jobs' starts, so a loop
// must not gather such jobs and then start them together.

// pacedWait is how long such a job may wait in a loop.
const pacedWait = 100 * time.Millisecond

// hasMissedItsTurn reports whether a job that could start now should go back to wait for another turn, as after waiting for its
// reads. A slot does not do so twice in a row, or one that always takes so long would run nothing.
func (c *chain) hasMissedItsTurn(job *claimed.Job) bool {
	c.wasLate = job.IsPaced && !c.wasLate && job.Losses <= losses.Free && clock()-job.Arrived > pacedWait
	return c.wasLate
}

// batchWait is how long a batch waits for more jobs after its first.
func (l *loop) batchWait(first *claimed.Job) time.Duration {
	if first.IsPaced {
		return min(l.Batches.Wait, pacedWait)
	}
	return l.Batches.Wait
}
