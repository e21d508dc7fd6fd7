package liveness

import (
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// This file alone judges whether a node that answers is too slow to be useful.
//
// Each node times round trips to its peers, and tells a peer if those to it take several times as long
// as those to the others. So nobody is blamed when all are slow, or for one bad link. A node that most
// of its peers blame is sick, unless its own work explains the delay. It then hands over its leaderships,
// and with them the reads, and asks its clients to move. It keeps its replicas and its connections.
// It returns after a clean period that doubles with each relapse.

const (
	// A peer is slow if its figure is slowFactor times the usual one, and slowMargin more.
	slowFactor, slowMargin = 4, 20 * time.Millisecond
	// A verdict stands for verdictGaps heartbeats, and blame must last sickAfter.
	verdictGaps, sickAfter = 5, 500 * time.Millisecond
	// A verdict also takes the Bulk lane, since the Fast lane to a choked node is seconds behind. One
	// probe in bulkKeepAlive keeps that lane open, as a handshake would be slow then too.
	bulkKeepAlive = 128
	// A peer that is silent for outageTime is gone, and not just slow. A choked one may be silent for seconds.
	outageTime = 5 * time.Second
	// The clean period starts again from its least after longestProbation of health.
	leastProbation, longestProbation = 10 * time.Second, 10 * time.Minute

	// A node is busy, and not sick, while it logs busyLogRate bytes a second, which fills a link, or
	// while its loop is behind although it gets busyCores of processor time.
	busyLogRate, busyCores = 40 << 20, 0.8
	// workSampleGap is the time over which those rates are taken. One sample ends before sickAfter.
	workSampleGap = sickAfter
)

// peerHealth is what a peer and this node make of each other.
type peerHealth struct {
	path    path
	verdict *Slowness
	// judgedAt is on the peer's clock.
	judgedAt int64
	heardAt  time.Duration
}

type health struct {
	processorTime func() time.Duration
	segments      func(addr string) (sent, lost uint32)
	rounds        int
	// loopDelays are how long this node's own loop took to get to an event.
	loopDelays delays
	work       workSample
	// pauses are the longest delay of a tick in each interval between heartbeats.
	pauses                 delays
	tickedAt, longestPause time.Duration
	// excusedUntil is set by work that would explain a delay.
	excusedUntil time.Duration

	// blamedSince is zero while most peers find the node well, and blamedAt is when they last did not.
	blamedSince, blamedAt time.Duration
	probation             time.Duration
	// cause is empty unless the node is sick.
	cause string
}

type workSample struct {
	at, processorTime time.Duration
	logBytes          uint64
}

// SetProcessorClock gives the time for which the process has run. Without it, a loop that is behind counts as starved.
func (ps *Peers) SetProcessorClock(clock func() time.Duration) { ps.health.processorTime = clock }

// SetSegmentCounter gives the counts of the current connection to a peer. Without it, packet loss is not looked for.
func (ps *Peers) SetSegmentCounter(count func(addr string) (sent, lost uint32)) {
	ps.health.segments = count
}

// Sickness says why the node is giving up its leaderships and clients, or is empty if it is not.
func (ps *Peers) Sickness() string { return ps.health.cause }

// Refuges returns, while the node is sick, the addresses that its clients should move to.
func (ps *Peers) Refuges() []string {
	if ps.Sickness() == "" {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(ps.view.Gateways()), func(addr string) bool {
		member := ps.state.MemberAt(addr)
		return member == nil || NodeID(member.ID) == ps.node.Self() || ps.isAbsent(NodeID(member.ID)) || ps.Get(NodeID(member.ID)).Resigning
	})
}

// isAbsent is false of a peer that counts as down although its verdicts still arrive.
func (ps *Peers) isAbsent(id NodeID) bool { return ps.IsDown(id) && !ps.verdictStands(ps.Get(id)) }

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
	if ps.node.Quiet() || ps.state.ClusterVersion < wire.Version2 || len(ps.watched) < 2 {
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
		var sent, lost uint32
		if h.segments != nil {
			sent, lost = h.segments(p.Addr)
		}
		p.health.path.probe(now, sent, lost)
		m := &Timing{SentAt: int64(now), Verdict: ps.verdictOn(p)}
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
		ps.noteTrip(p, time.Duration(m.SentAt))
		return
	}
	// The clock of a peer that has restarted may be behind its last verdict.
	if m.SentAt > p.health.judgedAt || !ps.verdictStands(p) {
		p.health.verdict, p.health.judgedAt, p.health.heardAt = m.Verdict, m.SentAt, ps.node.Awake()
	}
	if !m.Copy {
		ps.node.SendTiming(p.ID, env.Fast, &Timing{SentAt: m.SentAt, Echo: true, Lossy: p.health.path.losesOutward()})
	}
}

func (ps *Peers) verdictStands(p *Peer) bool {
	return p.health.verdict != nil && ps.node.Awake()-p.health.heardAt <= verdictGaps*p.slowest
}

// verdictOn returns nil unless a peer is slow beside the median of the others.
func (ps *Peers) verdictOn(p *Peer) *Slowness {
	figure, margin := p.health.path.figure(), slowMargin*ps.view.TimeoutScale()
	if figure < margin {
		return nil
	}
	var others []time.Duration
	for _, other := range ps.watched {
		if other != p && !other.Down && other.health.path.trips.count >= slowTrips {
			others = append(others, other.health.path.figure())
		}
	}
	slices.Sort(others)
	if len(others) == 0 || figure < slowFactor*others[len(others)/2]+margin {
		return nil
	}
	return &Slowness{RoundTrip: int64(figure), Usual: int64(others[len(others)/2]), Lossy: p.health.path.isLossy()}
}

// blame returns one of the verdicts on this node if most of its peers find it slow, or else nil.
func (ps *Peers) blame() (verdict *Slowness) {
	count := 0
	for _, p := range ps.watched {
		if ps.verdictStands(p) {
			count, verdict = count+1, p.health.verdict
		}
	}
	if 2*count <= len(ps.watched) {
		return nil
	}
	return verdict
}

func (ps *Peers) tickHealth() {
	h := &ps.health
	h.longestPause, h.tickedAt = max(h.longestPause, ps.env.Now()-h.tickedAt-env.TickInterval), ps.env.Now()
	verdict := ps.blame()
	ps.sampleWork(verdict)
	switch {
	case verdict == nil || h.cause == "" && ps.node.Awake() < h.excusedUntil:
		h.blamedSince = 0
	case h.cause != "":
		h.blamedAt = ps.node.Awake()
	case h.blamedSince == 0:
		h.blamedSince = ps.node.Awake()
	case ps.node.Awake()-h.blamedSince >= ps.blameTime():
		ps.fallSick(verdict)
	}
	if h.cause != "" && ps.node.Awake()-h.blamedAt >= h.probation {
		h.cause = ""
		ps.log.Info("this node is no longer slow, and takes leaderships and clients again")
	}
}

// blameTime is how long blame must last. The nodes of a large cluster often share machines, where bursts are usual
// and moving leaders adds to them. There it must outlast the figures' memory of any one burst.
func (ps *Peers) blameTime() time.Duration {
	if ps.view.TimeoutScale() > 1 {
		return 2 * timedTrips * ps.heartbeatGap()
	}
	return sickAfter
}

// sampleWork measures a node's work while it is blamed. Moving the work of a busy node would only make another one slow.
func (ps *Peers) sampleWork(verdict *Slowness) {
	h := &ps.health
	if verdict == nil {
		h.work = workSample{}
		return
	}
	last := h.work
	if last.at != 0 && ps.node.Awake()-last.at < workSampleGap {
		return
	}
	h.work = workSample{at: ps.node.Awake(), logBytes: ps.node.LogBytes()}
	if h.processorTime != nil {
		h.work.processorTime = h.processorTime()
	}
	seconds := (ps.node.Awake() - last.at).Seconds()
	fillsLink := float64(h.work.logBytes-last.logBytes) >= busyLogRate*seconds
	fillsLoop := h.isBehind(verdict) && (h.work.processorTime-last.processorTime).Seconds() >= busyCores*seconds
	if last.at != 0 && (fillsLink || fillsLoop) {
		// The figures remember the delay for as long again.
		h.excusedUntil = ps.node.Awake() + workSampleGap + timedTrips*ps.heartbeatGap()
	}
}

// isBehind reports whether the node's own loop accounts for a good part of a slow round trip.
func (h *health) isBehind(verdict *Slowness) bool {
	return h.loopDelays.figure() >= time.Duration(verdict.RoundTrip)/8
}

func (ps *Peers) fallSick(verdict *Slowness) {
	h := &ps.health
	if ps.node.Awake()-h.blamedAt > longestProbation+h.probation {
		h.probation = 0
	}
	h.probation, h.blamedAt = min(max(2*h.probation, leastProbation), longestProbation), ps.node.Awake()
	suspect := "its network"
	if verdict.Lossy {
		suspect = "packet loss on its network"
	} else if h.isBehind(verdict) || h.pauses.figure() >= time.Duration(verdict.RoundTrip)/2 {
		suspect = "its processors"
	}
	h.cause = fmt.Sprintf("round trips to it took %v against %v to other nodes, which points to %s",
		time.Duration(verdict.RoundTrip).Round(time.Millisecond), time.Duration(verdict.Usual).Round(100*time.Microsecond), suspect)
	ps.log.Warn("this node is slow, and gives up its leaderships and clients", "cause", h.cause)
}
