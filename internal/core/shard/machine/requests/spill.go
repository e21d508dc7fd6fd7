package requests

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

// Space is the ID under which the store has the generation's records.
func (g *Generation) Space() uint64 { return 1<<63 | g.Began }

// RecordBytes is about how much memory the records of requests take.
func (st *State) RecordBytes() int {
	return st.slots.Len()*slotRecordBytes + st.answerBytes
}

// RecordCount is how many records of requests are in memory.
func (st *State) RecordCount() int { return st.slots.Len() }

// Spill moves some idle slots' records from memory to the newest generation.
func (st *State) Spill(c *command.Spill) {
	var leaving []*Record
	for record := range st.slots.Values() {
		// Every client's ID is odd.
		if record.Seen < c.Before && (record.Client>>1+uint64(record.Slot))%uint64(c.Parts) == uint64(c.Part) {
			leaving = append(leaving, record)
		}
	}
	if len(leaving) == 0 {
		return
	}
	g := st.openGeneration()
	for _, inMemory := range leaving {
		record := st.inRows(inMemory)
		g.Stamp, g.Seen = max(g.Stamp, record.Stamp), max(g.Seen, record.Seen)
		g.Records, g.Bytes = g.Records+1, g.Bytes+record.Outcome.Msgsize()
		if st.Version() >= wire.Version3 && len(record.Outcome.Tuples) >= LargeAnswerBytes {
			st.dropEarlierCopies(record)
		}
		st.Store.Put(g.Space(), record.ID().Key(), st.Encode(st.shelve(g, record)))
		st.removeSlotRecord(inMemory)
	}
}

// LargeAnswerBytes is the size of answer from which a slot's earlier records are worth deleting.
var LargeAnswerBytes = threshold.Of(16<<10, 16)

// dropEarlierCopies keeps a collector that runs all day from leaving a batch in every generation.
func (st *State) dropEarlierCopies(latest *Record) {
	for _, g := range st.spilled[:len(st.spilled)-1] {
		st.Store.Delete(g.Space(), latest.ID().Key())
		st.Store.Delete(g.Shelf(latest.Space), latest.ID().Key())
	}
}

// freeShelved is for a slot whose latest record is in memory again.
func (st *State) freeShelved(id SlotID) {
	for _, g := range st.spilled {
		if record := st.recordIn(&g, id); record != nil {
			st.Store.Delete(g.Space(), id.Key())
			st.Store.Free(g.Shelf(record.Space), id.Key())
		}
	}
}

// openGeneration returns the newest generation, which it first starts if that is due.
func (st *State) openGeneration() *Generation {
	spilled := &st.spilled
	if n := len(*spilled); n == 0 || st.Stamp >= (*spilled)[n-1].Began+uint64(limits.CrowdedRecordAge.Milliseconds()) {
		*spilled = append(*spilled, Generation{Began: st.Stamp})
	}
	return &(*spilled)[len(*spilled)-1]
}

// spilledRecord returns the latest record of c's slot that c may be a retry of, or nil.
func (st *State) spilledRecord(c *command.Request) *Record {
	for _, g := range slices.Backward(st.spilled) {
		if c.Stamp > g.Stamp {
			continue
		}
		if record := st.recordIn(&g, SlotOf(c)); record != nil {
			return st.unshelve(&g, record)
		}
	}
	return nil
}

// recordIn returns a slot's record in one generation, without the tuples that are on a shelf, or nil.
func (st *State) recordIn(g *Generation, id SlotID) *Record { return st.readSpilled(g.Space(), id) }

func (st *State) readSpilled(space uint64, id SlotID) *Record {
	value, ok := st.Store.Get(space, id.Key())
	if !ok {
		return nil
	}
	record := &Record{spilled: true}
	base.Decode(value, record)
	return record
}

// forgetSpilled reports whether no generation is left.
func (st *State) forgetSpilled(before uint64) (all bool) {
	spilled := &st.spilled
	for len(*spilled) > 0 && (*spilled)[0].Seen < before {
		st.floor = max(st.floor, (*spilled)[0].Stamp, 1)
		st.dropShelves(&(*spilled)[0])
		st.Store.DropSpace((*spilled)[0].Space())
		*spilled = (*spilled)[1:]
	}
	return len(*spilled) == 0
}
