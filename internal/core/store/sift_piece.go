package store

import (
	"bytes"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// siftPiece is one core's share of a round of sifting. It runs off the loop, and stops short if it uses up its room.
type siftPiece struct {
	// blocks is what is left of planned.
	blocks  skim
	planned stretch
	pattern *tuple.Pattern

	room, used int
	// keptCost is how much of the room each byte of a match uses.
	keptCost int

	matches []siftedMatch
	waste

	column []tuple.Ordinal
}

// A piece's room is in bytes read. A byte that it keeps counts as keptByteCost of those.
// A round's scale multiplies both, so a piece that reads more keeps no more.
const keptByteCost = 512

func siftRoom(t *tuning) int { return 128 * t.segmentTuples }

func (s *siftPiece) run(v *view) error {
	_, err := s.blocks.read(v, s.planned.end, s.read)
	return err
}

// read is a partVisitor.
func (s *siftPiece) read(p *packed, removed mask, part stretch) bool {
	ranges, sieve, limit := s.pattern.LaterRanges(), newSieve(s.pattern), p.slot(part.end)
	before, examined, last := len(s.matches), 0, 0
	for first, stop := removed.liveRun(p.slot(part.from), limit); first < stop; first, stop = removed.liveRun(stop, limit) {
		batch := p.tuples(first, stop)
		if len(ranges) > 0 {
			s.column = tuple.AppendOrdinals(s.column[:0], batch, ranges[0].Field)
		}
		for slot := first; slot < stop; slot++ {
			if len(ranges) > 0 && !ranges[0].Has(s.column[slot-first]) {
				continue
			}
			if t := p.tuples(slot, slot+1); !sieve.rejects(t) && s.pattern.Matches(t) {
				s.matches, s.used = append(s.matches, siftedMatch{p.seq(slot), bytes.Clone(t)}), s.used+s.keptCost*len(t)
			}
		}
		examined, last, s.used = examined+stop-first, stop-1, s.used+len(batch)
	}
	if len(s.matches) == before && examined > 0 {
		s.missed, s.barren = s.missed+uint64(examined), s.barren+uint64(examined)
		if s.sample == nil {
			s.sample = bytes.Clone(p.tuples(last, last+1))
		}
	}
	return s.used < s.room
}
