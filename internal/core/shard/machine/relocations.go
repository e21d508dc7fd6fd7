package machine

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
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

func (m *Machine) beginRelocating() {
	m.relocating = relocating{record: m.relocating.record, isRemoving: m.Version() >= wire.Version4}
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

// noteRelocating comes just before a span's tuples leave their bag.
func (m *Machine) noteRelocating(bag store.BagKey, span command.Span) {
	r := &m.relocating
	if !r.isRemoving {
		return
	}
	if count, _ := m.store.Measure(bag, span.First, span.End); uint64(count) == span.End-span.First {
		r.add(span.First, span.End)
	} else {
		m.store.Visit(bag, span.First, span.End, func(seq uint64, _ []byte) { r.add(seq, seq+1) })
	}
}

// noteRelocated follows when a bag's tuples have been stored again.
func (m *Machine) noteRelocated(from store.BagKey, priority uint8, first uint64) {
	if r := &m.relocating; len(r.steps) > 0 {
		r.record.Bags = append(r.record.Bags, Relocation{from.Signature(), from.Priority(), priority, first, r.steps})
	}
}

// recordRelocations ends a take.
func (m *Machine) recordRelocations(space uint64) {
	if record := &m.relocating.record; len(record.Bags) > 0 {
		m.store.Put(space, relocationKey(m.Moves(space)), m.encode(record))
		m.ledger.moves[space]++
		record.Bags = nil
	}
}

func relocationKey(move uint64) string {
	return numberedKey(relocationPrefix, move%limits.WatchedMoves)
}

// Moves counts the batches of a space that have got another priority here.
func (m *Machine) Moves(space uint64) uint64 { return m.ledger.moves[space] }

// Relocations describes one of the last limits.WatchedMoves of those, counted from 0.
func (m *Machine) Relocations(space, move uint64) []Relocation {
	var record relocationRecord
	if value, ok := m.store.Get(space, relocationKey(move)); ok { // Otherwise the store has failed.
		decode(value, &record)
	}
	return record.Bags
}

func (m *Machine) moveCounters() (counters []spaceCounter) {
	for _, space := range slices.Sorted(maps.Keys(m.ledger.moves)) {
		counters = append(counters, spaceCounter{space, m.Moves(space)})
	}
	return counters
}

func (m *Machine) loadMoves(counters []spaceCounter) {
	m.ledger.moves = map[uint64]uint64{}
	for _, counter := range counters {
		m.ledger.moves[counter.Space] = counter.Value
	}
}
