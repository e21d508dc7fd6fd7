package machine

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// The records of clients that have left would fill memory long before they may be forgotten. So a
// leader that is short of memory has them moved to the store. They are kept there in generations,
// each under a space ID of its own that no user's space has, so that one range deletion forgets it.
//
// A retry carries the stamp of its first send. So a request that is newer than a generation is not
// in it, and nearly no request reads the store.
//
// A slot may have older records behind its latest. None of them may outlast it, so generations are
// forgotten oldest first, and records in memory only after them all.

// slotRecordBytes is about what a record takes in memory without its tuples, with its share of the table.
const slotRecordBytes = 320

func (g *generation) space() uint64 { return 1<<63 | g.Began }

// RecordBytes is about how much memory the records of requests take.
func (m *Machine) RecordBytes() int { return m.slots.count*slotRecordBytes + m.answerBytes }

// RecordCount is how many records of requests are in memory.
func (m *Machine) RecordCount() int { return m.slots.count }

func (m *Machine) spill(c *command.Spill) {
	var leaving []*slotRecord
	for record := range m.slots.values() {
		// Every client's ID is odd.
		if record.Seen < c.Before && (record.Client>>1+uint64(record.Slot))%uint64(c.Parts) == uint64(c.Part) {
			leaving = append(leaving, record)
		}
	}
	if len(leaving) == 0 {
		return
	}
	g := m.openGeneration()
	for _, record := range leaving {
		m.joinRows(record)
		g.Stamp, g.Seen = max(g.Stamp, record.Stamp), max(g.Seen, record.Seen)
		g.Records, g.Bytes = g.Records+1, g.Bytes+record.Outcome.Msgsize()
		if m.Version() >= wire.Version3 && len(record.Outcome.Tuples) >= largeAnswerBytes {
			m.dropEarlierCopies(record)
		}
		m.store.Put(g.space(), record.id().key(), m.Encode(m.shelve(g, record)))
		m.removeSlotRecord(record)
	}
}

// largeAnswerBytes is the size of answer from which a slot's earlier records are worth deleting.
var largeAnswerBytes = threshold.Of(16<<10, 16)

// dropEarlierCopies keeps a collector that runs all day from leaving a batch in every generation.
func (m *Machine) dropEarlierCopies(latest *slotRecord) {
	for _, g := range m.ledger.spilled[:len(m.ledger.spilled)-1] {
		m.store.Delete(g.space(), latest.id().key())
		m.store.Delete(g.shelf(latest.Space), latest.id().key())
	}
}

// freeShelved is for a slot whose latest record is in memory again.
func (m *Machine) freeShelved(id slotID) {
	for _, g := range m.ledger.spilled {
		if record := m.recordIn(&g, id); record != nil {
			m.store.Delete(g.space(), id.key())
			m.store.Free(g.shelf(record.Space), id.key())
		}
	}
}

// openGeneration returns the newest generation, which it first starts if that is due.
func (m *Machine) openGeneration() *generation {
	spilled := &m.ledger.spilled
	if n := len(*spilled); n == 0 || m.Stamp >= (*spilled)[n-1].Began+uint64(limits.CrowdedRecordAge.Milliseconds()) {
		*spilled = append(*spilled, generation{Began: m.Stamp})
	}
	return &(*spilled)[len(*spilled)-1]
}

// spilledRecord returns the latest record of c's slot that c may be a retry of, or nil.
func (m *Machine) spilledRecord(c *command.Request) *slotRecord {
	for _, g := range slices.Backward(m.ledger.spilled) {
		if c.Stamp > g.Stamp {
			continue
		}
		if record := m.recordIn(&g, slotOf(c)); record != nil {
			return m.unshelve(&g, record)
		}
	}
	return nil
}

// recordIn returns a slot's record in one generation, without the tuples that are on a shelf, or nil.
func (m *Machine) recordIn(g *generation, id slotID) *slotRecord { return m.readSpilled(g.space(), id) }

func (m *Machine) readSpilled(space uint64, id slotID) *slotRecord {
	value, ok := m.store.Get(space, id.key())
	if !ok {
		return nil
	}
	record := &slotRecord{spilled: true}
	base.Decode(value, record)
	return record
}

// forgetSpilled reports whether no generation is left.
func (m *Machine) forgetSpilled(before uint64) (all bool) {
	spilled := &m.ledger.spilled
	for len(*spilled) > 0 && (*spilled)[0].Seen < before {
		m.ledger.floor = max(m.ledger.floor, (*spilled)[0].Stamp, 1)
		m.dropShelves(&(*spilled)[0])
		m.store.DropSpace((*spilled)[0].space())
		*spilled = (*spilled)[1:]
	}
	return len(*spilled) == 0
}
