package machine

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/threshold"
)

// A follower records a collector's large take only in case of a retry, and the collector's next take
// usually replaces it unread. So the record holds a store.Haul, which is joined only if the record
// is asked for or saved. The haul's memory never leaves the machine.

// largeHaulBytes is the size of take from which a store.Haul is used.
var largeHaulBytes = threshold.Of[uint32](64<<10, 64)

// mostUnjoined bounds the hauls that a Save may have to join.
const mostUnjoined = 16

type hauls struct {
	// current gathers the tuples of the large take that is being run. It is nil at other times.
	current *store.Haul
	// unjoined counts the records that have a haul.
	unjoined int
	// unanswered is set while the commands' outcomes go to no caller.
	unanswered bool
}

// recordHaul records the outcome of a large take, whose tuples are in the current haul.
func (m *Machine) recordHaul(c *command.Request, slot *slotRecord, outcome *command.Outcome) {
	h, haul := &m.hauls, m.hauls.current
	h.current = nil
	if !h.unanswered || c.Name != "" || c.Client == 0 || h.unjoined >= mostUnjoined {
		outcome.Tuples, outcome.MixedBytes = m.store.Join(haul)
		m.record(c, slot, outcome)
		return
	}
	m.recordSlot(c, slot, outcome).haul = haul
	h.unjoined++
	m.answerBytes += haul.Size()
}

// answerBytes is the size of the record's tuples as rows.
func (r *slotRecord) answerBytes() int { return r.Outcome.RowBytes() + r.haul.Size() }

// joinHaul completes a record's Outcome.
func (m *Machine) joinHaul(record *slotRecord) {
	if record.haul != nil {
		record.Outcome.Tuples, record.Outcome.MixedBytes = m.store.Join(record.haul)
		record.haul = nil
		m.hauls.unjoined--
	}
}

// joinRows is joinHaul for what needs rows, or the same bytes on all replicas.
func (m *Machine) joinRows(record *slotRecord) {
	m.joinHaul(record)
	record.Outcome.Tuples, record.Outcome.MixedBytes = record.Outcome.Rows(), 0
}

// dropAnswer is for a record that is about to be replaced or forgotten.
func (m *Machine) dropAnswer(record *slotRecord) {
	m.answerBytes -= record.answerBytes()
	if record.haul != nil {
		m.store.Discard(record.haul)
		record.haul = nil
		m.hauls.unjoined--
	}
}
