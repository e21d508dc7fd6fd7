package session

import (
	"errors"
	"time"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// heldClaim is a claim that the session's connection keeps alive.
type heldClaim struct {
	space uint64
	// handedOn is set if another process may end the claim, so that Close must not.
	handedOn bool
	// callers counts those that have the claim. A named one may have several, or none.
	callers int
	// watcher may be nil; see losses.go.
	watcher ClaimWatcher
}

// forgetSettled stops keeping the claims that a settle has ended or found lost.
func (s *Session) forgetSettled(request *wire.Request, reply *wire.Reply) {
	if code := errcode.Code(reply.Code); code != "" && code != errcode.NoSpace {
		return
	}
	stillHeld := map[uint32]bool{}
	for _, refusal := range reply.Refusals {
		if i := refusal.Index; int(i) < len(request.Groups) {
			// Of several claims, only one need be lost.
			stillHeld[i] = errcode.Code(refusal.Code) != errcode.ClaimLost || len(request.Groups[i].Claims) > 1
		}
	}
	for i := range request.Groups {
		if stillHeld[uint32(i)] {
			continue
		}
		for _, secret := range request.Groups[i].Claims {
			s.forgetClaim(wire.ClaimID{Shard: request.Shard, Secret: secret})
		}
	}
}

// HandOn keeps Close from releasing a claim.
func (s *Session) HandOn(claim wire.ClaimID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if held, ok := s.claims[claim]; ok {
		held.handedOn = true
		s.claims[claim] = held
	}
}

// Abandon releases claims that their caller will never end. It does not wait.
func (s *Session) Abandon(space uint64, claims []wire.ClaimID) {
	s.mu.Lock()
	defer s.unlockAndFlushLater()
	for _, claim := range claims {
		if s.err == nil {
			s.releaseLater(space, claim)
		}
	}
}

// A named claim is never released for a caller that has not received it, since a retry from any process
// would get a job that others may claim too. The session holds it for retryWait, and then lets it run out.
const retryWait = time.Minute

var errLetGo = errors.New("reconnecting without the claims that no retry has come for")

// LeaveForRetry is Abandon for the claims of a named request.
func (s *Session) LeaveForRetry(space uint64, claims []wire.ClaimID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, claim := range claims {
		if held, ok := s.claims[claim]; ok {
			held.callers--
			s.claims[claim] = held
		}
	}
	s.holdForRetry(space, claims)
}

func (s *Session) holdForRetry(space uint64, claims []wire.ClaimID) {
	for _, claim := range claims {
		if _, ok := s.claims[claim]; !ok {
			s.claims[claim] = heldClaim{space: space}
		}
	}
	if len(claims) > 0 {
		time.AfterFunc(retryWait, func() { s.letGo(claims) })
	}
}

// letGo stops holding those of the claims that no caller has. A node holds a claim for as long as the connection lasts.
func (s *Session) letGo(claims []wire.ClaimID) {
	s.mu.Lock()
	conn, before := s.conn, len(s.claims)
	for _, claim := range claims {
		if s.claims[claim].callers == 0 {
			delete(s.claims, claim)
		}
	}
	hasLetGo := len(s.claims) < before
	s.mu.Unlock()
	if hasLetGo && conn != nil {
		s.drop(conn, errLetGo)
	}
}

type release struct {
	space uint64
	claim wire.ClaimID
}

func (s *Session) releaseLater(space uint64, claim wire.ClaimID) {
	s.unreleased = append(s.unreleased, release{space, claim})
	s.startReleases()
}

// startReleases gives the free slots to the releases that wait.
func (s *Session) startReleases() {
	for len(s.unreleased) > 0 && !s.isShutDown && (len(s.free) > 0 || len(s.slots) < limits.Slots+limits.SpareSlots) {
		next := s.unreleased[0]
		s.unreleased = s.unreleased[1:]
		s.start(&wire.Request{Op: wire.OpRelease, Space: next.space, Claim: &next.claim}, true)
	}
}

// stalledReleaseWaits is how many times settleWait Close waits for an answer while releases are still unsent.
const stalledReleaseWaits = 10

// releaseHeld releases the claims of a session that is closing, if it has a connection to do it on.
// It waits for as long as answers keep coming, and reports the releases that it could not even send.
func (s *Session) releaseHeld() error {
	s.mu.Lock()
	for claim, held := range s.claims {
		if !held.handedOn && held.callers > 0 && s.conn != nil {
			s.releaseLater(held.space, claim)
		}
	}
	s.acknowledgeHauls()
	for stalls, left := 0, s.outstanding+len(s.unreleased); !s.unlockAndAwaitIdle(); {
		s.mu.Lock()
		unsent := len(s.unreleased)
		if now := s.outstanding + unsent; now < left {
			stalls, left = 0, now
			continue
		}
		if stalls++; unsent > 0 && stalls < stalledReleaseWaits {
			continue
		}
		s.mu.Unlock()
		if unsent > 0 {
			return errcode.New(errcode.OutcomeUnknown, "the cluster stopped answering before %d claims were released; they end with their leases", left)
		}
		break
	}
	return nil
}
