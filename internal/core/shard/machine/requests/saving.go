package requests

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/machine/base"
)

// slotChanges is what has happened to the slots since the last checkpoint began.
type slotChanges struct {
	// slots are the new records, among them those that have been forgotten again.
	slots []*Record
	ended []SlotID
	// obsoleteBytes is the weight of the saved records that have been replaced or have ended.
	obsoleteBytes int
}

// Weight is about the size of the stored record.
func (r *Record) Weight() int { return base.RecordOverhead + len(r.Outcome.Tuples) }

// newSlotRecord returns an unsaved record for a slot, in the place of saved, which may be nil.
func (st *State) newSlotRecord(id SlotID, saved *Record) *Record {
	record := &Record{Client: id.client, Slot: id.slot, unsaved: true}
	if saved != nil {
		record.Stamp = saved.Stamp
		st.changes.obsoleteBytes += saved.Weight()
	}
	st.slots.Put(id, record)
	st.changes.slots = append(st.changes.slots, record)
	return record
}

func (st *State) removeSlotRecord(record *Record) {
	st.slots.Delete(record.ID())
	st.changes.ended = append(st.changes.ended, record.ID())
	st.dropAnswer(record)
	if record.unsaved {
		record.unsaved, record.Outcome.Tuples = false, nil
	} else {
		st.changes.obsoleteBytes += record.Weight()
	}
}

// TakeObsoleteBytes returns the weight of the saved records that have become obsolete since the last call.
func (st *State) TakeObsoleteBytes() (bytes int) {
	bytes, st.changes.obsoleteBytes = st.changes.obsoleteBytes, 0
	return bytes
}

// CollectSlots returns the records that no checkpoint has had, or else all, and the slots that have been forgotten.
// Those records never change again, so a checkpoint may encode them off the loop.
func (st *State) CollectSlots(whole bool) (records []*Record, ended []SlotID) {
	c := &st.changes
	records, ended = slices.DeleteFunc(c.slots, func(record *Record) bool { return !record.unsaved }), c.ended
	c.slots, c.ended = nil, nil
	for _, record := range records {
		st.joinHaul(record)
		record.unsaved = false
	}
	if whole {
		records = slices.AppendSeq(make([]*Record, 0, st.slots.Len()), st.slots.Values())
	}
	return records, ended
}

// Save returns this package's share of the ledger record.
func (st *State) Save() (floor uint64, spilled []Generation, kept []base.SpaceCounter) {
	return st.floor, slices.Clone(st.spilled), st.keptCounters()
}

// Load restores what Save returned. The slots' records follow.
func (st *State) Load(floor uint64, spilled []Generation, kept []base.SpaceCounter) {
	st.slots = base.NewTable[SlotID, Record](SlotID.hash)
	st.floor, st.spilled = floor, spilled
	st.loadKept(kept)
}

// LoadSlot takes in a saved record, in the place of its slot's earlier one.
func (st *State) LoadSlot(record *Record) {
	st.UnloadSlot(record.ID())
	st.slots.Put(record.ID(), record)
	st.answerBytes += record.answerBytes()
}

// UnloadSlot drops a loaded record that a later checkpoint has ended.
func (st *State) UnloadSlot(id SlotID) {
	if record := st.slots.Get(id); record != nil {
		st.slots.Delete(id)
		st.answerBytes -= record.answerBytes()
		st.changes.obsoleteBytes += record.Weight()
	}
}

// AllSlots yields the records that are in memory, in no fixed order.
func (st *State) AllSlots() iter.Seq[*Record] { return st.slots.Values() }

// Key is that of the slot's record, where it has one of its own.
func (id SlotID) Key() string {
	return base.NumberedKey(SlotPrefix, id.client) + string(binary.BigEndian.AppendUint32(nil, id.slot))
}

// TouchRecords brings the records of up to base.PrefetchAtOnce slots into the cache.
func (st *State) TouchRecords(slots []SlotID) (sum uint64) {
	var records [base.PrefetchAtOnce]*Record
	st.slots.GetAll(slots, records[:])
	for _, record := range records[:len(slots)] {
		if record != nil {
			sum += record.Seq + record.Outcome.Secret + uint64(len(record.Outcome.Message)+len(record.Outcome.LostGroups)) + uint64(record.Outcome.Shard)
		}
	}
	return sum
}
