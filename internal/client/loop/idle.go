package loop

import (
	"time"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// IdleError ends a loop that has reached its idle limit.
type IdleError struct{ error }

func (e IdleError) Unwrap() error { return e.error }

// idleSpell is a time in which a loop with an idle limit holds no claim. The loop's lock guards it.
type idleSpell struct {
	timer *time.Timer
	// number rises when a spell ends.
	number uint64
	// sawJob is set if a job was waiting as the spell began. If that is gone, the loop's own claim may have it.
	sawJob bool
}

func (s *idleSpell) end() {
	s.sawJob = false
	if s.number++; s.timer != nil {
		s.timer.Stop()
	}
}

// idleFor starts a spell that ends the loop after this long, not counting outages. The caller has the lock.
func (l *loop) idleFor(limit time.Duration) {
	l.idle.end()
	number, outages := l.idle.number, l.space.Session.TimeInOutages()
	l.idle.timer = time.AfterFunc(limit, func() {
		isJobWaiting := l.isJobWaiting()
		l.mu.Lock()
		defer l.mu.Unlock()
		switch lost := l.space.Session.TimeInOutages() - outages; {
		case l.idle.number != number || l.claiming.Err() != nil:
		case l.hasWork(isJobWaiting) || l.idle.sawJob:
			l.idleFor(max(l.IdleLimit, retryPause))
			l.idle.sawJob = isJobWaiting
		case lost > 0:
			l.idleFor(min(lost, limit))
		default:
			l.stopClaiming(IdleError{errcode.New(errcode.Timeout, "no job came for %v", l.IdleLimit)})
		}
	})
}

// isJobWaiting waits for the cluster's word, since a claim that stays unanswered may only mean an outage or a pause.
func (l *loop) isJobWaiting() (found bool) {
	_ = l.insist(l.claiming, func() error { // the loop's claims meet any other error too
		reply, err := l.space.callAtOnce(l.claiming, &wire.Request{Op: wire.OpRdp, Pattern: l.jobs.Encoded})
		found = reply.Count > 0 || reply.Paused
		return err
	})
	return found && !l.hasWrongTag.Load()
}
