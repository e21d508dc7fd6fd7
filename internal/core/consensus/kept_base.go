package consensus

import "github.com/shardline/shardline/internal/core/store"

// If whole snapshots are not cheap, the first of a chain leaves out the tuples that every member has: those that were
// stored by some entry up to allHave. That entry is its base. The receiver first applies and saves its own
// log as far as the base, and then takes those tuples from its own checkpoint.

type keptBase struct {
	entryID
	*store.Base
}

// keptBases are the latest base that all members have reached, and the one to follow it. Either may be zero.
type keptBases struct{ shared, next keptBase }

// savedBase is the shared base in a checkpoint's header. Tuples have the same numbers everywhere, so it also
// holds for a replica that installs the checkpoint.
type savedBase struct {
	Term   uint64 `json:"term"`
	Index  uint64 `json:"index"`
	Tuples []byte `json:"tuples"`
}

func (b keptBase) saved() savedBase {
	if b.Base == nil {
		return savedBase{}
	}
	return savedBase{b.term, b.index, b.Encode()}
}

func (b savedBase) resume(shard *store.Shard) keptBases {
	if b.Index == 0 || shard == nil {
		return keptBases{}
	}
	base := keptBase{entryID{b.Term, b.Index}, shard.ResumeBase(b.Tuples)}
	return keptBases{base, base}
}

func (r *replica) advanceBases() {
	b := &r.bases
	if r.stateless() || r.allHave < b.next.index {
		return
	}
	if b.shared = b.next; r.applied != b.next.entryID {
		b.next = keptBase{r.applied, r.shard.NewBase(b.shared.Base)}
	}
}

// hasSavedBase reports whether the replica can take a partial snapshot now. If not, it refuses the offer,
// and either gets ready for the next or says that it never will be.
func (h *Host) hasSavedBase(from NodeID, offer *message) bool {
	r, base := h.replicas[offer.group], entryID{offer.logTerm, offer.index}
	refusal := offer.reply(msgChunkAck)
	switch {
	case r == nil || r.stateless() || base.index > r.state.Commit && r.log.term(base.index) != base.term:
		refusal.commit = base.index
	case r.saved.Applied >= base.index:
		return true
	default:
		r.commitOffered(offer, base)
		h.checkpoints.wanted = true
	}
	refusal.flag = true
	h.send(from, refusal)
	return false
}

func (h *Host) importOffered(offer *message) (*store.Importer, error) {
	if offer.index > 0 {
		return h.replicas[offer.group].shard.ImportPartial()
	}
	return h.engine.Import(offer.group)
}
