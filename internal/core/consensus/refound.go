package consensus

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/core/wal"
)

// A recovery founds a group again if its remaining replicas cannot go on (models/recover.pml). The group gets a
// base above all its earlier terms, indexes and replica IDs, and every replica from before that is dormant.
//
// One of them, the source, applies the rest of its log. It then saves a checkpoint whose header makes it the only
// member of the new group. That one write is the founding, so a crash before it leaves just another dormant replica.
// The others keep their data, for a further recovery, until a snapshot of the new group has replaced it.

func (h *Host) base(group uint32) uint64 {
	if h.config.Base == nil {
		return 0
	}
	return h.config.Base(group)
}

func (r *replica) dormant() bool { return r.id < r.host.base(r.group) }

// awake returns a group's replica, unless that is dormant.
func (h *Host) awake(group uint32) *replica {
	if r := h.replicas[group]; r != nil && !r.dormant() {
		return r
	}
	return nil
}

// Refound says that Config.Base has risen for some groups, and that this node is the source of these.
// One whose store is in use just now is left out, and needs another recovery.
func (h *Host) Refound(sources []uint32) {
	for _, r := range h.inOrder() {
		if r.dormant() && !r.installing && !r.founding {
			h.abortReceive(r.group)
			r.advance()
			r.stopRaft()
			r.begin()
		}
	}
	for _, group := range sources {
		h.abortReceive(group)
		r := h.replicas[group]
		if r == nil || r.stateless() {
			r = h.adoptRemains(group)
		}
		if r != nil && !r.installing && !r.founding {
			r.founding, r.leaving, r.state.Commit = true, false, r.log.lastIndex()
			r.applyRest()
		}
	}
}

// adoptRemains makes a dormant replica of what the store has left of a group.
func (h *Host) adoptRemains(group uint32) *replica {
	shard, saved, ok := h.leftOf(group)
	if !ok {
		return nil
	}
	if stateless := h.replicas[group]; stateless != nil {
		h.retire(stateless)
	}
	r := h.newReplica(group, shard, saved, wal.State{})
	h.adopt(r)
	return r
}

// rest takes the place of begin for a dormant replica, which needs no vouching since it never votes again.
func (r *replica) rest() {
	if r.state.Doubt != trusted {
		r.state.Doubt, r.floor = trusted, entryID{}
		r.host.unvouched--
	}
}

// unapplied returns about maxBytes of the entries after the applied ones, with empty ones for changes of membership.
func (r *replica) unapplied(maxBytes uint64) []*pb.Entry {
	entries, _ := storage{r}.Entries(r.applied.index+1, r.log.lastIndex()+1, maxBytes) // Those never leave the log.
	for i, e := range entries {
		if e.GetType() != pb.EntryNormal {
			entries[i] = newEntry(e.GetIndex(), e.GetTerm(), pb.EntryNormal, nil)
		}
	}
	return entries
}

// applyRest queues a source's next entries, or asks for the checkpoint that founds the group.
func (r *replica) applyRest() {
	if entries := r.unapplied(appendBytesPerMessage); len(entries) > 0 {
		r.toApply = append(r.toApply, applyBatch{entries: entries, done: &pb.Message{Entries: entries}})
		r.wantApply()
	} else {
		r.host.checkpoints.wanted = true
	}
}

// foundsNext reports whether the replica's next checkpoint founds its group.
func (r *replica) foundsNext() bool { return r.founding && r.applied.index == r.log.lastIndex() }

// founded makes the source the new group's replica, as of the checkpoint that it has just saved.
func (r *replica) founded() {
	h, first := r.host, r.host.newReplica(r.group, r.shard, r.saved, wal.State{Replica: r.saved.Members[0].ID})
	r.id, r.state, r.log, r.stable, r.members, r.applied = first.id, first.state, first.log, first.stable, first.members, first.applied
	r.stranger, r.goal, r.cuts, r.membersChanged, h.peers = Member{}, entryID{}, nil, true, nil
	h.log.Reset(r.group)
	r.saveState()
	r.founding, r.trustWritten = false, r.written
	r.begin()
}

// mayBeFormerSource reports whether a sole voter's disk may be from just after a recovery, while its group has
// since gone on with more voters. Such a disk has nobody to ask, and must not trust itself.
func (r *replica) mayBeFormerSource() bool {
	onlyCopy := r.host.config.OnlyCopy
	return r.host.base(r.group) != 0 && (onlyCopy == nil || !onlyCopy())
}
