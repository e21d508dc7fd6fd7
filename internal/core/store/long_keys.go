package store

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/crlib/crbytes"
	"github.com/cockroachdb/pebble/v2"
)

// A bag's key holds a whole first field, and Pebble keeps the first and last keys of every table in memory.
// So a long key is stored as its stem and a short label, and goes whole into the value. Labels sort as their
// keys do, and a view shows only whole keys. See journal/long-keys.md.
//
// The keys with one stem are a family, and a label is a key's path in the family's radix tree. Where keys part,
// the one that was there first goes straight on, and each other one takes a turn. A label lists only the turns,
// so that no key ever needs a new one:
//
//	turnDown, offset, symbol     to keys that have a lower symbol at this offset
//	straightOn                   the end of the label
//	turnUp, ^offset, symbol      to keys that have a higher one
//
// Releases before 0.3 stored long keys as they are. A family that has such a key stays so until it is empty.

const (
	stemBytes = 1 << 10
	turnBytes = 1 + 4 + 2
)

const turnDown, straightOn, turnUp byte = 0, 1, 2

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
	if !bytes.HasPrefix(key, stored[:stemBytes]) || (len(stored)-stemBytes)%turnBytes != 1 {
		return nil, nil, damaged("a bag's long key")
	}
	return key, d.rest, nil
}

// withTurn returns a path that goes on to the keys with this symbol at offset.
func withTurn(path []byte, direction byte, offset int, symbol uint16) []byte {
	order := uint32(offset)
	if direction == turnUp {
		order = ^order
	}
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(slices.Concat(path, []byte{direction}), order), symbol)
}

func ended(path []byte) []byte { return slices.Concat(path, []byte{straightOn}) }

// pathBefore returns a labelled key's stem and its turns before offset.
func pathBefore(stored []byte, offset int) []byte {
	end := stemBytes
	for ; end+turnBytes < len(stored); end += turnBytes {
		at := binary.BigEndian.Uint32(stored[end+1:])
		if stored[end] == turnUp {
			at = ^at
		}
		if int(at) >= offset {
			break
		}
	}
	return stored[:end]
}

// symbolAt is 0 at the end of a key, and otherwise one more than the byte there.
func symbolAt(key []byte, offset int) uint16 {
	if offset == len(key) {
		return 0
	}
	return uint16(key[offset]) + 1
}

// member is a key of a family.
type member struct {
	key, stored []byte
	isLabelled  bool
}

// relative is a member as compared with the key that is being placed.
type relative struct {
	stored     []byte
	isLabelled bool
	// shared is the offset at which the two part, and order is positive if this one is the lower.
	shared, order int
}

func (m member) relativeTo(key []byte) *relative {
	return &relative{slices.Clone(m.stored), m.isLabelled, crbytes.CommonPrefix(key, m.key), bytes.Compare(key, m.key)}
}

// labeller finds the places of long keys. Its first failure sticks.
type labeller struct {
	// disk is nil for a state that begins empty.
	disk *pebble.Iterator
	// shortens says that new families get labels.
	shortens bool
	// last was written after what disk shows. Keys are written in order, so earlier ones do not matter.
	last member
	err  error
}

// relativeIn returns a member that is stored in [lower, upper), or nil. One near the middle saves steps.
func (l *labeller) relativeIn(lower, middle, upper, key []byte) *relative {
	if bytes.Compare(lower, l.last.stored) <= 0 && bytes.Compare(l.last.stored, upper) < 0 {
		return l.last.relativeTo(key)
	}
	if l.disk == nil || l.err != nil {
		return nil
	}
	l.disk.SetBounds(lower, upper)
	if !l.disk.SeekGE(middle) && (l.disk.Error() != nil || !l.disk.SeekLT(middle)) {
		l.err = l.disk.Error()
		return nil
	}
	var whole, value []byte
	if value, l.err = l.disk.ValueAndErr(); l.err == nil {
		whole, _, l.err = wholePair(l.disk.Key(), value)
	}
	if l.err != nil {
		return nil
	}
	return member{whole, l.disk.Key(), holdsKey(value)}.relativeTo(key)
}

func (l *labeller) relativeOn(path, key []byte) *relative {
	return l.relativeIn(append(slices.Clip(path), turnDown), ended(path), prefixEnd(path), key)
}

// place returns what a long key is stored as, or would be. That sorts among the stored keys as key does, and is no other key's.
func (l *labeller) place(key []byte) (stored []byte, isLabelled bool) {
	switch near := l.relativeOn(key[:stemBytes], key); {
	case near == nil && l.shortens:
		return ended(key[:stemBytes]), true
	case near == nil || !near.isLabelled:
		return key, false
	default:
		return l.descend(near, key), true
	}
}

// descend goes from any member to ever closer ones, until it is at key or where key must turn off.
func (l *labeller) descend(near *relative, key []byte) []byte {
	for near.order != 0 {
		offset := near.shared
		path, symbol := pathBefore(near.stored, offset), symbolAt(key, offset)
		down, up, firstUp := withTurn(path, turnDown, offset, symbol), withTurn(path, turnUp, offset, symbol), withTurn(path, turnUp, offset, 0)
		if near = l.relativeOn(up, key); near == nil {
			near = l.relativeOn(down, key)
		}
		if near == nil {
			near = l.relativeIn(withTurn(path, turnDown, offset+1, 0), ended(path), firstUp, key)
		}
		switch {
		case near != nil && near.shared < offset:
			l.err = damaged("the label of a bag's long key")
			return key
		case near == nil: // Those that went straight on are gone, so only the other turns matter.
			if l.relativeIn(firstUp, firstUp, up, key) != nil {
				return ended(up)
			}
			return ended(down)
		case near.shared > offset || near.order == 0:
		case near.order > 0:
			return ended(up)
		default:
			return ended(down)
		}
	}
	return near.stored
}

// shorten returns an edit as it is stored. Edits must come in the order of their keys.
func (l *labeller) shorten(ed edit) edit {
	if !isLong(ed.key) {
		return ed
	}
	key := ed.key
	stored, isLabelled := l.place(key)
	if ed.key = stored; ed.value != nil && isLabelled {
		ed.value = append(appendSized(append(make([]byte, 0, len(key)+len(ed.value)+8), labelled), key), ed.value...)
	}
	// A deletion counts too, so that no later key of its write gets the same label.
	l.last = member{append(l.last.key[:0], key...), append(l.last.stored[:0], stored...), isLabelled}
	return ed
}

// shortenKeys changes edits into what is stored. It must run in the write that applies them.
func (d *disk) shortenKeys(edits []edit, shortens bool) error {
	var long []*edit
	for i := range edits {
		if isLong(edits[i].key) {
			long = append(long, &edits[i])
		}
	}
	if len(long) == 0 {
		return nil
	}
	slices.SortFunc(long, func(a, b *edit) int { return bytes.Compare(a.key, b.key) })
	v := d.newView()
	defer v.close()
	l := labeller{disk: v.ranges, shortens: shortens}
	for _, ed := range long {
		*ed = l.shorten(*ed)
	}
	d.fail(l.err)
	return d.err()
}

// storedKey returns what stands for key, or for a bound, on the disk.
func (v *view) storedKey(key []byte) ([]byte, error) {
	if !isLong(key) {
		return key, nil
	}
	l := labeller{disk: cloneIterator(v.points), shortens: true}
	stored, _ := l.place(key)
	_ = l.disk.Close() // It only repeats l.err.
	return stored, l.err
}
