package leases

import (
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A claim lasts while its worker is connected, so a worker that is too busy to speak keeps its job, and a dead one loses
// it after one lease. The gateway keeps each connection's claims here, and reports.go tells
// their shards what changes.

// holding is the claims of one connection on one shard.
type holding struct {
	client *Holder
	claims claimSet
	// untold are claims that must be reported, in order. With isUntold, all must.
	untold   []uint64
	isUntold bool
	// listed are claims that the client has brought, of which none need exist. They join the others as they are reported.
	listed []uint64
	// queue is the one in which it has a turn, or nil. A place that it has left in the other is passed over.
	queue *[]*holding
}

// freshClaims are those that one request has won.
type freshClaims struct {
	holding      *holding
	first, count uint64
	at           time.Duration
}

// departure is the end of a connection that was told to move.
type departure struct {
	holding *holding
	at      time.Duration
}

// Holdings are those of one shard.
type Holdings struct {
	keeper       *Keeper
	shard        uint32
	byConnection map[uint64]*holding
	// fresh wait for a while, since most jobs of a fast campaign end before they need a report.
	fresh []freshClaims
	// open and closed are the holdings that have something to report. They take turns.
	open, closed []*holding
	// sentAway wait for a moment before they join the closed ones.
	sentAway []departure
	retries  []retry
	ended    recentEnds
	reporter
}

// On returns the holdings of one shard.
func (g *Keeper) On(shard uint32) *Holdings {
	for next := uint32(len(g.holdings)); next <= shard; next++ {
		g.holdings = append(g.holdings, &Holdings{keeper: g, shard: next, byConnection: map[uint64]*holding{}})
	}
	return g.holdings[shard]
}

// of returns a client's holding, which it may have to make.
func (s *Holdings) of(c *Holder) *holding {
	if c.connection == 0 {
		c.connection = s.keeper.newConnectionID()
	}
	h := s.byConnection[c.connection]
	if h == nil {
		h = &holding{client: c, claims: claimSet{}}
		s.byConnection[c.connection] = h
		c.holdings++
	}
	return h
}

// newConnectionID counts up from a random start, so that no other gateway has the same IDs.
func (g *Keeper) newConnectionID() uint64 {
	if g.lastConnection == 0 {
		g.lastConnection = g.env.Random()>>1 | 1
	}
	g.lastConnection++
	return g.lastConnection
}

// AddWon holds the claims of one outcome. The client may have gone.
func (s *Holdings) AddWon(c *Holder, first, count uint64, isFirstCopy bool) {
	h, source := s.of(c), command.ClaimRetried
	if isFirstCopy {
		source = command.ClaimKnown
	}
	h.claims.add(first, count, source)
	if c.IsOpen() {
		s.fresh = append(s.fresh, freshClaims{h, first, count, s.keeper.env.Now()})
		return
	}
	for i := range count {
		h.untold = append(h.untold, first+i)
	}
	s.enqueue(h)
}

func (s *Holdings) addListed(c *Holder, secrets []uint64) {
	h := s.of(c)
	h.listed = append(h.listed, secrets...)
	s.keeper.listedClaims += len(secrets)
	s.enqueue(h)
}

func (s *Holdings) enqueue(h *holding) {
	queue := &s.closed
	if h.client.IsOpen() {
		queue = &s.open
	}
	if h.queue != queue {
		h.queue, *queue = queue, append(*queue, h)
	}
}

// retell has all of a holding's claims reported again.
func (s *Holdings) retell(h *holding) {
	h.isUntold = true
	s.enqueue(h)
}

func (s *Holdings) retellAll() {
	for _, connection := range slices.Sorted(maps.Keys(s.byConnection)) {
		s.retell(s.byConnection[connection])
	}
}

// drop forgets some claims of a connection.
func (s *Holdings) drop(connection uint64, secrets ...uint64) {
	h := s.byConnection[connection]
	if h == nil {
		return
	}
	h.claims.remove(secrets, nil)
	if len(h.claims)+len(h.listed) == 0 {
		delete(s.byConnection, connection)
		h.client.holdings--
	}
}

// recentEnds are claims that a connection here has ended without holding them. They are
// remembered in two generations, for longer than their leader takes to tell the holders.
type recentEnds struct {
	newer, older map[uint64]bool
	agedAt       time.Duration
}

func (e *recentEnds) has(secret uint64) bool { return e.newer[secret] || e.older[secret] }

func (e *recentEnds) tick(now time.Duration) {
	if now-e.agedAt >= MostHeartbeats*HeartbeatEvery {
		*e = recentEnds{older: e.newer, agedAt: now}
	}
}

// NoteEnded takes the claims that a client's request has ended.
func (s *Holdings) NoteEnded(c *Holder, secrets []uint64) {
	var own claimSet
	if h := s.byConnection[c.connection]; h != nil {
		own = h.claims
	}
	own.remove(secrets, func(secret uint64) {
		if s.ended.newer == nil {
			s.ended.newer = map[uint64]bool{}
		}
		s.ended.newer[secret] = true
	})
	s.drop(c.connection)
}

// dropListsOfClosed leaves the claims that departed clients have brought to the gateways that had them before.
func (s *Holdings) dropListsOfClosed() {
	for _, h := range slices.Concat(s.open, s.closed) {
		if len(h.listed) > 0 && !h.client.IsOpen() {
			s.keeper.listedClaims -= len(h.listed)
			h.listed = nil
			s.drop(h.client.connection)
		}
	}
}

// Close has the end of the connection reported. A worker that was sent away first gets time to arrive, since
// its claims then need no timers.
func (g *Keeper) Close(c *Holder) {
	if c.holdings == 0 {
		return
	}
	for _, s := range g.holdings {
		if h := s.byConnection[c.connection]; h != nil && c.State() == command.ConnectionSentAway {
			s.sentAway = append(s.sentAway, departure{h, g.env.Now()})
		} else if h != nil {
			s.retell(h)
		}
	}
}

// MayHold is for a claim that the client has won or listed on this connection. It is false only once that has ended.
func (g *Keeper) MayHold(c *Holder, claim wire.ClaimID) bool {
	if all := g.holdings; int(claim.Shard) < len(all) {
		if h := all[claim.Shard].byConnection[c.connection]; h != nil {
			if h.claims.has(claim.Secret) || len(h.listed) > 0 {
				return !all[claim.Shard].ended.has(claim.Secret)
			}
		}
	}
	return false
}

// HoldsClaims reports whether any connection has a claim.
func (g *Keeper) HoldsClaims() bool {
	return slices.ContainsFunc(g.holdings, func(s *Holdings) bool { return len(s.byConnection) > 0 })
}

// HoldsOn reports whether a connection has a claim on a shard that has holdings.
func (g *Keeper) HoldsOn(c *Holder, shard uint32) bool {
	return c.HoldsAny() && g.holdings[shard].byConnection[c.connection] != nil
}

// SilentShards returns those on which claims are held, and which have not answered for this long.
func (g *Keeper) SilentShards(silence time.Duration) (shards []uint32) {
	for _, s := range g.holdings {
		if len(s.byConnection) > 0 && g.links.Silence(s.shard) >= silence {
			shards = append(shards, s.shard)
		}
	}
	return shards
}
