package loop

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/shardline/shardline/internal/client/claimed"
)

// A batch in which no job has all its reads stays claimed for a while, so that its slot can reach the jobs behind it.

const (
	// asideBytes bounds such batches. Each counts at least leastAsideBytes, which bounds their number too.
	asideBytes, leastAsideBytes = 64 << 20, asideBytes / 16
	// asideWait is how long one waits for its first job's reads, while those of its other jobs may have come.
	asideWait = 5 * time.Second
)

// setAside has jobs wait beside the slots, and then go back to the front of their bag. It returns once there is room for that.
func (l *loop) setAside(jobs []*claimed.Job) {
	bytes := 0
	for _, job := range jobs {
		bytes += job.Size
	}
	size := int64(min(max(bytes, leastAsideBytes), asideBytes))
	if !l.asideRoom.TryAcquire(size) {
		// Whichever batch makes room has older jobs, and they may be ready.
		l.ahead.handBack(jobs...)
		if l.asideRoom.Acquire(l.claiming, size) == nil {
			l.asideRoom.Release(size)
		}
		return
	}
	l.background.Go(func() {
		ctx, cancel := context.WithTimeout(l.claiming, min(asideWait, cmp.Or(l.patience, asideWait)))
		defer cancel()
		err := (&Slot{loop: l}).awaitReads(ctx, jobs[0])
		l.slowReads.Add(1)
		first, isRefused := jobs[0], err != nil && ctx.Err() == nil && !errors.Is(err, errNoMatch)
		if isRefused {
			jobs = jobs[1:]
		}
		l.ahead.handBack(jobs...)
		l.drain(l.ending)
		if l.asideRoom.Release(size); isRefused {
			l.concludeBatch(l.blame(first, jobRun{started: clock()}, err, "its reads were refused"))
		}
	})
}
