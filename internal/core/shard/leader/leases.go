package leader

import (
	"container/heap"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// A claim's time starts at the first check after it was made. Most claims of a fast campaign have
// ended by the second, so only those that last until then, or that a call names, get a timer.

const leaseCheckEvery = 200 * time.Millisecond

var expiriesAtOnce = threshold.Of(4096, 2)

type leases struct {
	// fresh were claimed since the last check, and started before it.
	fresh, started []secrets
	// timers are listed by the secrets of their claims.
	timers map[uint64]*timer
	queue  timerQueue

	lastCheck, nextCheck time.Duration
	// searching are Settles that have had to wait for a search. Some may have been logged since.
	searching []*call
}

// secrets are those of the claims that one command made.
type secrets struct{ first, count uint64 }

// timer is the leader's view of when a claim ends.
type timer struct {
	claim                        *machine.Claim
	started, renewedAt, deadline time.Duration
	// graceUntil is the earliest end of a claim whose time began under an earlier leader.
	graceUntil time.Duration
	// due is when the timer is next looked at. It is never after the claim's end.
	due time.Duration
	// place is the timer's index in the queue, which it leaves when its expiry is proposed.
	place int
	// A timer that is not running starts again at the next check.
	running, orphaned, expiring bool
	worker                      whereabouts
	// noted is the latest usage that was proposed, and everNoted is set once any had a LeaseLeft.
	// The deadline is inherited while it is the one that an earlier leader left.
	noted                command.Usage
	everNoted, inherited bool
}

// timerQueue is a heap, with the timer that is due first on top.
type timerQueue []*timer

func (q timerQueue) Len() int           { return len(q) }
func (q timerQueue) Less(i, j int) bool { return q[i].due < q[j].due }

func (q timerQueue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].place, q[j].place = i, j
}

func (q *timerQueue) Push(t any) {
	t.(*timer).place, *q = len(*q), append(*q, t.(*timer))
}

func (q *timerQueue) Pop() any {
	last := len(*q) - 1
	t := (*q)[last]
	(*q)[last], *q = nil, (*q)[:last]
	return t
}

// startLeases times the claims that a new leader finds.
func (l *leader) startLeases() {
	l.leases = leases{timers: map[uint64]*timer{}, nextCheck: l.now()}
	for claim := range l.machine.Claims() {
		if usage := claim.Usage(); usage != (command.Usage{}) {
			l.resumeTimer(l.timerOf(claim.Secret()), usage)
		} else {
			l.leases.fresh = append(l.leases.fresh, secrets{claim.Secret(), 1})
		}
	}
}

// trackClaims follows the claims that an applied call has made.
func (l *leader) trackClaims(c *call, outcome *command.Outcome, others []command.Outcome) {
	switch logged := c.Command.(type) {
	case *command.Take:
		if logged.Lease != nil {
			l.leases.noteFresh(outcome)
		}
	case *command.Settle:
		l.leases.noteFresh(outcome)
		for i := range others {
			l.leases.noteFresh(&others[i])
		}
	}
}

func (s *leases) noteFresh(outcome *command.Outcome) {
	if last := len(s.fresh) - 1; last >= 0 && s.fresh[last].first+s.fresh[last].count == outcome.Secret {
		s.fresh[last].count += outcome.Count
	} else if outcome.Count > 0 {
		s.fresh = append(s.fresh, secrets{outcome.Secret, outcome.Count})
	}
}

// dropTimer is for a claim that has ended. It may have no timer.
func (s *leases) dropTimer(secret uint64) {
	t := s.timers[secret]
	delete(s.timers, secret)
	if t != nil && !t.expiring {
		heap.Remove(&s.queue, t.place)
	}
}

// timerOf returns the timer of a claim in force, or nil. A new one is not running.
func (l *leader) timerOf(secret uint64) *timer {
	if t := l.leases.timers[secret]; t != nil {
		return t
	}
	claim := l.machine.Claim(secret)
	if claim == nil {
		return nil
	}
	t := &timer{claim: claim, due: l.leases.nextCheck}
	l.leases.timers[secret] = t
	claim.MarkTimed()
	heap.Push(&l.leases.queue, t)
	return t
}

func (t *timer) lease() time.Duration {
	if millis := t.claim.Lease().Millis; millis != 0 {
		return time.Duration(millis) * time.Millisecond
	}
	return limits.DefaultLease
}

// tooOldAt is when the claim reaches its maximum age, if it has one.
func (t *timer) tooOldAt() (at time.Duration, ok bool) {
	return t.started + t.maxAge(), t.maxAge() > 0
}

func (t *timer) end() time.Duration {
	if at, ok := t.tooOldAt(); ok {
		return max(min(at, t.deadline), t.graceUntil)
	}
	return max(t.deadline, t.graceUntil)
}

// restartTimer gives a claim its whole time from a moment on. A connected worker's gateway
// says when the worker is gone, so silence means that the gateway is.
func (l *leader) restartTimer(t *timer, from time.Duration) {
	lease := t.lease()
	if !t.claim.Lease().Detached && !t.orphaned {
		lease *= limits.LostGatewayLeases
	}
	if !t.running {
		t.running, t.started = true, from
	}
	t.renewedAt = from
	l.setDeadline(t, from+lease)
}

func (l *leader) setDeadline(t *timer, deadline time.Duration) {
	t.deadline, t.inherited = deadline, false
	l.lookAgainBy(t, t.end())
	if t.noted.LeaseLeft > 0 || t.orphaned {
		l.lookAgainBy(t, l.leases.nextCheck)
	}
}

// lookAgainBy leaves a timer where it is if it is due sooner, so that a renewal costs no reordering.
func (l *leader) lookAgainBy(t *timer, at time.Duration) {
	if at < t.due && !t.expiring {
		t.due = at
		heap.Fix(&l.leases.queue, t.place)
	}
}

// serveRenew restarts the timer before it answers, so that an expiry cannot follow a renewal that
// succeeded. A later leader restarts the timer too, unless its use has been logged, so most renewals need no entry.
func (l *leader) serveRenew(c *call, renew *command.Renew) (mustLog bool) {
	t := l.timerOf(renew.Claim)
	if t == nil {
		return true
	}
	l.restartTimer(t, l.now())
	t.noted.LeaseLeft = 0
	return t.expiring || t.everNoted || renew.Alone || c.isNamed()
}

func (l *leader) answerRenew(c *call, renew *command.Renew) {
	if l.machine.ClaimIn(c.Space, renew.Claim) == nil {
		c.answer(command.ClaimLost())
	} else {
		c.answer(command.Outcome{Status: command.Done})
	}
}

func (l *leader) checkLeases() {
	s, now := &l.leases, l.now()
	l.startTimers()
	// After a pause of its own, the leader cannot know who tried to renew meanwhile.
	if late := now - s.nextCheck; late > limits.MinLease/2 {
		for _, t := range s.queue {
			t.deadline += late
		}
	}
	s.lastCheck, s.nextCheck = now, now+leaseCheckEvery
	l.expireClaims()
	l.pauseLeasesOfFinishes()
}

// startTimers times the claims that have lasted since before the last check.
func (l *leader) startTimers() {
	s := &l.leases
	for _, made := range s.started {
		for claim := range l.machine.ClaimsFrom(made.first, made.count) {
			if s.timers[claim.Secret()] == nil {
				l.restartTimer(l.timerOf(claim.Secret()), s.lastCheck)
			}
		}
	}
	s.started, s.fresh = s.fresh, s.started[:0]
}

func (l *leader) expireClaims() {
	var charged, orphans []uint64
	var used command.Elapse
	queue, now := &l.leases.queue, l.now()
	for len(*queue) > 0 && (*queue)[0].due <= now {
		t := (*queue)[0]
		if !t.running {
			l.restartTimer(t, now)
		}
		if t.end() > now {
			l.noteUsage(t, &used)
			t.due = min(t.end(), t.nextNote(now))
			heap.Fix(queue, t.place)
			continue
		}
		t.expiring = true
		heap.Remove(queue, t.place)
		if at, ok := t.tooOldAt(); t.claim.Lease().Shared && (!ok || now < at) {
			orphans = append(orphans, t.claim.Secret())
		} else {
			charged = append(charged, t.claim.Secret())
		}
	}
	l.logUsages(&used)
	slices.Sort(charged)
	slices.Sort(orphans)
	l.host.Stats.Expired += uint64(len(charged) + len(orphans))
	for secrets := range slices.Chunk(charged, expiriesAtOnce) {
		l.proposeOwn(&command.Expire{Charged: secrets})
	}
	for secrets := range slices.Chunk(orphans, expiriesAtOnce) {
		l.proposeOwn(&command.Expire{Orphans: secrets})
	}
}
