// Package stages remembers, for one shard, which patterns have had a job and which stages feed which.
//
// A bag gets its mark when its first tuple leaves, so tuples that only pile up cost nothing. A pattern that
// names part of a bag gets its own when it is seen to have a match. Marks last as long as their space.
// Each kind has a bound, past which the answer is "cannot tell", and never a wrong one.
package stages

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// These bounds are for one space on one shard. A family is the bags that have the same types.
const (
	bagsPerFamily = 4096
	// Once a space has bagsPerSpace marks, a family may still have leastPerFamily.
	bagsPerSpace, leastPerFamily = 16384, 16
	familiesPerSpace             = 1024
	patternsPerWitness           = 4096
)

// Witness is what has shown that a pattern had a match. Each has its own room, so that a program
// which takes or awaits its jobs one by one cannot crowd out the patterns of workers.
type Witness uint8

// The witnesses. The values are stored.
const (
	ByClaim Witness = iota
	ByTake
	ByWait
)

// recordKey is that of a space's marks, which go when the store drops the space.
const recordKey = "S"

// Records is the part of a shard's store that keeps the marks.
type Records interface {
	Get(space uint64, key string) ([]byte, bool)
	Put(space uint64, key string, value []byte)
}

// Marks are those of all the spaces of one replica. A space's are read when they are first needed.
type Marks struct {
	records Records
	spaces  map[uint64]*spaceMarks
	// last is the latest bag to be noted, and lastFamily is nil if there was no room for its family.
	last       store.BagKey
	lastFamily *family
}

// spaceMarks is a spaceRecord in memory.
type spaceMarks struct {
	spaceRecord
	byShape map[string]*family
	// fed has each link's Stage, parsed.
	fed             []*tuple.Pattern
	bags, linkBytes int
	isUnsaved       bool
}

// Open returns the marks that were last saved in records.
func Open(records Records) *Marks { return &Marks{records: records, spaces: map[uint64]*spaceMarks{}} }

func (m *Marks) of(space uint64) *spaceMarks {
	s := m.spaces[space]
	if s != nil {
		return s
	}
	s = &spaceMarks{byShape: map[string]*family{}}
	m.spaces[space] = s
	if value, ok := m.records.Get(space, recordKey); ok {
		if err := wire.Decode(value, &s.spaceRecord); err != nil {
			panic("stages: " + err.Error()) // It has passed its checksum.
		}
	}
	for _, f := range s.Families {
		s.byShape[f.Shape], s.bags = f, s.bags+len(f.Bags)
	}
	for _, l := range s.Links {
		s.index(l)
	}
	return s
}

// Save puts the marks that have changed into the records.
func (m *Marks) Save() {
	for _, space := range slices.Sorted(maps.Keys(m.spaces)) {
		if s := m.spaces[space]; s.isUnsaved {
			m.records.Put(space, recordKey, wire.Append(nil, &s.spaceRecord))
			s.isUnsaved = false
		}
	}
}

// DropSpace forgets a space whose records are being dropped.
func (m *Marks) DropSpace(space uint64) {
	delete(m.spaces, space)
	m.last, m.lastFamily = "", nil
}

// NoteBag is for a bag that has had a tuple. It is on every job's path, and only compares keys if the bag
// is the last one again, or if its family is full, as that of jobs which begin with an ID soon is.
func (m *Marks) NoteBag(bag store.BagKey) {
	if bag == m.last || m.lastFamily != nil && m.lastFamily.IsFull && bag.IsAlike(m.last) {
		return
	}
	s, signature := m.of(bag.Space()), bag.Signature()
	m.last, m.lastFamily = bag, s.family(signature.Shape())
	if m.lastFamily != nil && !m.lastFamily.IsFull {
		s.add(m.lastFamily, xxhash.Sum64(signature))
	}
}

// NoteHashes is NoteBag for bags of one shape, by the hashes of their signatures. Unless isAll is set, there were more.
func (m *Marks) NoteHashes(space uint64, shape string, hashes []uint64, isAll bool) {
	s := m.of(space)
	if f := s.family([]byte(shape)); f != nil {
		for _, hash := range hashes {
			s.add(f, hash)
		}
		f.IsFull = f.IsFull || !isAll
	}
}

// NoteLoss is for a space that may have had jobs in any bag.
func (m *Marks) NoteLoss(space uint64) { m.of(space).lose() }

func (s *spaceMarks) lose() { s.IsFull, s.isUnsaved = true, s.isUnsaved || !s.IsFull }

// family returns nil if there is no room for a new one.
func (s *spaceMarks) family(shape []byte) *family {
	f := s.byShape[string(shape)]
	switch {
	case f != nil:
	case len(s.Families) >= familiesPerSpace:
		s.lose()
	default:
		f = &family{Shape: string(shape)}
		s.Families, s.byShape[f.Shape], s.isUnsaved = append(s.Families, f), f, true
	}
	return f
}

func (s *spaceMarks) add(f *family, hash uint64) {
	at, found := slices.BinarySearch(f.Bags, hash)
	switch {
	case found:
		return
	case len(f.Bags) >= bagsPerFamily || s.bags >= bagsPerSpace && len(f.Bags) >= leastPerFamily:
		f.IsFull = true
	default:
		f.Bags, s.bags = slices.Insert(f.Bags, at, hash), s.bags+1
	}
	s.isUnsaved = true
}

// HasRoom reports whether NotePattern could add a mark. If not, its caller need not parse a pattern.
func (m *Marks) HasRoom(space uint64, by Witness) bool {
	return len(m.of(space).Patterns[by]) < patternsPerWitness
}

// NotePattern is for a pattern that has had a match. It needs no mark if that of its bag says as much.
func (m *Marks) NotePattern(space uint64, pattern *tuple.Pattern, by Witness) {
	s := m.of(space)
	if !m.HasRoom(space, by) || !pattern.Selective() && s.ofBags(pattern) == wire.PastSome {
		return
	}
	hash := HashPattern(space, pattern)
	if at, found := slices.BinarySearch(s.Patterns[by], hash); !found {
		s.Patterns[by], s.isUnsaved = slices.Insert(s.Patterns[by], at, hash), true
	}
}

// HashPattern is the same for every encoding of a pattern. It is part of the stored format.
func HashPattern(space uint64, pattern *tuple.Pattern) uint64 {
	var scratch [128]byte
	return xxhash.Sum64(tuple.AppendFields(binary.BigEndian.AppendUint64(scratch[:0], space), pattern.Fields))
}

// Past returns [wire.PastSome] only if a pattern has had a match, and [wire.PastNone] only if none has left this shard.
func (m *Marks) Past(space uint64, pattern *tuple.Pattern) uint8 {
	s := m.of(space)
	past := s.ofBags(pattern)
	if past == wire.PastSome {
		return past
	}
	hash := HashPattern(space, pattern)
	for _, hashes := range s.Patterns {
		if _, found := slices.BinarySearch(hashes, hash); found {
			return wire.PastSome
		}
	}
	return past
}

// ofBags is Past without the marks of patterns.
func (s *spaceMarks) ofBags(pattern *tuple.Pattern) uint8 {
	past := wire.PastNone
	if s.IsFull {
		past = wire.PastUnknown
	}
	for _, f := range s.Families {
		if pattern.AdmitsShape([]byte(f.Shape)) {
			if past = max(past, f.past(pattern)); past == wire.PastSome {
				break
			}
		}
	}
	return past
}

// past is for a pattern that admits the family's types.
func (f *family) past(pattern *tuple.Pattern) uint8 {
	if first := &pattern.Fields[0]; !first.Wild {
		var scratch [96]byte
		_, found := slices.BinarySearch(f.Bags, xxhash.Sum64(first.AppendKey(append(scratch[:0], f.Shape...))))
		switch {
		case !found && f.IsFull:
			return wire.PastUnknown
		case !found:
			return wire.PastNone
		}
	}
	if pattern.Selective() || pattern.Ranged != 0 { // The tuples that left may have had other values.
		return wire.PastUnknown
	}
	return wire.PastSome
}
