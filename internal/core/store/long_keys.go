package store

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/cockroachdb/crlib/crbytes"
	"github.com/cockroachdb/pebble/v2"
)

// A bag's key holds a whole first field, and Pebble keeps the first and last keys of every table in memory.
// So a long key is stored as its stem and a short label, and goes whole into the value. The keys with one stem
// are a family. Their labels (labels.go) sort as they do, so a key is found by bisection, and a view shows only
// whole keys. See journal/storage/long-keys.md.
//
// Releases before 0.3 stored long keys as they are. A family that has such a key stays so until it is empty.

const stemBytes = 1 << 10

// labelled begins a value that holds its key. A bag's own value begins with its ID, which is never 0.
const labelled = 0

func isLong(key []byte) bool { return len(key) > stemBytes && kind(key[0]) == kindBag }

func holdsKey(value []byte) bool { return len(value) > 0 && value[0] == labelled }

// wholePair returns the key and value that a stored pair stands for.
func wholePair(stored, value []byte) (_, _ []byte, err error) {
	if !isLong(stored) || !holdsKey(value) {
		return stored, value, nil
	}
	d := decoder{rest: value[1:]}
	key := d.bytes()
	if !bytes.HasPrefix(key, stored[:stemBytes]) || !isLabel(stored[stemBytes:]) {
		return nil, nil, damaged("a bag's long key")
	}
	return key, d.rest, nil
}

// withLabel returns the edit as it is stored under a label.
func (ed edit) withLabel(label []byte) edit {
	if ed.value != nil {
		ed.value = append(appendSized(append(make([]byte, 0, len(ed.key)+len(ed.value)+8), labelled), ed.key), ed.value...)
	}
	ed.key = slices.Concat(ed.key[:stemBytes], label)
	return ed
}

// standing is where a long key stands in its family.
type standing struct {
	// below is the label of the last key before it, and from that of the first one that is not. Either may be nil.
	below, from []byte
	// isFound says that from is its own label, and isWhole that its family has no labels.
	isFound, isWhole bool
}

func (s *standing) hasLabels() bool { return s.below != nil || s.from != nil }

// locate bisects the labels of a key's family. It changes the iterator's bounds.
func locate(it *pebble.Iterator, key []byte) (s standing, err error) {
	stem := key[:stemBytes]
	it.SetBounds(slices.Concat(stem, []byte{0}), prefixEnd(stem))
	for isValid := it.First(); isValid; {
		value, err := it.ValueAndErr()
		if err != nil || !holdsKey(value) {
			return standing{isWhole: true}, err
		}
		whole, _, err := wholePair(it.Key(), value)
		if err != nil {
			return s, err
		}
		label, order := slices.Clone(it.Key()[stemBytes:]), bytes.Compare(whole, key)
		if order < 0 {
			s.below = label
		} else {
			s.from, s.isFound = label, order == 0
		}
		isValid = !s.isFound && s.below != nil && s.seekBetween(it, stem)
	}
	return s, it.Error()
}

// seekBetween goes to a key between below and from, if there is one. It picks the first after the highest
// bit in which such keys differ, so the gaps between labels cost no steps.
func (s *standing) seekBetween(it *pebble.Iterator, stem []byte) bool {
	if !it.SeekGE(slices.Concat(stem, s.below, []byte{0})) || bytes.Equal(it.Key()[stemBytes:], s.from) {
		return false
	}
	first := slices.Clone(it.Key())
	if s.from == nil {
		return it.Last()
	}
	if !it.SeekLT(slices.Concat(stem, s.from)) {
		return false
	}
	last := it.Key()
	at := crbytes.CommonPrefix(first, last)
	if at == len(first) {
		return true
	}
	lowBits := bits.Len8(first[at]^last[at]) - 1
	return it.SeekGE(append(first[:at], last[at]>>lowBits<<lowBits))
}

// shortenKeys returns edits as they are stored. It must run in the write that applies them. New families
// get labels only if it shortens.
func (d *disk) shortenKeys(edits []edit, shortens bool) ([]edit, error) {
	var long []edit
	edits = slices.DeleteFunc(edits, func(ed edit) bool {
		if isLong(ed.key) {
			long = append(long, ed)
		}
		return isLong(ed.key)
	})
	if len(long) == 0 {
		return edits, nil
	}
	slices.SortFunc(long, func(a, b edit) int { return bytes.Compare(a.key, b.key) })
	v := d.newView()
	defer v.close()
	// The new keys of one gap get their labels together, so that they share it evenly.
	var gap standing
	var added []edit
	labelAdded := func() {
		labels := labelsBetween(gap.below, gap.from, len(added))
		for _, ed := range added {
			edits = append(edits, ed.withLabel(labels.next()))
		}
		added = added[:0]
	}
	for _, ed := range long {
		switch s, err := locate(v.ranges, ed.key); {
		case err != nil:
			d.fail(err)
			return nil, d.err()
		case s.isFound:
			edits = append(edits, ed.withLabel(s.from))
		case s.isWhole || !s.hasLabels() && !shortens:
			edits = append(edits, ed)
		case ed.value != nil:
			if len(added) > 0 && (!isSameFamily(added[0].key, ed.key) || !bytes.Equal(s.from, gap.from)) {
				labelAdded()
			}
			gap, added = s, append(added, ed)
		}
	}
	labelAdded()
	return edits, nil
}

func isSameFamily(a, b []byte) bool { return bytes.Equal(a[:stemBytes], b[:stemBytes]) }

// labeller shortens the keys of a state that begins empty, and is written in order.
type labeller struct {
	shortens bool
	labels   *labelSeries
}

func (l *labeller) shorten(ed edit) edit {
	if !l.shortens || !isLong(ed.key) {
		return ed
	}
	if l.labels == nil {
		l.labels = labelsBetween(nil, nil, 0)
	}
	return ed.withLabel(l.labels.next())
}

// storedKey returns what stands for key on the disk. If key is surely absent, that serves only as a bound.
func (v *view) storedKey(key []byte) (stored []byte, isAbsent bool, err error) {
	if !isLong(key) {
		return key, false, nil
	}
	it := cloneIterator(v.points)
	s, err := locate(it, key)
	_ = it.Close() // It only repeats err.
	switch stem := key[:stemBytes]; {
	case s.from != nil:
		return slices.Concat(stem, s.from), !s.isFound, err
	case s.isWhole:
		return key, false, err
	default:
		return prefixEnd(stem), true, err
	}
}
