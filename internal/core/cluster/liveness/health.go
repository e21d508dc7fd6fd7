package liveness

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/env"
)

// This file alone judges whether a node that answers is too slow to be useful.
//
// A node that most of its peers blame (verdicts.go) is sick, unless its own work explains the delay. It then hands
// over its leaderships, and with them the reads, and asks its clients to move. It keeps its replicas and its
// connections. It returns after a clean period that doubles with each relapse.

const (
	// Blame must last sickAfter, unless it is for a constant delay.
	sickAfter = 500 * time.Millisecond
	// Clients are sent away for blameLasts after the last blame.
	blameLasts = 2 * time.Second
	// The clean period starts again from its least after longestProbation of health.
	leastProbation, longestProbation = 10 * time.Second, 10 * time.Minute

	// A node is busy, and not sick, while it logs busyLogRate bytes a second, which fills a link, or
	// while its loop is behind although it gets busyCores of processor time, or its share of that on a machine with several nodes.
	// So is one that uses busyCores of each of its processors, since its sockets then wait for them too.
	busyLogRate, busyCores = 40 << 20, 0.8
	// workSampleGap is the time over which those rates are taken. One whole sample fits into sickAfter.
	workSampleGap = sickAfter / 2
)

type health struct {
	processorTime func() time.Duration
	processors    int
	rounds        int
	// loopDelays are how long this node's own loop took to get to an event.
	loopDelays delays
	work       workSample
	// pauses are the longest delay of a tick in each interval between heartbeats.
	pauses                 delays
	tickedAt, longestPause time.Duration
	// excusedUntil is set by work that would explain a delay.
	excusedUntil time.Duration
	// heirUntil is kept ahead while the node stays behind with work that a peer has given up. The work is then the cause.
	heirUntil time.Duration

	// blamedSince is zero while most peers find the node well, and blamedAt is when they last did not.
	blamedSince, blamedAt time.Duration
	probation             time.Duration
	// cause is empty unless the node is sick.
	cause string
}

type workSample struct {
	at, processorTime time.Duration
	logBytes          uint64
	// These are rates since the sample before.
	cores, logRate float64
}

// SetProcessors gives how many the process may use, and the time for which it has run. Without that, a loop that is behind counts as starved.
func (ps *Peers) SetProcessors(count int, clock func() time.Duration) {
	ps.health.processors, ps.health.processorTime = count, clock
}

// Sickness says why the node is giving up its leaderships and clients, or is empty if it is not.
func (ps *Peers) Sickness() string { return ps.health.cause }

// Refuges returns the addresses that a sick node's clients should move to. There are none once its peers have
// stopped blaming it, since it then copes with those that are left, or the others have no room for more.
func (ps *Peers) Refuges() []string {
	if ps.Sickness() == "" || ps.node.Awake()-ps.health.blamedAt > blameLasts {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(ps.view.Gateways()), func(addr string) bool {
		member := ps.state.MemberAt(addr)
		return member == nil || NodeID(member.ID) == ps.node.Self() || ps.isAbsent(NodeID(member.ID)) || ps.Get(NodeID(member.ID)).Resigning
	})
}

// isAbsent is false of a peer that counts as down although its verdicts still arrive.
func (ps *Peers) isAbsent(id NodeID) bool { return ps.IsDown(id) && !ps.verdictStands(ps.Get(id)) }

func (ps *Peers) tickHealth() {
	h, awake := &ps.health, ps.node.Awake()
	h.longestPause, h.tickedAt = max(h.longestPause, ps.env.Now()-h.tickedAt-env.TickInterval), ps.env.Now()
	verdict, blameTime := ps.blame(func(m *Timing) *Slowness { return m.Verdict }), ps.blameTime()
	// A small delay may come from the work that a node has just inherited, and would follow that from node to node.
	if delay := ps.blame(func(m *Timing) *Slowness { return m.Delay }); delay != nil && h.keepsUp(delay) && !ps.hasResigningPeer() {
		verdict, blameTime = cmp.Or(verdict, delay), 0
	}
	ps.excuseIfBusy(verdict)
	switch {
	case verdict == nil || h.cause == "" && awake < h.excusedUntil:
		h.blamedSince = 0
	case h.cause != "":
		h.blamedAt = awake
	case h.blamedSince == 0:
		h.blamedSince = awake
	case awake-h.blamedSince >= blameTime:
		ps.fallSick(verdict)
	}
	if h.cause != "" && awake-h.blamedAt >= h.probation {
		h.cause = ""
		ps.log.Info("this node is no longer slow, and takes leaderships and clients again")
	}
}

func (ps *Peers) hasResigningPeer() bool {
	return slices.ContainsFunc(ps.watched, func(p *Peer) bool { return p.Resigning && !p.Down })
}

// blameTime is how long blame must last. The nodes of a large cluster often share machines, where bursts are usual
// and moving leaders adds to them. There it must outlast the figures' memory of any one burst.
func (ps *Peers) blameTime() time.Duration {
	if ps.view.TimeoutScale() > 1 {
		return 2 * timedTrips * ps.heartbeatGap()
	}
	return sickAfter
}

// excuseIfBusy looks for work that explains a verdict. Moving the work of a busy node would only make another one slow.
func (ps *Peers) excuseIfBusy(verdict *Slowness) {
	h, awake := &ps.health, ps.node.Awake()
	ps.sampleWork()
	if verdict == nil {
		return
	}
	isBehind := h.isBehind(verdict)
	if isBehind && (ps.hasResigningPeer() || awake < h.heirUntil) {
		h.heirUntil = awake + leastProbation
	}
	cores := h.work.cores * float64(ps.nodesOnThisMachine())
	fillsLoop := isBehind && (awake < h.heirUntil || cores >= busyCores)
	if fillsLoop || cores > busyCores*float64(h.processors) || h.work.logRate >= busyLogRate {
		// The figures remember the delay for as long again.
		h.excusedUntil = awake + workSampleGap + timedTrips*ps.heartbeatGap()
	}
}

func (ps *Peers) nodesOnThisMachine() int {
	if self := ps.state.Member(uint64(ps.node.Self())); self != nil {
		return ps.view.MembersBeside(self.Addr)
	}
	return 1
}

func (ps *Peers) sampleWork() {
	h, now := &ps.health, ps.env.Now()
	last := h.work
	if now-last.at < workSampleGap {
		return
	}
	h.work = workSample{at: now, logBytes: ps.node.LogBytes()}
	if h.processorTime != nil {
		h.work.processorTime = h.processorTime()
	}
	seconds := (now - last.at).Seconds()
	h.work.logRate, h.work.cores = float64(h.work.logBytes-last.logBytes)/seconds, (h.work.processorTime-last.processorTime).Seconds()/seconds
}

// isBehind reports whether the node's own loop accounts for a good part of a slow round trip. While its turns
// are long it has few timings of them, so one that is about as long as the trip counts too.
func (h *health) isBehind(verdict *Slowness) bool {
	trip := time.Duration(verdict.RoundTrip)
	return h.loopDelays.figure() >= trip/8 || max(h.pauses.figure(), slices.Max(h.loopDelays.recent[:])) >= trip/2
}

// keepsUp reports whether the node's own loop had no part in a constant delay.
func (h *health) keepsUp(delay *Slowness) bool {
	return max(h.loopDelays.figure(), h.loopDelays.latest()[constantTrips/2]) < time.Duration(delay.RoundTrip)/8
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
	} else if h.isBehind(verdict) {
		suspect = "its processors"
	}
	h.cause = fmt.Sprintf("round trips to it took %v against %v to other nodes, which points to %s",
		time.Duration(verdict.RoundTrip).Round(time.Millisecond), time.Duration(verdict.Usual).Round(100*time.Microsecond), suspect)
	ps.log.Warn("this node is slow, and gives up its leaderships and clients", "cause", h.cause)
}
