package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/core/store"
)

type snapshotReceive struct {
	from     NodeID
	group    uint32
	offer    *message
	header   header
	importer *store.Importer
	// window holds the chunks that have come, from number next on.
	window           [chunkWindow]*message
	next             uint64
	silent           int
	writing, aborted bool
	// crowded says that the replica's old state takes room that this one needs; see room.go.
	crowded     bool
	pausedUntil int
}

func (h *Host) receiveOf(group uint32) *snapshotReceive {
	if i := slices.IndexFunc(h.receiving, func(s *snapshotReceive) bool { return s.group == group }); i >= 0 {
		return h.receiving[i]
	}
	return nil
}

// refuse ends the sender's stream.
func (h *Host) refuse(to NodeID, m *message) {
	refusal := m.reply(msgChunkAck)
	refusal.flag = true
	h.send(to, refusal)
}

func (h *Host) cannotStore(group uint32, err error) {
	h.config.Log.Error("cannot store a snapshot; trying again soon", "group", group, "error", err)
	h.refuseUntil = h.ticks + refuseTicks
	h.noteUnstored(group, err)
}

func (h *Host) acknowledge(s *snapshotReceive) {
	ack := s.offer.reply(msgChunkAck)
	ack.index = s.next
	h.send(s.from, ack)
}

func (h *Host) receiveOffer(from NodeID, m *message) {
	h.renewUnstored(m.group)
	if s := h.receiveOf(m.group); s != nil && s.offer.token == m.token && !s.aborted {
		h.acknowledge(s)
		return
	} else if s != nil && s.offer.term <= m.term {
		h.abortReceive(m.group)
	}
	offered, err := parseHeader(m.body)
	self, _ := offered.On(h.config.Self)
	if err != nil || self.ID != m.to || h.receiveOf(m.group) != nil || len(h.receiving) >= maxReceiving ||
		h.ticks < h.refuseUntil || !h.needsSnapshot(m, offered) {
		h.refuse(from, m)
		return
	}
	if m.index > 0 && !h.hasSavedBase(from, m) {
		return
	}
	importer, err := h.importOffered(m)
	if err != nil {
		h.cannotStore(m.group, err)
		h.refuse(from, m)
		return
	}
	s := &snapshotReceive{from: from, group: m.group, offer: m, header: offered, importer: importer}
	h.receiving = append(h.receiving, s)
	h.acknowledge(s)
}

// needsSnapshot reports whether the offered state may replace the replica's, log
// and all. That is safe whoever sent it, because it is committed, unless the log has
// its last entry: later entries may then have been acknowledged and be committed too.
// A stateless replica takes the state even then, and keeps its log.
func (h *Host) needsSnapshot(offer *message, offered header) bool {
	r := h.awake(offer.group)
	if h.storeBusy[offer.group] || r == nil {
		return !h.storeBusy[offer.group] && (!h.wasRemoved(offer.group, offer.to) || h.removedBeforeLoss(offer.group, offered.Term))
	}
	r.advance()
	if r.id != offer.to || r.raft == nil || r.removed {
		return false
	}
	if r.stateless() {
		return offered.Applied >= r.saved.Applied
	}
	if offered.Applied > r.state.Commit && r.log.term(offered.Applied) != offered.Term {
		return true
	}
	r.commitOffered(offer, entryID{offered.Term, offered.Applied})
	return false
}

// commitOffered commits the log up to an entry that an offer has shown to be committed.
func (r *replica) commitOffered(offer *message, at entryID) {
	r.step((&message{
		kind: pb.MsgApp, from: offer.from, to: r.id, term: offer.term,
		index: at.index, logTerm: at.term, commit: at.index,
	}).toRaft())
}

func (h *Host) receiveChunk(from NodeID, m *message) {
	s := h.receiveOf(m.group)
	if s == nil || s.offer.token != m.token || s.aborted {
		h.refuse(from, m)
		return
	}
	s.silent = 0
	if slot := m.index - s.next; m.index >= s.next && slot < chunkWindow && s.window[slot] == nil {
		s.window[slot] = m
		h.writeChunk(s)
		return
	}
	h.acknowledge(s)
}

func (h *Host) writeChunk(s *snapshotReceive) {
	chunk := s.window[0]
	if s.writing || chunk == nil || h.awaitsRoom(s) {
		return
	}
	var (
		crowded bool
		err     error
	)
	s.writing = true
	h.env.Go(func() {
		if err = s.importer.Write(chunk.body); err == nil {
			crowded, err = s.importer.CheckRoom()
		}
	}, func() {
		// A partial snapshot needs the old state, which may be the only copy of some tuples.
		s.writing, s.crowded = false, crowded && !s.aborted && s.offer.index == 0
		h.engine.NoteRoomFoundBy(s.importer)
		h.makeRoomFor(s)
		if err != nil {
			h.cannotStore(s.group, err)
		}
		if err != nil || s.aborted {
			h.abortReceive(s.group)
			return
		}
		copy(s.window[:], s.window[1:])
		s.window[chunkWindow-1], s.silent = nil, 0
		s.next++
		h.acknowledge(s)
		if chunk.flag {
			h.install(s)
		} else {
			h.writeChunk(s)
		}
	})
}

func (h *Host) abortReceive(group uint32) {
	s := h.receiveOf(group)
	if s == nil {
		return
	}
	s.aborted = true
	if !s.writing {
		h.forgetReceive(s)
		h.env.Go(func() { s.importer.Abort() }, func() {})
	}
}

func (h *Host) forgetReceive(s *snapshotReceive) {
	h.receiving = slices.DeleteFunc(h.receiving, func(other *snapshotReceive) bool { return other == s })
}

// install stops the replica, if there is one, and makes a new one from the snapshot.
func (h *Host) install(s *snapshotReceive) {
	group := s.group
	if !h.needsSnapshot(s.offer, s.header) {
		h.abortReceive(group)
		return
	}
	h.forgetReceive(s)
	h.storeBusy[group] = true
	old := h.replicas[group]
	if old != nil {
		old.installing = true
		old.stopRaft()
		old.followIfDeposed()
	}
	h.engine.Install(s.importer, func(shard *store.Shard, err error) {
		delete(h.storeBusy, group)
		if err == nil {
			h.installed(s, shard, old)
			return
		}
		h.cannotStore(group, err)
		if old != nil {
			old.installing = false
			h.checkpoints.noteApplied(h.ticks)
			old.begin()
		}
	})
}

func (h *Host) installed(s *snapshotReceive, shard *store.Shard, old *replica) {
	state := h.firstState(s.offer.to)
	if old != nil && old.id != s.offer.to { // It is dormant.
		h.retire(old)
		old = nil
	}
	if old != nil {
		state = old.state
		h.retire(old)
	} else if h.lost[s.group] {
		state.Doubt = doubtOlder // The snapshot may be from before entries that it had acknowledged.
	}
	r := h.newReplica(s.group, shard, s.header, state)
	if old != nil {
		r.floor, r.goal, r.removed = old.floor, old.goal, old.removed
	}
	h.stats.SnapshotsReceived++
	delete(h.unstored, s.group)
	h.adopt(r)
	if old != nil && old.stateless() && r.continueWith(old.log) {
		r.stable = max(r.stable, old.stable)
	} else {
		h.log.Reset(r.group)
	}
	r.saveState()
	r.trustWritten = r.written
	r.begin()
	r.respondOnceStable(nil)
}
