package session

import "github.com/shardline/shardline/internal/protocol/wire"

// A node tells a session when its connection no longer holds a claim, as after a take-back or the end of a lease. The session
// lists the claims that it still has on each new connection, so it is also told of those that it lost in between.

// ClaimWatcher is told when a session stops holding a claim, for any reason.
type ClaimWatcher interface {
	// ClaimEnded is called with the session's lock, so it must not block or use the session.
	ClaimEnded()
}

// WatchClaim has the watcher told once when a claim ends, which is at once if it is not held. It replaces the claim's last watcher.
func (s *Session) WatchClaim(claim wire.ClaimID, watcher ClaimWatcher) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if held, ok := s.claims[claim]; ok {
		held.watcher = watcher
		s.claims[claim] = held
	} else {
		watcher.ClaimEnded()
	}
}

// holdWon keeps a claim that a reply has brought, unless the news of its loss has overtaken that reply.
func (s *Session) holdWon(space uint64, claim wire.ClaimID) {
	if s.conn.lostEarly[claim] {
		delete(s.conn.lostEarly, claim)
		return
	}
	held := s.claims[claim]
	s.claims[claim] = heldClaim{space: space, callers: held.callers + 1, watcher: held.watcher}
}

// forgetClaim stops keeping a claim that has ended.
func (s *Session) forgetClaim(claim wire.ClaimID) {
	if watcher := s.claims[claim].watcher; watcher != nil {
		watcher.ClaimEnded()
	}
	delete(s.claims, claim)
}

func (s *Session) hearOfLosses(claims []wire.ClaimID) {
	for _, claim := range claims {
		if _, isHeld := s.claims[claim]; isHeld {
			s.forgetClaim(claim)
		} else if s.conn.lostEarly == nil {
			s.conn.lostEarly = map[wire.ClaimID]bool{claim: true}
		} else {
			s.conn.lostEarly[claim] = true
		}
	}
}
