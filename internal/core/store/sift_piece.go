package store

import (
	"bytes"
	"slices"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// siftPiece is one core's share of a round of sifting. It runs off the loop.
type siftPiece struct {
	pattern   *tuple.Pattern
	stretches []stretch
	// The blocks before storedEnd are read from source, and the later ones are unsaved.
	source    blockSource
	storedEnd uint64
	unsaved   []packed
	// end is where the piece ends. If it uses up its room first, end becomes where it stopped.
	end        uint64
	room, used int
	// keptCost is how much of the room each byte of a match uses.
	keptCost int

	matches []siftedMatch
	// extents has a list for each of the pattern's later ranges.
	extents [][]extent
	// numbers counts the sequence numbers that were read, and barren the tuples in blocks that lack the pattern's values.
	numbers, barren uint64

	column []tuple.Ordinal
}

// A piece's room is in bytes read. A byte that it keeps counts as keptByteCost of those.
// A round's scale multiplies both, so a piece that reads more keeps no more.
const keptByteCost = 512

func siftRoom(t *tuning) int { return 128 * t.segmentTuples }

// plan adds a stretch after the others.
func (s *siftPiece) plan(b *bag, next stretch) {
	if last := len(s.stretches) - 1; last >= 0 && s.stretches[last].end == next.from {
		s.stretches[last].end = next.end
	} else {
		s.stretches = append(s.stretches, next)
	}
	if next.end <= s.storedEnd {
		return
	}
	for _, blk := range b.blocks[b.position(max(next.from, s.storedEnd)):] {
		if blk.first >= next.end {
			break
		}
		if last := len(s.unsaved) - 1; blk.live > 0 && (last < 0 || s.unsaved[last].end < blk.end) {
			s.unsaved = append(s.unsaved, blk.packed)
		}
	}
}

func (s *siftPiece) run(v *view) error {
	s.extents = make([][]extent, len(s.pattern.LaterRanges()))
	var u unpacker
	for _, left := range s.stretches {
		if err := s.readStored(v, &u, &left); err != nil {
			return err
		}
		for len(s.unsaved) > 0 && s.unsaved[0].first < left.end && s.goesOn(&left) {
			s.read(&s.unsaved[0], nil, &left)
			if s.unsaved[0].end <= left.from {
				s.unsaved = s.unsaved[1:]
			}
		}
		if s.used >= s.room {
			s.end = left.from
			return nil
		}
		s.read(&packed{first: left.end, end: left.end}, nil, &left) // what is left has no tuple
	}
	return nil
}

func (s *siftPiece) goesOn(left *stretch) bool { return left.from < left.end && s.used < s.room }

func (s *siftPiece) readStored(v *view, u *unpacker, left *stretch) error {
	if left.from >= s.storedEnd {
		return nil
	}
	return scanStretch(v, s.source.blocks, left.from, s.storedEnd, func(end uint64, value []byte) (more bool, err error) {
		if err := u.unpack(end, value); err != nil {
			return false, err
		}
		var removed []byte
		if s.source.masks != nil {
			removed, _, err = v.get(appendNumbers(slices.Clip(s.source.masks), end))
		}
		s.read(&u.packed, decodeMask(removed), left)
		return s.goesOn(left), err
	})
}

// read sifts the part of a block that lies in left, and takes all up to there off left.
func (s *siftPiece) read(p *packed, removed mask, left *stretch) {
	part := stretch{left.from, min(left.end, p.end)}
	if part.from >= part.end {
		return
	}
	p.openRows()
	first, stop := p.slot(part.from), p.slot(part.end)
	var batch []byte
	if first < stop {
		batch = p.tuples(first, stop)
	}
	for i, r := range s.pattern.LaterRanges() {
		s.column = tuple.AppendOrdinals(s.column[:0], batch, r.Field)
		values, numbers := tuple.NoNumber, tuple.EveryNumber(s.pattern.Fields[r.Field].Kind)
		for slot, run := removed.liveRun(first, stop); slot < run; slot, run = removed.liveRun(run, stop) {
			for j, value := range s.column[slot-first : run-first] {
				if numbers.Has(value) {
					values = values.Including(tuple.Interval{Low: value, High: value})
				}
				if r.Has(value) && i == 0 {
					s.consider(p, slot+j)
				}
			}
		}
		s.extents[i] = append(s.extents[i], extent{part, values})
	}
	if s.pattern.Bound > 1 && !s.hasValues(p, first, stop) {
		s.barren += uint64(stop - first)
	}
	// Only the part counts. Otherwise a block that is larger than the room would stop every piece, however narrow.
	left.from, s.numbers, s.used = part.end, s.numbers+part.end-part.from, s.used+len(batch)
}

func (s *siftPiece) consider(p *packed, slot int) {
	if t := p.tuples(slot, slot+1); !newSieve(s.pattern).rejects(t) && s.pattern.Matches(t) {
		s.matches, s.used = append(s.matches, siftedMatch{p.seq(slot), bytes.Clone(t)}), s.used+s.keptCost*len(t)
	}
}

// hasValues reports whether one of some slots has the values that the pattern gives.
func (s *siftPiece) hasValues(p *packed, first, stop int) bool {
	sieve := newSieve(s.pattern)
	for slot := first; slot < stop; slot++ {
		if t := p.tuples(slot, slot+1); !sieve.rejects(t) && s.pattern.MatchesUnbounded(t) {
			return true
		}
	}
	return false
}
