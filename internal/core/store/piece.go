package store

import (
	"bytes"
	"math/bits"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// piece makes one run of an index, on the loop or as one core's share of a round.
type piece struct {
	fields indexed
	// from is where the run begins. The piece stops short once it has read room tuples.
	from         uint64
	room, tuples int
	entries      []entry

	hasher *hasher
	column []tuple.Ordinal
}

// read makes the entries of a skim, which it leaves where it has stopped. It reads no block whose digest will do.
func (s *piece) read(v *view, blocks *skim) (err error) {
	for more := true; more && blocks.from < blocks.end && err == nil; {
		bareEnd := blocks.end
		if !s.fields.isOrdered() {
			bareEnd, more, err = blocks.readDigests(v, uint64(s.fields), s.addDigest)
		}
		if more && err == nil {
			more, err = blocks.read(v, bareEnd, s.add)
		}
	}
	return err
}

// add is a partVisitor.
func (s *piece) add(p *packed, removed mask, part stretch) bool {
	limit, blockStart := p.slot(part.end), len(s.entries)
	for first, stop := removed.liveRun(p.slot(part.from), limit); first < stop; first, stop = removed.liveRun(stop, limit) {
		for i, key := range s.keysOf(p, first, stop) {
			s.addKey(key, p.seq(first+i), blockStart)
		}
		s.tuples += stop - first
	}
	return s.tuples < s.room
}

// keysOf returns the keys of some slots, which are valid until the next call.
func (s *piece) keysOf(p *packed, first, stop int) []tuple.Ordinal {
	s.column = s.column[:0]
	if s.fields.isOrdered() {
		s.column = tuple.AppendOrdinals(s.column, p.tuples(first, stop), s.fields.field())
		return s.column
	}
	// Neighbours often agree up to the last indexed field, as the results of one job do.
	var known []byte
	var hash uint32
	for i := first; i < stop; i++ {
		if t := p.tuples(i, i+1); known == nil || !bytes.HasPrefix(t, known) {
			_, at := tuple.Header(t)
			known, hash = t[:tuple.SkipFields(t, at, bits.Len64(uint64(s.fields)))], s.hasher.ofTuple(t, uint64(s.fields))
		}
		s.column = append(s.column, tuple.Ordinal(hash))
	}
	return s.column
}

// addKey lengthens the last entry if it can, but never across blocks. This block's entries begin at blockStart.
func (s *piece) addKey(key tuple.Ordinal, seq uint64, blockStart int) {
	offset := uint32(seq - s.from)
	if last := len(s.entries) - 1; last >= blockStart && s.entries[last].key == key {
		s.entries[last].span = offset + 1 - s.entries[last].offset
	} else {
		s.entries = append(s.entries, entry{key, offset, 1})
	}
}

// addDigest is add for the block that d describes.
func (s *piece) addDigest(d *digest, part stretch) bool {
	blockStart, isWhole := len(s.entries), uint64(d.slots()) == d.end-d.first
	for i := range d.slots() {
		key, seq := tuple.Ordinal(d.hash(i, uint64(s.fields))), d.first+uint64(i)
		if !isWhole { // A digest does not say which numbers are missing.
			s.entries = append(s.entries, entry{key, uint32(part.from - s.from), uint32(part.end - part.from)})
		} else if part.from <= seq && seq < part.end {
			s.addKey(key, seq, blockStart)
		}
	}
	s.tuples += d.slots()
	return s.tuples < s.room
}

// finish returns the run, which ends at end.
func (s *piece) finish(end uint64, pageSize int) *run {
	return newRun(s.fields, stretch{s.from, end}, sortEntries(s.entries), pageSize)
}
