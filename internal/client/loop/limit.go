package loop

import (
	"errors"
	"time"
)

// The reasons for which a loop starts no more jobs, and ends once the running ones have.
var (
	ErrLimit   = errors.New("the worker has run its limit of jobs")
	ErrDrained = errors.New("the worker was told to start no more jobs")
)

func (l *loop) stopSoftly(reason error) {
	l.stopClaiming(reason)
	l.stopStarting()
}

// awaitNotice drains the loop when it gets notice, and cuts the running jobs short once their grace is over.
func (l *loop) awaitNotice() {
	select {
	case <-l.Notice:
	case <-l.working.Done():
		return
	}
	l.stopSoftly(ErrDrained)
	l.noticedAt.Store(new(time.Now()))
	l.space.Saver.Hurry()
	if l.giveNotice(); l.Grace > 0 {
		defer time.AfterFunc(l.Grace, l.stopWorking).Stop()
	}
	select {
	case <-l.GraceOver:
		l.stopWorking()
	case <-l.working.Done():
	}
}

// isAtLimit reports whether the jobs that are running will use up the loop's limit. If one of them
// turns out not to have started, its own slot runs another.
func (l *loop) isAtLimit() bool {
	if l.Limit == 0 {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.begun == l.Limit
}

// beginWithinLimit counts a job as begun, unless that would pass the loop's limit.
func (l *loop) beginWithinLimit() bool {
	if l.Limit == 0 {
		return true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.begun == l.Limit {
		return false
	}
	l.begun++
	return true
}

// countTowardsLimit notes how many of the jobs that had begun have run, and how many have not.
func (l *loop) countTowardsLimit(ran, unstarted int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.begun -= unstarted
	if l.ran += ran; ran > 0 && l.ran == l.Limit {
		l.stopSoftly(ErrLimit)
	}
}
