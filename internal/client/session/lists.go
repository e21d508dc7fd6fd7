package session

import (
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/protocol/wire"
)

// A Hello has only some of a session's claims, and pings bring the rest. Nodes before release 0.6 do not tell a session of the claims
// that other processes end. So whenever their number has doubled, further pings ask which it may forget.

const (
	// listSlot marks those pings, and listsAtOnce keeps other requests from waiting long behind them.
	listSlot, listsAtOnce = 2, 16
)

// claimLists is one connection's pings with claims. A node answers them in order.
type claimLists struct {
	unsent, unanswered [][]wire.ClaimID
	areChecks          bool
	// fewest is the lowest number of claims since the last check.
	fewest int
}

// splitClaims returns the claims for a Hello, and the rest.
func (s *Session) splitClaims() (first, rest []wire.ClaimID) {
	all := slices.Collect(maps.Keys(s.claims))
	most := min(wire.ListedClaims, len(all))
	return all[:most], all[most:]
}

func (s *Session) listClaims(claims []wire.ClaimID, areChecks bool) {
	s.conn.lists.unsent, s.conn.lists.areChecks = slices.Collect(slices.Chunk(claims, wire.ListedClaims)), areChecks
	s.conn.sendLists()
}

func (c *connection) sendLists() {
	for l := &c.lists; len(l.unsent) > 0 && len(l.unanswered) < listsAtOnce; l.unsent = l.unsent[1:] {
		l.unanswered = append(l.unanswered, l.unsent[0])
		c.queue(&wire.Request{Op: wire.OpPing, Slot: listSlot, Seq: pingSeq, Claims: l.unsent[0], Check: l.areChecks})
	}
}

func (s *Session) hearOfList(reply *wire.Reply) {
	conn, l := s.conn, &s.conn.lists
	if len(l.unanswered) == 0 {
		return
	}
	list := l.unanswered[0]
	l.unanswered = l.unanswered[1:]
	if reply.Code != "" {
		l.unsent = append(l.unsent, list)
		time.AfterFunc(jitter(retryPause), func() {
			s.mu.Lock()
			defer s.unlockAndFlushLater()
			conn.sendLists()
		})
		return
	}
	for _, ended := range reply.Claims {
		s.forgetClaim(ended)
	}
	l.fewest = min(l.fewest, len(s.claims))
	conn.sendLists()
}

// checkClaimsIfDue follows a reply with claims.
func (s *Session) checkClaimsIfDue() {
	l := &s.conn.lists
	l.fewest = min(l.fewest, len(s.claims))
	if len(s.claims) > 2*l.fewest+wire.ListedClaims && len(l.unsent)+len(l.unanswered) == 0 {
		l.fewest = len(s.claims)
		s.listClaims(slices.Collect(maps.Keys(s.claims)), true)
	}
}
