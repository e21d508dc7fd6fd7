package store

import (
	"encoding/binary"
	"math"
)

// A freed list names the bulk records of one space that have been freed, but may still be on disk (batches.go).
// It is local. No snapshot has the list or those records, and no mending uses them.

// freedListsKey is how the keys of the lists begin. They lie among the masks, as those of a space that cannot exist.
func (h home) freedListsKey() []byte { return h.key(kindMask, math.MaxUint64, 0) }

func (h home) freedListKey(space uint64) []byte { return appendNumbers(h.freedListsKey(), space) }

// isFreedList takes the rest of a key after its home.
func isFreedList(k kind, key []byte) bool {
	return k == kindMask && binary.BigEndian.Uint64(key) == math.MaxUint64
}

// runLength is how many of the sorted numbers at the front follow one another.
func runLength(numbers []uint64) int {
	n := 1
	for n < len(numbers) && numbers[n] == numbers[n-1]+1 {
		n++
	}
	return n
}

// encodeFreed takes distinct numbers in order, and returns nil if there are none.
func encodeFreed(numbers []uint64) (list []byte) {
	for end := uint64(0); len(numbers) > 0; {
		n := runLength(numbers)
		list = appendVarints(list, numbers[0]-end, uint64(n))
		end, numbers = numbers[n-1]+1, numbers[n:]
	}
	return list
}

// mostFreed is far above what any list has. It bounds the memory that a malformed one takes.
const mostFreed = 1 << 28

func decodeFreed(list []byte) (numbers []uint64, err error) {
	d := decoder{rest: list}
	for next := uint64(0); len(d.rest) > 0; {
		gap, count := d.number(), d.number()
		if d.bad || count > uint64(mostFreed-len(numbers)) {
			return nil, damaged("a list of freed records")
		}
		for next += gap; count > 0; next, count = next+1, count-1 {
			numbers = append(numbers, next)
		}
	}
	return numbers, nil
}

// freedFilter hides freed records from a walk over one checkpoint. It reads each space's list as it gets there.
type freedFilter struct {
	space   uint64
	isRead  bool
	numbers []uint64
}

func (f *freedFilter) read(v *view, h home, space uint64) error {
	if f.isRead && f.space == space {
		return nil
	}
	list, _, err := v.get(h.freedListKey(space))
	if err != nil {
		return err
	}
	numbers, err := decodeFreed(list)
	*f = freedFilter{space, err == nil, numbers}
	return err
}

// hides takes the rest of a bulk record's key after its home.
func (f *freedFilter) hides(v *view, h home, key []byte) (bool, error) {
	err := f.read(v, h, binary.BigEndian.Uint64(key))
	return has(f.numbers, lastNumber(key)), err
}
