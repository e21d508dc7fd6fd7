package consensus

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/shardline/shardline/internal/core/store"
)

// A snapshot is the last checkpoint, streamed outside Raft on the Bulk lane. The
// sender offers its header, and then sends numbered chunks, a window at a time. The
// receiver acknowledges what it has written, and whatever goes unacknowledged is sent
// again. The log after the checkpoint is kept until the follower has caught up, so one
// snapshot is enough however busy the group is.
const (
	chunkBytes   = 1 << 20
	chunkWindow  = 4
	maxSending   = 4
	maxReceiving = 16
	resendTicks  = 25
	// refuseTicks is the receiver's pause after its disk has failed it.
	refuseTicks = 100
	// abandonTicks is how long either side waits for the other.
	abandonTicks = 1500
	// voterMissingBeats gives a new group's first members time to bootstrap.
	voterMissingBeats = 10
)

// This does not compile unless a message can carry every chunk.
const _ uint = MaxEntryBytes - store.MostChunkBytes

// snapshotSource is a store.Exporter, or the file of a kept snapshot.
type snapshotSource interface {
	Header() []byte
	Next(maxBytes int) (chunk []byte, last bool, err error)
	Close()
}

type snapshotSend struct {
	r        *replica
	to       *follower
	token    uint64
	exporter snapshotSource
	base     entryID // zero unless the snapshot is partial
	accepted bool
	// window holds the chunks from number acked on.
	window []message
	acked  uint64
	// readAt is when the reading of each began.
	readAt []time.Duration
	// silent counts ticks since any answer, stalled since one that acknowledged more.
	silent, stalled           int
	reading, exhausted, ended bool
}

func (l *leadership) heardMissing(id uint64) {
	if f := l.follower(id); f != nil {
		f.applied = 0
		f.missing++
		if l.outlastsMissing(f) {
			f.silent = 0
		}
		l.r.keepTicking()
		l.offerIfMissing(f)
	}
}

func (l *leadership) offerIfMissing(f *follower) {
	if f.missing > voterMissingBeats || f.missing > 0 && f.Learner {
		l.wantSnapshot(f)
	}
}

// checkpointed starts the snapshots that waited for a checkpoint with their replica in it.
func (l *leadership) checkpointed() {
	for _, f := range l.followers {
		if f.snapshotIndex == 0 {
			l.offerIfMissing(f)
		}
	}
}

// checkSnapshotNeed is called when a follower has just answered a heartbeat.
func (l *leadership) checkSnapshotNeed(f *follower) {
	r := l.r
	needed := f.stateless
	if f.match < r.log.base.index {
		r.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
			needed = needed || id == f.ID && p.Next <= r.log.base.index
		})
	}
	if needed {
		l.wantSnapshot(f)
		return
	}
	r.host.endSend(f.snapshot)
	if f.match >= r.saved.Applied {
		f.snapshotIndex = 0
	}
}

func (l *leadership) wantSnapshot(f *follower) {
	r, h := l.r, l.r.host
	if h.unreachable[f.Node] || r.ignores(f.ID) {
		return // The offer would keep others waiting for abandonTicks.
	}
	if _, isKept := r.keptFor(f); r.stateless() && !isKept {
		r.shortLog.found = r.shortLog.found || !f.stateless && f.missing == 0
		return
	}
	// A stateless follower has no log from before its own checkpoint.
	if _, ok := r.saved.byID(f.ID); !ok || f.stateless && r.saved.Applied < f.applied {
		r.checkpointForSnapshot()
	} else if f.snapshot == nil {
		f.snapshot = &snapshotSend{r: r, to: f}
		h.waitingSend = append(h.waitingSend, f.snapshot)
		h.startSends()
	}
}

// snapshotInUse returns the index of the oldest snapshot that a follower is
// receiving or catching up from.
func (r *replica) snapshotInUse() (index uint64, ok bool) {
	if r.leadership == nil {
		return 0, false
	}
	for _, f := range r.leadership.followers {
		if from := max(f.snapshotIndex, f.match); f.snapshotIndex > 0 && !r.host.unreachable[f.Node] && (!ok || from < index) {
			index, ok = from, true
		}
	}
	return index, ok
}

// urgent reports whether s is for a voter of a group that cannot commit, not even once the
// snapshots under way have arrived.
func (s *snapshotSend) urgent() bool {
	r, l := s.r, s.r.leadership
	return !s.ended && l != nil && !s.to.Learner && !r.members.majority(func(m Member) bool {
		f := l.follower(m.ID)
		return f == nil || !r.host.unreachable[f.Node] && (f.snapshot == nil || f.snapshot.exporter != nil)
	})
}

// nextSend returns the index of the waiting snapshot that should start, or -1.
func (h *Host) nextSend() int {
	if i := slices.IndexFunc(h.waitingSend, (*snapshotSend).urgent); i >= 0 {
		return i
	}
	hasRoom := h.hasRoomForCopy()
	return slices.IndexFunc(h.waitingSend, func(s *snapshotSend) bool { return hasRoom || !s.isBesideWork() })
}

func (h *Host) startSends() {
	for len(h.waitingSend) > 0 && len(h.sending) < maxSending && h.err == nil {
		next := h.nextSend()
		if next < 0 {
			return
		}
		s := h.waitingSend[next]
		if s.needsFreshCheckpoint() {
			s.r.checkpointForSnapshot()
			return
		}
		h.waitingSend = slices.Delete(h.waitingSend, next, next+1)
		if s.ended || s.r.leadership == nil {
			continue
		}
		exporter, index, base, err := s.r.snapshot(s.to)
		if errors.Is(err, errNotKept) {
			h.endSend(s)
			continue
		}
		if err != nil {
			h.fail(fmt.Errorf("export group %d: %w", s.r.group, err))
			return
		}
		s.exporter, s.base, s.token = exporter, base, h.env.Random()
		s.to.snapshotIndex = index
		h.sending, h.pacing.dueAt = append(h.sending, s), max(h.pacing.dueAt, h.env.Now())
		s.resend()
	}
}

func (s *snapshotSend) message(kind pb.MessageType) message {
	return message{kind: kind, group: s.r.group, from: s.r.id, to: s.to.ID, term: s.r.state.Term, token: s.token}
}

func (s *snapshotSend) resend() {
	if !s.accepted {
		offer := s.message(msgOffer)
		offer.body, offer.logTerm, offer.index = s.exporter.Header(), s.base.term, s.base.index
		s.r.host.sendBulk(s.to.Node, offer)
	}
	// The oldest chunk is enough to get an answer, and a slow receiver is not flooded.
	if len(s.window) > 0 {
		s.r.host.sendBulk(s.to.Node, s.window[0])
	}
}

func (h *Host) receiveChunkAck(m *message) {
	i := slices.IndexFunc(h.sending, func(s *snapshotSend) bool { return s.token == m.token })
	if i < 0 {
		return
	}
	s := h.sending[i]
	if m.flag {
		if s.base.index > 0 && m.commit == s.base.index {
			s.to.lacksBase, s.to.snapshotIndex = true, 0
		}
		h.endSend(s)
		return
	}
	s.accepted, s.silent = true, 0
	if n := m.index - s.acked; m.index > s.acked && n <= uint64(len(s.window)) {
		s.window, s.acked, s.stalled = slices.Delete(s.window, 0, int(n)), m.index, 0
		s.noteCost(int(n))
	}
	if s.exhausted && len(s.window) == 0 {
		h.stats.SnapshotsSent++
		h.endSend(s)
		return
	}
	s.readChunk()
}

func (s *snapshotSend) readChunk() {
	if s.reading || s.exhausted || len(s.window) >= chunkWindow || s.rests() {
		return
	}
	h := s.r.host
	chunk := s.message(msgChunk)
	chunk.index = s.acked + uint64(len(s.window))
	var err error
	s.reading = true
	s.noteRead()
	h.env.Go(func() { chunk.body, chunk.flag, err = s.exporter.Next(chunkBytes) }, func() {
		s.reading = false
		switch {
		case s.ended:
			h.closeSend(s)
		case err != nil && s.r.stateless():
			h.keptFailed(s, err)
		case err != nil:
			h.fail(fmt.Errorf("export group %d: %w", s.r.group, err))
		default:
			s.window, s.exhausted = append(s.window, chunk), chunk.flag
			h.stats.SnapshotBytes += uint64(len(chunk.body))
			h.sendBulk(s.to.Node, chunk)
			s.readChunk()
		}
	})
}

// endSend stops a stream, if there is one. A follower that still needs a snapshot
// gets another after the next heartbeat.
func (h *Host) endSend(s *snapshotSend) {
	if s == nil || s.ended {
		return
	}
	s.ended, s.to.snapshot = true, nil
	if s.exporter != nil && !s.reading {
		h.closeSend(s)
	}
}

func (h *Host) closeSend(s *snapshotSend) {
	h.sending = slices.DeleteFunc(h.sending, func(other *snapshotSend) bool { return other == s })
	h.env.Go(func() { s.exporter.Close() }, h.startSends)
}

func (h *Host) tickSnapshots() {
	h.tickPacing()
	h.startSends()
	for _, s := range slices.Clone(h.sending) {
		s.silent++
		s.stalled++
		if s.silent >= abandonTicks || h.isCutOff(s.to.Node) {
			h.endSend(s)
		} else if !s.ended && s.stalled%resendTicks == 0 {
			s.resend()
		}
		if s.accepted && !s.ended {
			s.readChunk()
		}
	}
	for _, s := range slices.Clone(h.receiving) {
		s.silent++
		if s.silent >= abandonTicks || h.isCutOff(s.from) {
			h.abortReceive(s.group)
		} else {
			h.makeRoomFor(s)
			h.writeChunk(s)
		}
	}
}
