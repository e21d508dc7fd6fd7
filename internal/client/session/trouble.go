package session

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Trouble is a moment at which a call failed or waited by the cluster's fault.
type Trouble struct {
	Err error
	At  time.Time
}

// Since returns the error of a trouble that came at this time or later. The trouble may be nil.
func (t *Trouble) Since(start time.Time) error {
	if t == nil || t.At.Before(start) {
		return nil
	}
	return t.Err
}

// troubles has the last of any kind but a queue, the last in which no node could serve the session, and the last queue.
type troubles struct{ last, lastOutage, lastQueue atomic.Pointer[Trouble] }

// LastTrouble returns the last outage, overload or refusal for lack of room that the session has met, or nil.
func (s *Session) LastTrouble() *Trouble { return s.troubles.last.Load() }

// LastOutage is LastTrouble without the refusals.
func (s *Session) LastOutage() *Trouble { return s.troubles.lastOutage.Load() }

// MeetTrouble notes one. If this process is a worker's program, it waits until the worker knows, so the caller must not have the lock.
func (s *Session) MeetTrouble(err error) {
	s.troubles.last.Store(&Trouble{err, time.Now()})
	s.tellWorker(err)
}

// MeetQueue is MeetTrouble for a state that waits for its turn. That holds up only the jobs which wait for the session's saves.
func (s *Session) MeetQueue(err error) {
	s.troubles.lastQueue.Store(&Trouble{err, time.Now()})
	s.tellWorker(err)
}

// LastQueue returns the last trouble that MeetQueue has noted, or nil.
func (s *Session) LastQueue() *Trouble { return s.troubles.lastQueue.Load() }

func (s *Session) tellWorker(err error) {
	if s.config.gate != nil && !s.mayHaveWrongAddrs() {
		s.config.gate.TellOfTrouble(err)
	}
}

// doubtfulError has the code of a trouble, but may as well be its caller's doing. It comes from a client that
// has never been answered at addrs, or from a request that was given up at its deadline with no wait for its outcome.
type doubtfulError struct {
	error
	addrs []string
}

func (e doubtfulError) Unwrap() error { return e.error }

// IsShownTroubleBy reports whether the error of any client is evidence of trouble. A doubtful one is only if it names a node of this session.
func (s *Session) IsShownTroubleBy(err error) bool {
	doubtful, isDoubtful := errors.AsType[doubtfulError](err)
	if isTrouble := errcode.IsTrouble(err); !isTrouble || !isDoubtful {
		return isTrouble
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(doubtful.addrs, func(addr string) bool { return slices.Contains(s.addrs, addr) })
}

// mayHaveWrongAddrs reports whether the job has chosen addresses of its own, at which no node has ever answered.
// If they are other names for the worker's nodes, the worker meets their outage itself.
func (s *Session) mayHaveWrongAddrs() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.config.isElsewhere && s.cluster == 0
}

// meetOutage is MeetTrouble for a call that no node serves.
func (s *Session) meetOutage(err error) {
	s.troubles.lastOutage.Store(&Trouble{err, time.Now()})
	s.MeetTrouble(err)
}

// RenewalOfAnyClaim returns a request that changes nothing, and needs only the shard of one of the session's claims. It is nil if there are none.
func (s *Session) RenewalOfAnyClaim() *wire.Request {
	s.mu.Lock()
	defer s.mu.Unlock()
	for claim, held := range s.claims {
		return &wire.Request{Op: wire.OpRenew, Space: held.space, Claim: &claim}
	}
	return nil
}
