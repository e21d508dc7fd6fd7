package liveness

import (
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/topology"
)

// Missed heartbeats find every kind of fault, but a loop that is only behind with its work misses them too. What
// arrives beneath the loop tells the two apart. Nothing at all comes from a peer that is frozen or cut off, so it can
// be found before it has missed its heartbeats. One that is behind says so with pulses (server/peer/pulse.go), and
// stays up for as long as its loop still comes round. How long a sound peer may send nothing follows from the
// round trips: where processors or links are crowded, they are slow now and then, and only missed heartbeats count.

const (
	// A peer is down after silentGaps heartbeats of complete silence, and silentTrips times the peak round trip.
	silentGaps, silentTrips = 2, 3
	// peakHalfLife is how fast a slow round trip is forgotten.
	peakHalfLife = 5 * time.Second
	// Round trips count once they have been timed for settlingTime without a break that long.
	settlingTime = time.Second
	// After a peer came back before it would have missed its heartbeats, only those count for falseAlarmMemory.
	falseAlarmMemory = 10 * time.Minute
	// longestReprieve is how overdue a busy peer's heartbeat may be. After that its loop counts as stuck.
	longestReprieve = 2 * time.Second
)

// silenceWatch is what the round trips to all peers say about how long one may be silent.
type silenceWatch struct {
	// peak is the slowest round trip, faded until timedAt.
	peak, timedAt, timedSince time.Duration
	distrustedUntil           time.Duration
}

// noteTrip takes the round trip of a probe that left at sentAt. Those that waited out an outage say nothing of sound peers.
func (ps *Peers) noteTrip(p *Peer, sentAt time.Duration) {
	w, trip := &ps.silence, ps.env.Now()-sentAt
	if trip > missedHeartbeats*heartbeatGap {
		p.outageAt = ps.env.Now()
	}
	if sentAt <= p.outageAt {
		return
	}
	if ps.node.Awake()-w.timedAt > settlingTime {
		w.timedSince = ps.node.Awake()
	}
	faded := float64(w.peak) * math.Exp2(-float64(ps.node.Awake()-w.timedAt)/float64(peakHalfLife))
	w.peak, w.timedAt = max(time.Duration(faded), trip), ps.node.Awake()
}

// hasFallenSilent reports whether a peer has sent nothing for longer than the round trips explain.
// The nodes of larger clusters often share machines, whose stalls no round trip foretells.
func (ps *Peers) hasFallenSilent(p *Peer) bool {
	w := &ps.silence
	isTimed := ps.node.Awake()-w.timedAt <= settlingTime && w.timedAt-w.timedSince >= settlingTime
	if !isTimed || ps.node.Awake() < w.distrustedUntil || len(ps.state.Members) > topology.SmallCluster || p.Heard == 0 {
		return false
	}
	// A node that shared no group with this one had no reason to send anything.
	limit := silentGaps*p.slowest + silentTrips*w.peak
	return ps.node.Awake()-p.watchedAt > limit && ps.isSilentFor(p, limit)
}

func (ps *Peers) isSilentFor(p *Peer, d time.Duration) bool {
	return ps.node.Awake()-p.Heard > d && ps.transport.Silence(p.Addr) > d
}

// hasMissedHeartbeats gives a peer that still sends something more time if either loop is behind, or if the round
// trips to all others are slow too. An election would only add to the load.
func (ps *Peers) hasMissedHeartbeats(p *Peer) bool {
	limit := missedHeartbeats * p.slowest
	overdue := ps.node.Awake() - max(p.echoed, p.silentFrom) - limit
	if overdue <= 0 || p.Down || ps.isSilentFor(p, limit) {
		return overdue > 0
	}
	if !p.missesUs && ps.transport.IsBusy(p.Addr) {
		return overdue > longestReprieve
	}
	var usual []time.Duration
	for _, other := range ps.watched {
		if other != p && !other.Closed && !ps.isSilentFor(other, limit) {
			usual = append(usual, other.health.path.figure())
		}
	}
	return len(usual) == 0 || overdue > min(silentTrips*slices.Min(usual), longestReprieve)
}

// HearsNobody reports whether all peers have fallen silent without hanging up, so that this node is probably the one cut off.
// An overloaded cluster does not look like that: its nodes miss heartbeats, but still hear each other.
func (ps *Peers) HearsNobody() bool {
	return len(ps.watched) > 0 && !slices.ContainsFunc(ps.watched, func(p *Peer) bool {
		return !p.Down || p.Closed || p.Heard == 0 || ps.node.Awake()-p.Heard <= silentGaps*p.slowest
	})
}

// checkPeer finds a watched peer down.
func (ps *Peers) checkPeer(p *Peer) {
	isCongested := ps.transport.IsCongested(p.Addr, env.Fast)
	if ps.transport.IsCongested(p.Addr, env.Bulk) {
		isCongested = true // The lanes share the link's queue.
		ps.node.BulkCongested(p.ID)
	}
	isNeeded := isCongested && ps.node.Awake()-p.echoed > missedHeartbeats*p.slowest && ps.node.Congested(p.ID)
	if isNeeded {
		p.excusedUntil = ps.node.Awake() + congestionExcuse
	}
	switch {
	case ps.hasMissedHeartbeats(p):
		p.outageAt, p.silentFrom = ps.env.Now(), 0
		if isNeeded {
			return
		}
	case !p.Down && !isCongested && ps.hasFallenSilent(p):
		p.silentFrom = p.Heard
	default:
		return
	}
	if !p.Down {
		ps.setDown(p, true)
	}
	if !isCongested && ps.node.Awake()-p.echoed > missedHeartbeats*p.slowest+longestReprieve {
		ps.transport.Doubt(p.Addr)
	}
}

// noteReturn is called when a peer that was down answers again.
func (ps *Peers) noteReturn(p *Peer) {
	if p.silentFrom != 0 {
		ps.silence.distrustedUntil, p.silentFrom = ps.node.Awake()+falseAlarmMemory, 0
	}
}
