package requests

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
)

// A follower records a collector's large take only in case of a retry, and the collector's next take
// usually replaces it unread. So the record holds a store.Haul, which is joined only if the record
// is asked for or saved. The haul's memory never leaves the machine.

// MostUnjoined bounds the hauls that a Save may have to join.
const MostUnjoined = 16

type hauls struct {
	// current gathers the tuples of the large take that is being run. It is nil at other times.
	current *store.Haul
	// unjoined counts the records that have a haul.
	unjoined int
	// unanswered is set while the commands' outcomes go to no caller.
	unanswered bool
}

// recordHaul records the outcome of a large take, whose tuples are in the current haul.
func (st *State) recordHaul(c *command.Request, slot *Record, outcome *command.Outcome) {
	h, haul := &st.hauls, st.hauls.current
	h.current = nil
	if !h.unanswered || c.Name != "" || c.Client == 0 || h.unjoined >= MostUnjoined {
		outcome.Tuples, outcome.MixedBytes = st.Store.Join(haul)
		st.Keep(c, slot, outcome)
		return
	}
	st.recordSlot(c, slot, outcome).haul = haul
	h.unjoined++
	st.answerBytes += haul.Size()
}

// answerBytes is the size of the record's tuples as rows.
func (r *Record) answerBytes() int { return r.Outcome.RowBytes() + r.haul.Size() }

// joinHaul completes a record's Outcome.
func (st *State) joinHaul(record *Record) {
	if record.haul != nil {
		record.Outcome.Tuples, record.Outcome.MixedBytes = st.Store.Join(record.haul)
		record.haul = nil
		st.hauls.unjoined--
	}
}

// inRows returns a copy of a record for what needs rows, or the same bytes on all replicas. A checkpoint may be encoding the original.
func (st *State) inRows(record *Record) *Record {
	st.joinHaul(record)
	copied := *record
	copied.Outcome.Tuples, copied.Outcome.MixedBytes = record.Outcome.Rows(), 0
	return &copied
}

// dropAnswer is for a record that is about to be replaced or forgotten.
func (st *State) dropAnswer(record *Record) {
	st.answerBytes -= record.answerBytes()
	if record.haul != nil {
		st.Store.Discard(record.haul)
		record.haul = nil
		st.hauls.unjoined--
	}
}

// SetUnanswered says whether the outcomes of the next commands go to no caller.
func (st *State) SetUnanswered(unanswered bool) { st.hauls.unanswered = unanswered }

// BeginHaul has the present take gather its tuples in a store.Haul, which KeepOutcome keeps or joins.
func (st *State) BeginHaul() { st.hauls.current = new(store.Haul) }

// AbandonHaul is for a take that has removed nothing.
func (st *State) AbandonHaul() { st.hauls.current = nil }

// CurrentHaul is nil unless a large take is being run.
func (st *State) CurrentHaul() *store.Haul { return st.hauls.current }

// Unjoined counts the records whose tuples are still in a store.Haul.
func (st *State) Unjoined() int { return st.hauls.unjoined }
