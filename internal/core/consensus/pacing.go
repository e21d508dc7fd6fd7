package consensus

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/wal"
)

// A lost zone or a few new servers have a large part of all replicas copied, by nodes that may have no time to spare. So a busy
// node sends such copies one chunk at a time, and rests between chunks in proportion to what they cost. That cost is the time until
// the chunk is acknowledged, and one sync of the log, so it grows with the wait for processors, network and disk alike.
// A snapshot for a voter may bring a majority, and is not paced. See journal/zones.md and journal/joins.md.

const (
	// A rest lasts as long as the cost of its chunk, up to longestRest. A rebuild relieves nobody, and rests rebuildRest times as long.
	rebuildRest, longestRest = 3, time.Second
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
	// restUntil is when the next paced chunk is due.
	restUntil time.Duration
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
	h.startSends()
}

// isBesideWork reports whether s makes a new replica while this node is busy.
func (s *snapshotSend) isBesideWork() bool {
	return s.r.host.pacing.isBusy && !s.ended && s.to.Learner
}

// isPaced turns false once the log that must follow the snapshot is in danger of being released, which would make the snapshot useless.
func (s *snapshotSend) isPaced() bool {
	if !s.isBesideWork() {
		return false
	}
	segment, isLogged := s.r.log.segmentAfter(s.to.snapshotIndex)
	return !isLogged || segment >= s.r.host.retention.safeFrom
}

// rests reports whether s must not read its next chunk yet. A rest may end within a tick, since the next one starts from its end.
func (s *snapshotSend) rests() bool {
	h := s.r.host
	return s.isPaced() && (len(s.window) > 0 || h.pacing.restUntil > h.env.Now()+env.TickInterval)
}

// noteCost follows the acknowledgement of a chunk.
func (s *snapshotSend) noteCost() {
	if p, now := &s.r.host.pacing, s.r.host.env.Now(); s.isPaced() {
		cost := now - s.readAt + p.syncTime
		rest := cost
		if s.isRebuild() {
			rest *= rebuildRest
		}
		p.restUntil = max(p.restUntil, s.readAt) + cost + min(rest, longestRest)
	}
}

func (s *snapshotSend) isRebuild() bool {
	return slices.ContainsFunc(s.r.members.Members, func(m Member) bool { return !m.Learner && s.r.host.unreachable[m.Node] })
}
