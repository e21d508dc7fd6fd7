package consensus

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/core/wal"
)

// Beside a dead voter, too few are left to vouch for a replica that reboots. So one that is stopped in order while
// its group has a bare majority seals its disk: it takes no further part, logs that, and tells the rest of
// the majority, its keepers (models/seal.pml). A disk with the seal then holds every promise, unless it has been used since.
//
// So no process may use it without a keeper knowing. One that the mirror vouches for has some keeper end the seal. Any other
// has a new start, which a keeper learns before it vouches (starts.go). A keeper honours the seal for the first such
// start alone, and a replica that all its keepers honour is no longer in doubt.

// The log keeps a replica's seal under firstSealRecord plus its group, and the seals of peers from
// firstKeptSealRecord on. These States are marked Removed.
const (
	firstSealRecord     = 1 << 30
	firstKeptSealRecord = firstSealRecord + 1<<29
)

// sealID names one stop of a node, by its start and its log's batch.
type sealID struct {
	start    Start
	sequence uint64
}

func (id sealID) compare(other sealID) int {
	return cmp.Or(cmp.Compare(id.start, other.start), cmp.Compare(id.sequence, other.sequence))
}

func sealIDOf(record wal.State) sealID { return sealID{Start(record.Term), record.Last} }

type seals struct {
	// own is zero until this process has sealed its disk, which is durable with batch written.
	own     sealID
	written uint64
	// awaited are the keepers that have yet to store it.
	awaited []NodeID
	// numbers are those of the records of peers' seals.
	numbers map[NodeID]uint32
}

// Seal is the last step of a planned stop, and is called each tick until it is done. A group is sealed only if its
// unreachable voters are all gone, and the others all stay, since the next process cannot do without those.
func (h *Host) Seal(isGone, stays func(NodeID) bool) (done bool) {
	s := &h.seals
	if h.stopped() {
		return true
	}
	if s.own == (sealID{}) {
		s.own = sealID{h.starts.own, h.log.Sequence()}
		for _, r := range h.inOrder() {
			r.sealFor(r.chooseKeepers(isGone, stays))
		}
		s.written = h.log.Sequence()
	}
	if s.written <= h.delivered {
		for _, node := range s.awaited {
			h.send(node, message{kind: msgSeal, term: uint64(s.own.start), index: s.own.sequence})
		}
	}
	return len(s.awaited) == 0
}

func (h *Host) receiveSealed(from NodeID) {
	h.seals.awaited = slices.DeleteFunc(h.seals.awaited, func(node NodeID) bool { return node == from })
}

// chooseKeepers returns a bit for each keeper's place among the members, or zero for no seal.
func (r *replica) chooseKeepers(isGone, stays func(NodeID) bool) (keepers uint64) {
	r.advance()
	if r.raft == nil || r.removed || r.state.Doubt != trusted || len(r.log.changes) > 0 || r.members.Joint() || !r.members.votes(r.id) {
		return 0
	}
	count := 0
	for i, m := range r.members.Members {
		switch isDown := r.host.unreachable[m.Node]; {
		case m.ID == r.id || m.Learner || isDown && isGone(m.Node):
		case !isDown && stays(m.Node):
			keepers, count = keepers|1<<i, count+1
		default:
			return 0
		}
	}
	if voters := r.members.voters(); count != voters/2 || count == voters-1 {
		return 0
	}
	return keepers
}

func (r *replica) sealFor(keepers uint64) {
	if keepers == 0 {
		return
	}
	h, s := r.host, &r.host.seals
	r.stopRaft()
	h.log.SetState(firstSealRecord+r.group, wal.State{
		Replica: r.id, Term: uint64(s.own.start), Last: s.own.sequence, Vote: keepers, Commit: r.members.Index, Removed: true,
	})
	r.state.Doubt = doubtUnknown
	h.unvouched++
	r.saveState()
	_, members := r.seal()
	for _, m := range members {
		if !slices.Contains(s.awaited, m.Node) {
			s.awaited = append(s.awaited, m.Node)
		}
	}
}

// seal returns no keepers unless the replica is sealed, and has no other cause for doubt than a reboot.
func (r *replica) seal() (id sealID, keepers []Member) {
	record, _ := r.host.log.State(firstSealRecord + r.group)
	if record.Replica != r.id || r.state.Doubt != doubtUnknown {
		return id, nil
	}
	known := r.knownMemberships()[0]
	for i, m := range known.Members {
		if record.Vote&(1<<i) != 0 && known.Index == record.Commit {
			keepers = append(keepers, m)
		}
	}
	return sealIDOf(record), keepers
}

// dropSeal must come before a replica of the group promises anything.
func (h *Host) dropSeal(group uint32) {
	if record, _ := h.log.State(firstSealRecord + group); record.Replica != 0 {
		h.log.SetState(firstSealRecord+group, wal.State{Removed: true})
	}
}

// askKeepers returns the IDs of those that must get no ordinary ask, because their answers would not end the seal.
func (v *vouching) askKeepers() (spared []uint64) {
	r := v.r
	id, keepers := r.seal()
	for _, m := range keepers {
		r.host.send(m.Node, message{
			kind: msgUnseal, group: r.group, from: r.id, to: m.ID, token: v.token,
			term: uint64(id.start), index: id.sequence, commit: r.knownMemberships()[0].Index,
		})
		if id.start == r.host.starts.own {
			spared = append(spared, m.ID)
		}
	}
	return spared
}

func (h *Host) receiveUnsealed(from NodeID, m *message) {
	r := h.replicas[m.group]
	if r == nil || r.removed || r.vouching == nil || r.vouching.token != m.token {
		return
	}
	v := r.vouching
	if m.flag && !slices.Contains(v.honouredBy, from) {
		v.honouredBy = append(v.honouredBy, from)
	}
	id, keepers := r.seal()
	isHonoured := !slices.ContainsFunc(keepers, func(k Member) bool { return !slices.Contains(v.honouredBy, k.Node) })
	if len(keepers) > 0 && (isHonoured || id.start == h.starts.own) {
		r.vouching, r.floor = nil, r.log.last()
		r.saveState()
		r.begin()
		r.rejoin()
	}
}
