package session

import (
	"slices"
	"time"
)

// A move may name nodes on the other side of a partition, but they may as well be dead. So a session
// leaves as it would without them, and meanwhile tries them on a second connection. Only if the next
// node sends it toward one that has just answered does it go there out of turn. If asked to, it tries
// the first before it leaves, since where single links are cut, most other nodes may be no better.

const (
	// towardWait is how long each named node gets to answer, so that a dead one does not hide the next.
	towardWait = 2 * minHandshake
	// answerLasts is how long that answer is believed.
	answerLasts = 5 * time.Second
)

// moves slows down a session that every node sends elsewhere.
type moves struct {
	pause, lastAt, heardAt time.Duration
	// left are the nodes that have sent the session on since the pause was last zero.
	left []string
	// answered is the node that last passed a trial of headToward.
	answered   string
	answeredAt time.Duration
	// next is set from the end of a connection that the session was advised to leave until it has taken up the next.
	next *greeted
}

// move leaves the current node, if there is another and c still needs one.
func (s *Session) move(c *call, toward []string, tryFirst bool) {
	conn, seq, at := s.conn, c.seq, now()
	s.moves.heardAt = at
	if len(s.addrs) < 2 {
		return
	}
	if at-s.moves.lastAt > 2*maxBackoff {
		s.moves.pause, s.moves.left = 0, nil
	}
	if !slices.Contains(s.moves.left, conn.addr) {
		s.moves.left = append(s.moves.left, conn.addr)
	}
	triesFirst := tryFirst && len(toward) > 0 && !s.config.FixedAddrs && !slices.Contains(s.moves.left, toward[0])
	hello := s.hello()
	time.AfterFunc(jitter(s.moves.pause), func() {
		firstAnswers := triesFirst && s.wouldServe(toward[0], hello, minHandshake)
		s.mu.Lock()
		needed := s.conn == conn && c.busy && c.seq == seq
		if needed {
			s.moves.pause, s.moves.lastAt = nextBackoff(2*s.moves.pause), now()
			if firstAnswers {
				s.prefer(toward[:1])
			} else {
				s.headToward(toward)
			}
		}
		s.mu.Unlock()
		if needed {
			s.drop(conn, errMoved)
		}
	})
}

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
