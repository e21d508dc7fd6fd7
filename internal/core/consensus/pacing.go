package consensus

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/wal"
)

// A lost zone or a few new servers have a large part of all replicas copied, by nodes that may have no time to spare. So a busy
// node spaces the chunks of such copies by a multiple of what they cost. That cost is the time until a chunk
// is acknowledged, and one sync of the log, so it grows with the wait for processors, network and disk alike.
// A snapshot for a voter may bring a majority, and is not paced. See journal/cluster/zones.md and journal/cluster/joins.md.

const (
	// Chunks are moveGap times their cost apart. Beyond mostCost, a chunk has only travelled far or stood in the queue of an
	// overloaded node, which needs the move most. So a node moves at least 32 MiB a second.
	moveGap, mostCost = 2, time.Second / 64
	// mostLag is how much unused time the copies may make up for.
	mostLag = 250 * time.Millisecond
	// A checkpoint is fresh for freshTicks.
	freshTicks = 25
	// A node is busy while it syncs busyLogRate bytes a second, as sampled every paceTicks.
	busyLogRate, paceTicks = 2 << 20, 25
	// While it copies, it stays so for busyMemory, or copies that slowed the work would end their own pacing.
	busyMemory = 5 * time.Second
)

type pacing struct {
	sample    wal.Stats
	sampledAt time.Duration
	isBusy    bool
	busyUntil time.Duration
	// syncTime is the mean time from one sync to the next.
	syncTime time.Duration
	// cost is that of the last chunk, and dueAt is when the next paced one is due.
	cost, dueAt time.Duration
}

func (h *Host) tickPacing() {
	p, now := &h.pacing, h.env.Now()
	if h.ticks%paceTicks != 0 || now == p.sampledAt {
		return
	}
	stats, elapsed := h.log.Stats(), now-p.sampledAt
	if float64(stats.SyncedBytes-p.sample.SyncedBytes) >= busyLogRate*elapsed.Seconds() {
		p.busyUntil, p.syncTime = now+busyMemory, elapsed/time.Duration(max(stats.Syncs-p.sample.Syncs, 1))
	} else if len(h.sending) == 0 {
		p.busyUntil = 0
	}
	p.isBusy = now < p.busyUntil
	p.sample, p.sampledAt = stats, now
}

// isBesideWork reports whether s makes a new replica while this node is busy.
func (s *snapshotSend) isBesideWork() bool {
	return s.r.host.pacing.isBusy && !s.ended && s.to.Learner
}

// needsFreshCheckpoint reports whether s should wait for one. The log since the last would follow it unpaced,
// and a few seconds of a busy shard's log cost both nodes more than its snapshot does.
func (s *snapshotSend) needsFreshCheckpoint() bool {
	r, h := s.r, s.r.host
	isStale := r.applied.index > r.saved.Applied && h.ticks-r.savedTick > freshTicks
	return s.isBesideWork() && isStale && h.mayCheckpointForSnapshots()
}

// isPaced turns false once the log that must follow the snapshot is in danger of being released, which would make the snapshot useless.
func (s *snapshotSend) isPaced() bool {
	if !s.isBesideWork() {
		return false
	}
	segment, isLogged := s.r.log.segmentAfter(s.to.snapshotIndex)
	return !isLogged || segment >= s.r.host.retention.safeFrom
}

// rests reports whether s must not read its next chunk yet. One may go up to a tick early, since the next is counted from when it was due.
func (s *snapshotSend) rests() bool {
	h := s.r.host
	return s.isPaced() && h.pacing.dueAt > h.env.Now()+env.TickInterval
}

// noteRead is called as s begins to read a chunk.
func (s *snapshotSend) noteRead() {
	p, now := &s.r.host.pacing, s.r.host.env.Now()
	if s.readAt = append(s.readAt, now); !s.isPaced() {
		return
	}
	gap := cmp.Or(p.cost, mostCost) * moveGap
	if s.isRebuild() {
		gap *= 2 // It relieves nobody.
	}
	p.dueAt = max(p.dueAt, now-mostLag) + gap
}

// noteCost follows the acknowledgement of so many chunks.
func (s *snapshotSend) noteCost(chunks int) {
	p := &s.r.host.pacing
	p.cost = min(s.r.host.env.Now()-s.readAt[chunks-1]+p.syncTime, mostCost)
	s.readAt = s.readAt[chunks:]
}

// hasRoomForCopy reports whether the copies under way leave some of the pace unused, as they do if round trips are long.
// Otherwise they go one after another, so that the first brings relief soon.
func (h *Host) hasRoomForCopy() bool {
	return h.env.Now()-h.pacing.dueAt > mostLag/2 || !slices.ContainsFunc(h.sending, (*snapshotSend).isBesideWork)
}

func (s *snapshotSend) isRebuild() bool {
	return slices.ContainsFunc(s.r.members.Members, func(m Member) bool { return !m.Learner && s.r.host.unreachable[m.Node] })
}
