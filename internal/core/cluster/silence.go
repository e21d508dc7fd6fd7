package cluster

import (
	"math"
	"slices"
	"time"
)

// Missed heartbeats find every kind of fault, but must allow for the longest turn of a loop. A peer that is frozen
// or cut off can be found sooner, because nothing at all comes from it, while one that is only behind still sends
// pulses (server/peer/pulse.go). How long a sound peer may send nothing follows from the round trips: where
// processors or links are crowded, they are slow now and then, and only missed heartbeats count.

const (
	// A peer is down after silentGaps heartbeats of complete silence, and silentTrips times the peak round trip.
	silentGaps, silentTrips = 2, 3
	// peakHalfLife is how fast a slow round trip is forgotten.
	peakHalfLife = 5 * time.Second
	// Round trips count once they have been timed for settlingTime without a break that long.
	settlingTime = time.Second
	// After a peer came back before it would have missed its heartbeats, only those count for falseAlarmMemory.
	falseAlarmMemory = 10 * time.Minute
	// longestReprieve bounds the extra time that an overloaded cluster gives a late heartbeat.
	longestReprieve = 2 * time.Second
)

// silenceWatch is what the round trips to all peers say about how long one may be silent.
type silenceWatch struct {
	wireSilence func(addr string) time.Duration
	// peak is the slowest round trip, faded until timedAt.
	peak, timedAt, timedSince time.Duration
	distrustedUntil           time.Duration
}

// SetWireSilence gives the time for which no byte has come from a peer, whether or not the loop has seen it.
// Without it, whole messages count.
func (c *Cluster) SetWireSilence(silence func(addr string) time.Duration) {
	c.peers.silence.wireSilence = silence
}

// noteTrip takes the round trip of a probe that left at sentAt. Those that waited out an outage say nothing of sound peers.
func (c *Cluster) noteTrip(p *peer, sentAt time.Duration) {
	w, trip := &c.peers.silence, c.env.Now()-sentAt
	if trip > missedHeartbeats*heartbeatGap {
		p.outageAt = c.env.Now()
	}
	if sentAt <= p.outageAt {
		return
	}
	if c.awake-w.timedAt > settlingTime {
		w.timedSince = c.awake
	}
	faded := float64(w.peak) * math.Exp2(-float64(c.awake-w.timedAt)/float64(peakHalfLife))
	w.peak, w.timedAt = max(time.Duration(faded), trip), c.awake
}

// hasFallenSilent reports whether a peer has sent nothing for longer than the round trips explain.
// The nodes of larger clusters often share machines, whose stalls no round trip foretells.
func (c *Cluster) hasFallenSilent(p *peer) bool {
	w := &c.peers.silence
	isTimed := c.awake-w.timedAt <= settlingTime && w.timedAt-w.timedSince >= settlingTime
	if !isTimed || c.awake < w.distrustedUntil || len(c.state.Members) > smallCluster || p.heard == 0 {
		return false
	}
	return c.isSilentFor(p, silentGaps*p.slowest+silentTrips*w.peak)
}

func (c *Cluster) isSilentFor(p *peer, d time.Duration) bool {
	wireSilence := c.peers.silence.wireSilence
	return c.awake-p.heard > d && (wireSilence == nil || wireSilence(p.addr) > d)
}

// hasMissedHeartbeats gives a peer that still sends something more time if the round trips to all others are
// slow too. The whole cluster is then overloaded, and an election would only add to that.
func (c *Cluster) hasMissedHeartbeats(p *peer) bool {
	limit := missedHeartbeats * p.slowest
	overdue := c.awake - max(p.echoed, p.silentFrom) - limit
	if overdue <= 0 || p.down || c.isSilentFor(p, limit) {
		return overdue > 0
	}
	var usual []time.Duration
	for _, other := range c.peers.watched {
		if other != p && !other.closed && !c.isSilentFor(other, limit) {
			usual = append(usual, other.health.path.figure())
		}
	}
	return len(usual) == 0 || overdue > min(silentTrips*slices.Min(usual), longestReprieve)
}

// HearsNobody reports whether all peers have fallen silent without hanging up, so that this node is probably the one cut off.
// An overloaded cluster does not look like that: its nodes miss heartbeats, but still hear each other.
func (c *Cluster) HearsNobody() bool {
	return len(c.peers.watched) > 0 && !slices.ContainsFunc(c.peers.watched, func(p *peer) bool {
		return !p.down || p.closed || p.heard == 0 || c.awake-p.heard <= silentGaps*p.slowest
	})
}

// checkPeer finds a watched peer down.
func (c *Cluster) checkPeer(p *peer) {
	switch {
	case c.hasMissedHeartbeats(p):
		p.outageAt, p.silentFrom = c.env.Now(), 0
	case !p.down && c.hasFallenSilent(p):
		p.silentFrom = p.heard
	default:
		return
	}
	if !p.down {
		c.setDown(p, true)
	}
}

// noteReturn is called when a peer that was down answers again.
func (c *Cluster) noteReturn(p *peer) {
	if p.silentFrom != 0 {
		c.peers.silence.distrustedUntil, p.silentFrom = c.awake+falseAlarmMemory, 0
	}
}
