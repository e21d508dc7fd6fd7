package consensus

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/core/wal"
)

// A data folder can be copied, so two processes may have one NodeID, at the same time or one
// after the other. The mirror cannot show that: it knows only what happened on its own
// machine. So each process has a Start, and peers remember the latest of each node, as
// acceptors remember a ballot (models/twins.pml).
//
// A process keeps its folder's start only if the mirror proves that it is the direct successor
// of the last process, on the same machine. Any other takes a later start, and its replicas must
// be vouched for. A peer makes that start durable before it answers, and from then on the caller
// gives it nothing from an earlier one. Every majority has such a peer in it. So by the time
// the new process takes part, the old one can complete no majority that the answers do not
// cover, and to its groups the node is just one whose disk went back in time.
//
// A member may have missed a start: it was silent, has joined since, or has forgotten. So
// the messages that make it count others, or be counted, bring the starts of the group's members:
// votes, answers, snapshot offers and changes of membership. When it learns of a later start,
// it drops the votes and answers that it has collected from that node.
//
// A process that hears of a later start of its own node has been superseded. It stops, and
// the next one takes a later start still.

// Start tells apart the processes that have run as one node. A node's first is zero. Later
// ones have a count in the high bits and chance in the low ones, so that two copies of
// a folder do not choose the same.
type Start uint64

const (
	startChanceBits = 36
	// firstStartRecord is the first of the group numbers under which the log keeps starts, one
	// for each node. Such a State has the node in Replica and its start in Term. It is marked
	// Removed, so that it is never taken for a replica. Doubt says that this node was superseded.
	// Commit is the Config.StartsSince under which it was written. A peer's has the witnessed start in Vote.
	firstStartRecord = 1 << 31
	// contestTicks is the least that a process waits before it stops, if it is superseded
	// just as its predecessor was. Meanwhile its rival can be vouched for.
	contestTicks = 50
)

// ErrSuperseded is in Err once a copy of the data folder has been used in this one's place.
// After the next Open, the replicas wait to be vouched for.
var ErrSuperseded = errors.New("a copy of this node's data folder has been used since")

type starts struct {
	own Start
	// doubt is the least that each replica was in at Open.
	doubt uint8
	// latest is what the log holds for each node, this one included.
	latest     map[NodeID]startRecord
	nextNumber uint32
	// written is the log batch of the last change.
	written uint64
	// vouched is set once no replica has been in doubt.
	vouched bool
	// contested is set if the process before this one was superseded.
	contested bool
	// stopAt is the tick at which a superseded process stops, or zero.
	stopAt int
	// ancestry is this disk's. mending is set from a proof that it is older until no replica is in doubt.
	ancestry ancestry
	mending  bool
}

type startRecord struct {
	number           uint32
	start, witnessed Start
	// isAsking is set from a peer's new start until it has been vouched for. It is not saved.
	isAsking bool
}

// openStarts reads the starts from the log, and chooses this process's.
func (h *Host) openStarts() {
	s := &h.starts
	s.latest, s.nextNumber = map[NodeID]startRecord{}, firstStartRecord
	s.doubt = uint8(h.log.Trust())
	var own wal.State
	for _, number := range h.log.Groups() {
		if number < firstStartRecord {
			continue
		}
		state, _ := h.log.State(number)
		if NodeID(state.Replica) == h.config.Self {
			own, state.Vote = state, 0
		} else if state.Commit != h.config.StartsSince {
			state.Term, state.Vote = 0, 0
		}
		s.latest[NodeID(state.Replica)], s.nextNumber = startRecord{number: number, start: Start(state.Term), witnessed: Start(state.Vote)}, number+1
		if state.Doubt != trusted {
			s.doubt, s.contested = state.Doubt, true
		}
	}
	s.own = h.StartOf(h.config.Self)
	s.ancestry, s.mending = h.readAncestry(own)
	if lacksLog := h.log.Sequence() == 0; !h.newborn && (s.doubt != trusted || lacksLog) {
		s.own = (s.own>>startChanceBits+1)<<startChanceBits | Start(h.env.Random()>>(64-startChanceBits))
		s.ancestry = s.ancestry.with(s.own)
		h.recordStart(h.config.Self, s.own, trusted)
	}
}

func (h *Host) recordStart(node NodeID, start Start, doubt uint8) {
	s := &h.starts
	record, known := s.latest[node]
	if !known {
		record.number = s.nextNumber
		s.nextNumber++
	}
	record.start = start
	s.latest[node] = record
	vote := uint64(record.witnessed)
	if node == h.config.Self {
		vote = h.saveAncestry()
	}
	h.log.SetState(record.number, wal.State{Replica: uint64(node), Term: uint64(start), Vote: vote, Commit: h.config.StartsSince, Doubt: doubt, Removed: true})
	s.written = h.log.Sequence()
}

// ForgetStarts is for a node that enters another branch, with this ID. The starts that it knows may be from a time that
// the branch has given up. No process from before the branch can be heard in it, so none of them is needed any more.
func (h *Host) ForgetStarts(since uint64) {
	h.config.StartsSince = since
	for node, record := range h.starts.latest {
		if node != h.config.Self {
			h.starts.latest[node] = startRecord{number: record.number}
		}
	}
}

// Start returns this process's start, and whether its replicas have been vouched for since it began.
func (h *Host) Start() (start Start, vouched bool) {
	h.starts.vouched = h.starts.vouched || h.unvouched == 0
	return h.starts.own, h.starts.vouched
}

// StartOf returns the latest start that is known of a node. The caller must drop every
// message from an earlier one, whomever it is for.
func (h *Host) StartOf(node NodeID) Start { return h.starts.latest[node].start }

// LearnStart says that a node has had this start. It must be called before any message
// from that start is acted on. If node is this one, the Host may stop with ErrSuperseded.
func (h *Host) LearnStart(node NodeID, start Start) {
	switch {
	case start <= h.StartOf(node):
	case node == h.config.Self:
		h.supersede(start)
	default:
		h.recordStart(node, start, trusted)
		h.setAsking(node, true)
		for _, r := range h.inOrder() {
			r.discount(node)
		}
	}
}

func (h *Host) setAsking(node NodeID, isAsking bool) {
	if record := h.starts.latest[node]; record.isAsking != isAsking {
		record.isAsking = isAsking
		h.starts.latest[node] = record
	}
}

func (h *Host) supersede(by Start) {
	h.recordStart(h.config.Self, by, doubtOlder)
	s := &h.starts
	if s.stopAt != 0 {
		return
	}
	s.stopAt = h.ticks + 1
	if s.contested && !s.vouched {
		s.stopAt += contestTicks + int(h.env.Random()%(2*contestTicks))
	}
}

func (h *Host) tickStarts() {
	if s := &h.starts; s.stopAt != 0 && h.ticks >= s.stopAt && s.written <= h.delivered {
		h.fail(ErrSuperseded)
	}
}

// discount drops what an earlier start of node has added to a majority that is still incomplete.
// A leader has nothing to drop: that start's successor needs its answer, or else fences it.
func (r *replica) discount(node NodeID) {
	for _, v := range []*vouching{r.vouching, r.recheck} {
		if v != nil {
			maps.DeleteFunc(v.answers, func(_ uint64, a answer) bool { return a.node == node })
			v.gatherMemberships()
		}
	}
	r.advance()
	if _, member := r.members.On(node); member && r.role == raft.StateCandidate {
		_ = r.raft.Campaign() // This starts again from the pre-vote, with no votes.
		r.touch()
	}
}

func (m *message) bringsStarts() bool {
	changesMembers := func(e *pb.Entry) bool { return e.GetType() != pb.EntryNormal }
	return m.kind == pb.MsgVoteResp || m.kind == msgAnswer || m.kind == msgOffer || slices.ContainsFunc(m.entries, changesMembers)
}

// attachStarts gives m the starts of its group's other members, if it is of a kind that brings them.
func (h *Host) attachStarts(m *message) {
	if len(h.starts.latest) == 0 || !m.bringsStarts() {
		return
	}
	r := h.replicas[m.group]
	if r == nil {
		return
	}
	for _, node := range r.otherNodes() {
		if start := h.StartOf(node); start != 0 {
			m.starts = binary.AppendUvarint(binary.AppendUvarint(m.starts, uint64(node)), uint64(start))
		}
	}
}

// otherNodes returns the other nodes of every membership that the replica knows.
func (r *replica) otherNodes() (nodes []NodeID) {
	for _, membership := range append(r.knownMemberships(), r.members) {
		for _, member := range membership.Members {
			if member.Node != r.host.config.Self && !slices.Contains(nodes, member.Node) {
				nodes = append(nodes, member.Node)
			}
		}
	}
	return nodes
}

func (h *Host) receiveStarts(m *message) {
	for d := (decoder{rest: m.body}); len(d.rest) > 0; {
		if node, start := NodeID(d.number()), Start(d.number()); !d.bad {
			h.LearnStart(node, start)
		}
	}
}
