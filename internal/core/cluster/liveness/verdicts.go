package liveness

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/topology"
)

// Each node times round trips to its peers, and tells a peer if those to it have grown several times as much as those
// to the others. So nobody is blamed for its distance, when all are slow, for one bad link, or while the others have no room for its work.

const (
	// A peer is slow if its figure has grown by slowFactor times the usual growth, and by its distance and slowMargin more.
	slowFactor, slowMargin = 4, 20 * time.Millisecond
	// delayMargin takes the place of slowMargin for a path's floor, which chance hardly moves.
	delayMargin = 3 * time.Millisecond
	// A verdict stands for verdictGaps heartbeats.
	verdictGaps = 5
	// A verdict also takes the Bulk lane, since the Fast lane to a choked node is seconds behind. One
	// probe in bulkKeepAlive keeps that lane open, as a handshake would be slow then too.
	bulkKeepAlive = 128
	// A peer that is silent for outageTime is gone, and not just slow. A choked one may be silent for seconds.
	outageTime = 5 * time.Second
	// A peer whose congested link had to be waited for is not blamed for congestionExcuse, since no other was better.
	congestionExcuse = 10 * time.Second
)

// peerHealth is what a peer and this node make of each other.
type peerHealth struct {
	path path
	// judgement is its latest probe, which came at heardAt.
	judgement Timing
	heardAt   time.Duration
}

// SlowPeers counts the peers that this node finds slow.
func (ps *Peers) SlowPeers() (count int) {
	for _, p := range ps.watched {
		if ps.verdictOn(p) != nil {
			count++
		}
	}
	return count
}

// timePeers is called with each heartbeat. An idle node has nobody to hold up, and times nothing.
func (ps *Peers) timePeers() {
	if ps.node.Quiet() || len(ps.watched) < 2 {
		return
	}
	h, now := &ps.health, ps.env.Now()
	h.pauses.add(h.longestPause)
	h.longestPause = 0
	for _, p := range ps.watched {
		if ps.node.Awake()-p.Heard > outageTime {
			p.health = peerHealth{} // What piles up during an outage says nothing of the time after it.
			continue
		}
		if p.Closed {
			continue
		}
		sent, lost := ps.transport.Segments(p.Addr)
		p.health.path.probe(now, sent, lost)
		m := &Timing{SentAt: int64(now), Verdict: ps.verdictOn(p), Delay: ps.delayOf(p)}
		ps.node.SendTiming(p.ID, env.Fast, m)
		if m.Verdict != nil || h.rounds%bulkKeepAlive == 0 && len(ps.state.Members) <= topology.SmallCluster {
			m.Copy = true
			ps.node.SendTiming(p.ID, env.Bulk, m)
		}
	}
	h.rounds++
	ps.env.Go(func() {}, func() { h.loopDelays.add(ps.env.Now() - now) })
}

// OnTiming takes a probe or its echo that has been admitted.
func (ps *Peers) OnTiming(from NodeID, m *Timing) {
	p := ps.byID[from]
	if m.Echo {
		p.health.path.echo(m, ps.env.Now(), ps.heartbeatGap())
		p.distance.add(ps.env.Now() - time.Duration(m.SentAt))
		ps.noteTrip(p, time.Duration(m.SentAt))
		return
	}
	// The clock of a peer that has restarted may be behind its last verdict.
	if m.SentAt > p.health.judgement.SentAt || !ps.verdictStands(p) {
		p.health.judgement, p.health.heardAt = *m, ps.node.Awake()
	}
	if !m.Copy {
		ps.node.SendTiming(p.ID, env.Fast, &Timing{SentAt: m.SentAt, Echo: true, Lossy: p.health.path.losesOutward()})
	}
}

func (ps *Peers) verdictStands(p *Peer) bool {
	return p.health.judgement.Verdict != nil && ps.isCurrent(p)
}

func (ps *Peers) isCurrent(p *Peer) bool {
	return ps.node.Awake()-p.health.heardAt <= verdictGaps*p.slowest
}

// verdictOn returns nil unless a peer is slow.
func (ps *Peers) verdictOn(p *Peer) *Slowness {
	return ps.compare(p, (*path).figure, slowMargin*ps.view.TimeoutScale())
}

// delayOf returns nil unless a peer has a constant delay. The nodes of larger clusters often share machines, and delay each other.
func (ps *Peers) delayOf(p *Peer) *Slowness {
	if len(ps.state.Members) > topology.SmallCluster {
		return nil
	}
	return ps.compare(p, (*path).floor, delayMargin)
}

// compare returns nil unless a measure of a peer's path has grown far more than the median of the others has.
func (ps *Peers) compare(p *Peer, measure func(*path) time.Duration, margin time.Duration) *Slowness {
	growth := func(p *Peer) time.Duration { return max(measure(&p.health.path)-p.distance.roundTrip(), 0) }
	excess := growth(p) - p.distance.roundTrip() - margin
	if excess < 0 || ps.node.Awake() < p.excusedUntil {
		return nil
	}
	others := slices.DeleteFunc(slices.Clone(ps.watched), func(other *Peer) bool {
		return other == p || other.Down || measure(&other.health.path) == 0
	})
	if len(others) == 0 {
		return nil
	}
	slices.SortStableFunc(others, func(a, b *Peer) int { return cmp.Compare(growth(a), growth(b)) })
	usual := others[len(others)/2]
	if !isWorthShedding(excess, growth(usual), slowMargin*ps.view.TimeoutScale()) {
		return nil
	}
	return &Slowness{RoundTrip: int64(measure(&p.health.path)), Usual: int64(measure(&usual.health.path)), Lossy: p.health.path.isLossy()}
}

// isWorthShedding reports whether a node's work would be better off at others, whose round trips have grown by usual.
// What more work adds to a queue goes with the square of its length, so the fuller they are, the slower the node must be.
// Otherwise its work would tip them over, and the verdict would pass from node to node.
func isWorthShedding(excess, usual, margin time.Duration) bool {
	return float64(excess) >= slowFactor*float64(usual)*(1+float64(usual)/float64(margin))
}

// blame returns one of the complaints of a kind about this node if most of its peers have one, or else nil.
func (ps *Peers) blame(kind func(*Timing) *Slowness) (complaint *Slowness) {
	count := 0
	for _, p := range ps.watched {
		if found := kind(&p.health.judgement); found != nil && ps.isCurrent(p) {
			count, complaint = count+1, found
		}
	}
	if 2*count <= len(ps.watched) {
		return nil
	}
	return complaint
}
