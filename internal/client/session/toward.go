package session

import (
	"slices"
	"time"
)

// A move may name nodes on the other side of a partition, but they may as well be dead. So a session
// leaves as it would without them, and meanwhile tries them on a second connection. Only if the next
// node sends it toward one that has just answered does it go there out of turn.

const (
	// towardWait is how long each named node gets to answer, so that a dead one does not hide the next.
	towardWait = 2 * minHandshake
	// answerLasts is how long that answer is believed.
	answerLasts = 5 * time.Second
)

// headToward is called as the session leaves a node that has named these.
func (s *Session) headToward(addrs []string) {
	switch {
	case s.config.FixedAddrs || len(addrs) == 0:
	case slices.Contains(addrs, s.moves.answered) && now()-s.moves.answeredAt < answerLasts:
		s.prefer([]string{s.moves.answered})
		s.moves.answered = ""
	default:
		hello := s.hello()
		go func() {
			for _, addr := range addrs[:min(len(addrs), redirectTries)] {
				if !s.HasEnded() && s.wouldServe(addr, hello, towardWait) {
					s.mu.Lock()
					s.moves.answered, s.moves.answeredAt = addr, now()
					s.mu.Unlock()
					return
				}
			}
		}()
	}
}
