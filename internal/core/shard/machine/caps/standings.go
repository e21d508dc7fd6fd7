package caps

import (
	"cmp"
	"container/heap"
	"slices"

	"github.com/shardline/shardline/internal/protocol/limits"
)

// place is a tuple's priority and number in its bag. Among equals, the lower place is the one that `top` gives first.
type place uint64

const seqBits = 60

func placeOf(priority uint8, seq uint64) place {
	return place(uint64(limits.Priority-priority)<<seqBits | seq)
}

func (p place) priority() uint8 { return limits.Priority - uint8(p>>seqBits) }
func (p place) seq() uint64     { return uint64(p) & (1<<seqBits - 1) }

// standing is lower for a better tuple.
type standing struct {
	rank  uint64
	place place
}

func (s standing) isBetter(other standing) bool {
	return s.rank < other.rank || s.rank == other.rank && s.place < other.place
}

// standings are the part of a capped bag's ranking that is in memory.
type standings struct {
	// entries is a heap with the worst tuple first. It also has those that are gone, but never first.
	entries []standing
	gone    map[place]bool
}

func (s *standings) worst() standing { return s.entries[0] }

func (s *standings) push(entry standing) {
	s.entries = append(s.entries, entry)
	heap.Fix(s, len(s.entries)-1)
}

func (s *standings) pop() place {
	worst := s.worst().place
	heap.Pop(s)
	return worst
}

func (s *standings) replace(entries []standing) {
	s.entries = entries
	heap.Init(s)
}

// sortWorstFirst makes a heap too.
func sortWorstFirst(entries []standing) []standing {
	slices.SortFunc(entries, func(a, b standing) int { return cmp.Or(cmp.Compare(b.rank, a.rank), cmp.Compare(b.place, a.place)) })
	return entries
}

// flatten returns each entry's rank and place.
func flatten(entries []standing) []uint64 {
	flat := make([]uint64, 0, 2*len(entries))
	for _, entry := range entries {
		flat = append(flat, entry.rank, uint64(entry.place))
	}
	return flat
}

func unflatten(flat []uint64) []standing {
	entries := make([]standing, 0, len(flat)/2)
	for pair := range slices.Chunk(flat, 2) {
		entries = append(entries, standing{pair[0], place(pair[1])})
	}
	return entries
}

// These are for package heap. No entry passes through them, since that would allocate.

func (s *standings) Len() int           { return len(s.entries) }
func (s *standings) Less(i, j int) bool { return s.entries[j].isBetter(s.entries[i]) }
func (s *standings) Swap(i, j int)      { s.entries[i], s.entries[j] = s.entries[j], s.entries[i] }
func (s *standings) Push(any)           { panic("machine: use standings.add") }

func (s *standings) Pop() any {
	s.entries = s.entries[:len(s.entries)-1]
	return nil
}
