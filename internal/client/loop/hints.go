package loop

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/client/claimed"
)

// readHintWait is how long a job waits for its reads before the loop says what for. A parameter may be on its way.
const readHintWait = 2 * time.Second

// hintAtMissingReads tells the user, once in a loop's life, if a job's reads keep it waiting. One of them may be misspelt.
func (l *loop) hintAtMissingReads(ctx context.Context, job *claimed.Job) (stop func() bool) {
	wait := readHintWait
	if deadline, ok := ctx.Deadline(); ok && l.patience > 0 {
		wait = min(wait, time.Until(deadline)/2)
	}
	patterns := job.DescribeMissingReads()
	return time.AfterFunc(wait, func() {
		if !l.hasHintedAtReads.Swap(true) {
			l.space.Session.Log("jobs wait to start until these reads have a match: %.1000s", patterns)
		}
	}).Stop
}
