package verdict

import (
	"context"
	"sync"
	"time"
)

// Bound is how soon the cluster must answer once a majority is reachable.
const Bound = 5 * time.Second

// Stalls checks liveness. Work that is owed must be done within the bound, counted
// from when it became owed or from the last fault or repair, whichever is later.
// Only an outage, in which clients can reach no majority, stops that count. So a
// cluster has to recover while a minority is still down.
type Stalls struct {
	verdict *Verdict

	mu        sync.Mutex
	bound     time.Duration
	disturbed time.Duration
	outage    bool
	owed      map[*debt]struct{}
	longest   time.Duration
	reported  time.Duration
}

type debt struct {
	// since is when it was sent, or when a request ahead of it in its queue last had its turn.
	sent, since time.Duration
	queue       any
	describe    func() string
}

// overtaking is how much later than another a request may be sent and still reach the
// leader first. It is more than any delay that a fault gives to the links on its way.
const overtaking = 500 * time.Millisecond

// NewStalls reports stalls past bound to v, once Watch runs.
func NewStalls(v *Verdict, bound time.Duration) *Stalls {
	return &Stalls{verdict: v, bound: bound, owed: map[*debt]struct{}{}}
}

// Owe notes that the cluster owes an answer until paid is called.
func (s *Stalls) Owe(describe func() string) (paid func()) { return s.OweInTurn(nil, describe) }

// OweInTurn is Owe for requests that wait for one tuple, and are served in order. Call
// served on the answer, and again when the tuple is back. Each call starts the time anew
// for the requests that may rightly be behind this one, and not for those that it jumped.
// A fault may put a queue in any order.
func (s *Stalls) OweInTurn(queue any, describe func() string) (served func()) {
	d := &debt{s.verdict.Now(), s.verdict.Now(), queue, describe}
	s.locked(func() { s.owed[d] = struct{}{} })
	return func() {
		s.locked(func() {
			delete(s.owed, d)
			if queue == nil {
				return
			}
			for other := range s.owed {
				if other.queue == queue && d.sent <= max(other.sent, s.disturbed)+overtaking {
					other.since = s.verdict.Now()
				}
			}
		})
	}
}

// Disturb notes a fault or repair after which clients can reach a majority.
func (s *Stalls) Disturb() { s.locked(func() { s.outage, s.disturbed = false, s.verdict.Now() }) }

// Outage notes that no answer is due until the next Disturb.
func (s *Stalls) Outage() { s.locked(func() { s.outage = true }) }

// Longest returns the longest stall so far.
func (s *Stalls) Longest() (longest time.Duration) {
	s.locked(func() { longest = s.longest })
	return longest
}

func (s *Stalls) locked(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

// Watch looks for overdue work until ctx ends.
func (s *Stalls) Watch(ctx context.Context) {
	for tick := time.Tick(50 * time.Millisecond); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
			s.locked(s.inspect)
		}
	}
}

func (s *Stalls) inspect() {
	var oldest *debt
	for d := range s.owed {
		if oldest == nil || d.since < oldest.since {
			oldest = d
		}
	}
	if oldest == nil || s.outage {
		return
	}
	now := s.verdict.Now()
	stall := now - max(oldest.since, s.disturbed)
	s.longest = max(s.longest, stall)
	switch {
	case stall <= Bound || now-s.reported < time.Second:
		return
	case stall > s.bound:
		s.verdict.Violate(Live, "%s, owed since %.3fs, has had no answer for %.1fs; %d answers are owed",
			oldest.describe(), oldest.since.Seconds(), stall.Seconds(), len(s.owed))
	default:
		s.verdict.Logf("stalled for %.1fs: %s", stall.Seconds(), oldest.describe())
	}
	s.reported = now
}
