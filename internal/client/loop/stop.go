package loop

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/sys/pace"
)

// A loop that has been stopped still ends its claims. It succeeds only if it knows that it holds none.

const (
	// lastCallWait is how long a stopped loop tries to end its claims, once no handler or observer is running and no state is getting through.
	lastCallWait = 12 * time.Second
	// strayPoll is how often an ending loop looks whether the requests that it has given up are settled.
	strayPoll = 5 * time.Millisecond
)

var errUnsettled = errcode.New(errcode.OutcomeUnknown,
	"the worker has stopped, but the cluster did not answer for %v, so some jobs may stay claimed until their leases end", lastCallWait)

// callbacks follows the handlers and observers of a loop. A slot can end no claim while it is in one.
type callbacks struct {
	running atomic.Int64
	// lastReturn is a reading of the clock. It is kept only once the loop has been stopped.
	lastReturn atomic.Int64
}

func (l *loop) enterCallback() { l.callbacks.running.Add(1) }

func (l *loop) leaveCallback() {
	if l.working.Err() != nil {
		l.callbacks.lastReturn.Store(int64(clock()))
	}
	l.callbacks.running.Add(-1)
}

// awaitLastCall follows the loop's stop, and returns when it should no longer try to end its claims.
func (l *loop) awaitLastCall() {
	for wait := lastCallWait; wait > 0; {
		select {
		case <-time.After(wait):
		case <-l.ending.Done():
			return
		case <-l.unreachable:
			pace.Sleep(l.ending, retryPause) // Some shards may still answer.
			return
		}
		wait = lastCallWait
		if l.callbacks.running.Load() == 0 {
			wait -= min(clock()-time.Duration(l.callbacks.lastReturn.Load()), l.space.Saver.Stillness())
		}
	}
}

// stopOn stops every slot if there is an error. Run returns the first.
func (l *loop) stopOn(err error) {
	if err == nil {
		return
	}
	if l.ending.Err() != nil && l.passing(err) { // a time-out's code would promise that nothing is left undone
		err = errUnsettled
	}
	l.mu.Lock()
	l.err = cmp.Or(l.err, err)
	l.mu.Unlock()
	l.stopWorking()
}

// awaitStrayClaims waits for the requests that the loop has given up, since they may yet win jobs, and for the release of those.
func (l *loop) awaitStrayClaims() error {
	ctx, cancel := context.WithTimeout(l.ending, lastCallWait)
	defer cancel()
	// An overdue request passes its jobs to the session, so it is asked about first.
	for l.ahead != nil && l.ahead.hasOverdue() || l.space.Session.MayHoldAbandoned(l.jobs.Encoded) {
		if !pace.Sleep(ctx, strayPoll) {
			return errUnsettled
		}
	}
	return nil
}
