package moves

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A tuple that gets another priority gets another number, and a watch that has seen it must not take it for new. So
// from version 4 on, each such batch leaves a record of its old and new numbers. A space's records share a ring of keys.

// relocating is the move within a space that is being applied.
type relocating struct {
	record relocationRecord
	// isRemoving is set while one bag's tuples leave. steps are those of its Relocation, and end is the number after the last.
	isRemoving bool
	steps      []int64
	end        uint64
}

// BeginRelocating comes before one bag's tuples leave for another priority.
func (st *State) BeginRelocating() {
	st.relocating = relocating{record: st.relocating.record, isRemoving: st.Version() >= wire.Version4}
}

// Spans yields the old numbers of the tuples, each with the new number of its first.
func (r *Relocation) Spans(yield func(old command.Span, first uint64) bool) {
	first, end := r.First, uint64(0)
	for step := range slices.Chunk(r.Steps, 2) {
		from, count := end+uint64(step[0]), uint64(step[1])
		if end = from + count; !yield(command.Span{First: from, End: end}, first) {
			return
		}
		first += count
	}
}

func (r *relocating) add(from, end uint64) {
	if steps := r.steps; len(steps) > 0 && from == r.end {
		steps[len(steps)-1] += int64(end - from)
	} else {
		r.steps = append(steps, int64(from-r.end), int64(end-from))
	}
	r.end = end
}

// NoteRelocating comes just before a span's tuples leave their bag.
func (st *State) NoteRelocating(bag store.BagKey, span command.Span) {
	r := &st.relocating
	if !r.isRemoving {
		return
	}
	if count, _ := st.Store.Measure(bag, span.First, span.End); uint64(count) == span.End-span.First {
		r.add(span.First, span.End)
	} else {
		st.Store.Visit(bag, span.First, span.End, func(seq uint64, _ []byte) { r.add(seq, seq+1) })
	}
}

// noteRelocated follows when a bag's tuples have been stored again.
func (st *State) noteRelocated(from store.BagKey, priority uint8, first uint64) {
	if r := &st.relocating; len(r.steps) > 0 {
		r.record.Bags = append(r.record.Bags, Relocation{from.Signature(), from.Priority(), priority, first, r.steps})
	}
}

// RecordRelocations ends a take.
func (st *State) RecordRelocations(space uint64) {
	if record := &st.relocating.record; len(record.Bags) > 0 {
		st.Store.Put(space, relocationKey(st.Count(space)), st.Encode(record))
		st.batches[space]++
		record.Bags = nil
	}
}

func relocationKey(move uint64) string {
	return base.NumberedKey(relocationPrefix, move%limits.WatchedMoves)
}

// Count counts the batches of a space that have got another priority here.
func (st *State) Count(space uint64) uint64 { return st.batches[space] }

// Relocations describes one of the last limits.WatchedMoves of those, counted from 0.
func (st *State) Relocations(space, move uint64) []Relocation {
	var record relocationRecord
	if value, ok := st.Store.Get(space, relocationKey(move)); ok { // Otherwise the store has failed.
		base.Decode(value, &record)
	}
	return record.Bags
}

func (st *State) moveCounters() (counters []base.SpaceCounter) {
	for _, space := range slices.Sorted(maps.Keys(st.batches)) {
		counters = append(counters, base.SpaceCounter{Space: space, Value: st.Count(space)})
	}
	return counters
}

// EndRelocating follows the removal of one bag's tuples.
func (st *State) EndRelocating() { st.relocating.isRemoving = false }

func (st *State) loadMoveCounters(counters []base.SpaceCounter) {
	st.batches = map[uint64]uint64{}
	for _, counter := range counters {
		st.batches[counter.Space] = counter.Value
	}
}
