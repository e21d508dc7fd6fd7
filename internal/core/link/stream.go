package link

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/wire"
)

const (
	// A stream with unanswered calls pings after firstPing, and less often while it
	// stays quiet, down to lastPing.
	firstPing = 100 * time.Millisecond
	lastPing  = time.Second
	// suspectAfter is the silence after which the leader is looked for again.
	suspectAfter = 100 * time.Millisecond
	// stuckAfter is the silence after which a stream's calls no longer count as
	// backlog, so that one dead shard cannot hold back the rest.
	stuckAfter = time.Second
)

type callers struct {
	streams []*stream // by shard
	busy    []*stream // those that had calls at the last tick or since
	dirty   []*stream
	// open holds the unanswered calls, and vacant its free places.
	open   []*Call
	vacant []uint32
	serial uint64
	answer command.Answer
	// windows are those of the leading nodes and of late streams, and nodeWindows the first kind again.
	windows     []*window
	nodeWindows map[topology.NodeID]*window
	heldCalls   int
	usualDelay  usualDelay
	// backlog leaves out stuck streams, whose bytes are in stuckBytes.
	backlog                  atomic.Int64
	stuckBytes, stuckStreams int
	// stalledBytes is the part of stuckBytes that is in stalled calls.
	stalledBytes int
	// stalls counts the calls that wait for each.
	stalls map[Stall]int
}

type stream struct {
	shard  uint32
	leader route
	calls  []*Call // in no order
	// bytes and updateBytes are those of the calls that have not stalled.
	bytes, updateBytes int
	// window is nil until the leader has answered, and flight is what the stream has in it.
	window *window
	flight flight
	out    buffer

	// shared is what an answer with SameTuples stands for.
	shared []byte

	// epoch is 0 until the stream has a leader to greet, and session until it answers.
	epoch, session uint64
	sent, heard    uint64

	pingAt, pingEvery time.Duration
	// silentSince is when the first unanswered ping was due, if waiting is set.
	silentSince time.Duration
	waiting     bool
	ping        bool
	// routedAt is when the route last changed or carried something.
	routedAt, echoAt time.Duration
	trials           routeTrials

	attester *attester

	isBusy, isDirty, isStuck bool
}

func (l *Links) timeoutScale() time.Duration { return l.router.View().TimeoutScale() }

func (l *Links) firstPing() time.Duration { return firstPing * l.timeoutScale() }

// Silence is how long a shard has left this node without a reply.
func (l *Links) Silence(shard uint32) time.Duration {
	if s := l.stream(shard); s.waiting {
		return l.env.Now() - s.silentSince
	}
	return 0
}

// HasCalls reports whether this node has lately waited for a shard, so that its Silence means something.
func (l *Links) HasCalls(shard uint32) bool { return l.stream(shard).isBusy }

// LongestSilence is the highest Silence of any shard.
func (l *Links) LongestSilence() (longest time.Duration) {
	for _, s := range l.busy {
		longest = max(longest, l.Silence(s.shard))
	}
	return longest
}

// Now is the time of the loop that the links run on.
func (l *Links) Now() time.Duration { return l.env.Now() }

// Leads reports whether this node is thought to lead a shard.
func (l *Links) Leads(shard uint32) bool {
	leader, ok := l.router.Leader(shard)
	return ok && leader == l.router.Self()
}

// LeaderChanged moves a shard's stream to its new leader.
func (l *Links) LeaderChanged(shard uint32) {
	if leader, _ := l.router.Leader(shard); leader != l.router.Self() {
		delete(l.early, shard)
	}
	if int(shard) >= len(l.streams) || l.streams[shard] == nil {
		return
	}
	s := l.streams[shard]
	if leader, ok := l.router.Leader(shard); ok && (leader != s.leader.node || s.session == 0) {
		l.restart(s)
	}
}

func (l *Links) stream(shard uint32) *stream {
	if missing := int(shard) + 1 - len(l.streams); missing > 0 {
		l.streams = append(l.streams, make([]*stream, missing)...)
	}
	if l.streams[shard] == nil {
		l.streams[shard] = &stream{shard: shard}
	}
	return l.streams[shard]
}

// restart abandons the stream's epoch.
func (l *Links) restart(s *stream) {
	s.epoch, s.session, s.out = 0, 0, s.out[:0]
	for _, call := range slices.Clone(s.calls) {
		call.round = 0
		l.leaveWindow(call)
		if call.withdrawn || call == s.flight.fence {
			l.forget(call)
		}
		call.repeated, call.written, call.isHeard = call.repeated || call.written, false, false
	}
	l.setWindow(s, nil)
	s.flight = flight{}
	if len(s.calls) > 0 {
		l.greet(s)
	}
}

// greet opens an epoch with an empty batch. The calls follow once it is answered,
// so that a wrong guess at the leader costs little however many wait.
func (l *Links) greet(s *stream) {
	l.expectReply(s)
	leader, ok := l.router.Leader(s.shard)
	if !ok {
		l.router.Refresh(s.shard)
		return
	}
	if leader != s.leader.node {
		s.leader, s.routedAt, s.trials = route{party: party{node: leader}}, l.env.Now(), routeTrials{}
	}
	s.epoch, s.sent, s.heard = l.env.Random()|1, 0, 0
	s.ping, s.pingEvery = true, l.firstPing()
	l.markDirty(s)
}

func (l *Links) expectReply(s *stream) {
	if !s.waiting {
		s.waiting, s.silentSince = true, l.env.Now()
	}
}

func (l *Links) write(s *stream, call *Call) {
	if !call.withdrawn || !call.written {
		s.out = command.Append(msgp.AppendUint64(s.out.open(), call.id), call.command, l.clusterVersion())
	}
	if call.withdrawn {
		s.out = msgp.AppendNil(msgp.AppendUint64(s.out.open(), call.id))
	}
	call.written = true
	if first := l.firstPing(); s.pingEvery != first || len(s.calls) == 1 {
		s.pingEvery, s.pingAt = first, l.env.Now()+first
	}
	if len(s.out) >= batchBytes {
		l.sendCalls(s)
	} else {
		l.markDirty(s)
	}
}

// clusterVersion is the one in which calls are encoded.
func (l *Links) clusterVersion() uint32 {
	if view := l.router.View(); view != nil {
		return view.ClusterVersion
	}
	return wire.OldestVersion
}

func (l *Links) markDirty(s *stream) {
	if !s.isDirty {
		s.isDirty = true
		l.dirty = append(l.dirty, s)
	}
}

func (l *Links) flushCalls() {
	l.openWindows()
	for _, s := range l.dirty {
		s.isDirty = false
		if s.epoch != 0 && (s.ping || len(s.out) > 0) {
			l.sendCalls(s)
		}
	}
	l.dirty = l.dirty[:0]
}

func (l *Links) sendCalls(s *stream) {
	s.sent++
	h := header{Shard: s.shard, Epoch: s.epoch, Seq: s.sent}
	if s.ping {
		h.Flags, s.ping, s.pingAt = isPing, false, l.env.Now()+s.pingEvery
	}
	s.out = l.send(s.leader, h, s.out)
}

// Tick pings the streams that have calls, and looks for the leaders of silent ones.
func (l *Links) Tick() {
	l.usualDelay.fade()
	for _, w := range l.windows {
		w.tick(l.env.Now())
	}
	l.busy = slices.DeleteFunc(l.busy, func(s *stream) bool {
		s.isBusy = len(s.calls) > 0
		if !s.isBusy {
			s.waiting = false
			l.setStuck(s, false)
		}
		return !s.isBusy
	})
	for _, s := range l.busy {
		silence := l.Silence(s.shard)
		l.setStuck(s, silence >= stuckAfter)
		if silence >= suspectAfter*l.timeoutScale() {
			l.router.Refresh(s.shard)
		}
		l.tickAttester(s)
		l.setAsideIfLate(s)
		if s.epoch != 0 {
			l.tickRoute(s)
		}
		switch {
		case s.epoch == 0:
			l.greet(s)
		case l.env.Now() >= s.pingAt:
			if !s.waiting {
				s.pingEvery = min(2*s.pingEvery, lastPing*l.timeoutScale())
			} else {
				s.pingEvery = l.firstPing()
			}
			s.ping = true
			l.expectReply(s)
			l.markDirty(s)
		}
	}
}

func (l *Links) receiveAnswers(from topology.NodeID, h *header, items []byte) {
	s := l.stream(h.Shard)
	if h.Epoch != s.epoch || from != s.leader.node {
		return
	}
	s.routedAt = l.env.Now()
	switch {
	case h.Flags&isReset != 0 && s.session == 0:
		s.epoch = 0 // greeted again at the next tick
		l.router.Refresh(s.shard)
		return
	case h.Flags&isReset == 0 && h.Session == s.session && h.Seq <= s.heard:
		return
	case h.Flags&isReset != 0 || h.Seq != s.heard+1 || s.session != 0 && h.Session != s.session:
		l.restart(s)
		return
	}
	s.heard, s.waiting = h.Seq, false
	if s.session == 0 {
		s.session = h.Session
		l.setWindow(s, l.windowOf(s.leader.node))
		for _, call := range s.oldestFirst() {
			l.offer(s, call)
		}
	} else if s.bytes < slowestRate {
		s.trials = routeTrials{}
	}
	for len(items) > 0 {
		id, rest, err := msgp.ReadUint64Bytes(items)
		l.answer = (command.Answer{})
		if err == nil {
			items, err = l.answer.UnmarshalMsg(rest)
		}
		if err != nil {
			l.restart(s)
			return
		}
		if l.answer.SameTuples {
			l.answer.Outcome.Tuples = s.shared
		} else if isSharable(&l.answer.Outcome) {
			s.shared = l.answer.Outcome.Tuples
		}
		call, isNotice := l.find(id), l.answer.Outcome.Status == command.Dry
		switch {
		case call == nil:
		case l.answer.Stalled:
			l.noteStall(call, &l.answer.Outcome)
		case l.answer.Expects:
			if l.OnOverdue != nil {
				l.OnOverdue(Stall{From: l.answer.Outcome.Shard, To: s.shard})
			}
		case isNotice && call.check != nil:
			l.hearVersions(call, l.answer.Versions)
		default:
			if isNotice && !call.isHeard && !call.repeated {
				l.usualDelay.observe(l.env.Now() - call.madeAt)
			}
			if call.isHeard = true; !isNotice {
				l.forget(call)
				s.trials = routeTrials{}
			}
			if call.handler != nil {
				call.handler(&l.answer)
			}
		}
	}
}
