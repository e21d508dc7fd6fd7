package store

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/protocol/wire"
)

// Bulk records are numbered like tuples, never change and never return, so they are mended in the same way. Their
// total size stands in for a bag's count. That does not show an empty record, so none is taken from another replica. One
// that the other lacks is freed later in the log, and its owner never has to read it.

// BulkBytesPrefix and a space's ID make the key of a record in space 0. Under it, the owner of a shard keeps the size
// of the pieces in that space's bulk records, each of which is a [wire.PieceTuple]. It is an unsigned varint, and absent if zero.
const BulkBytesPrefix = "Vb"

var emptyPieceBytes = len(wire.PieceTuple(nil))

// mendedBulk is the bulk records of one space.
type mendedBulk struct {
	space uint64
	// The numbers in [next, end) are still to be copied. holeEnd is above next while records are wanted.
	next, end, holeEnd uint64
	copiedBytes        uint64
	hadHole            bool
}

func (m *Mender) listBulk() error {
	saved, err := decodeShard(nil, m.from.home.group, m.from.record)
	if err != nil {
		return err
	}
	for _, space := range slices.Sorted(maps.Keys(saved.spaces)) {
		m.bulk = append(m.bulk, mendedBulk{space: space, end: saved.appended + 1})
	}
	return nil
}

func (b *mendedBulk) want() []byte {
	if b.holeEnd <= b.next {
		return nil
	}
	return appendSized(appendVarints(nil, b.next, b.holeEnd), appendNumbers(nil, b.space))
}

// scanBulk passes over freed records. If their list is damaged, it can read none, so all come from the other replica.
func (x *Exporter) scanBulk(v *view, space, from, end uint64, visit func(number uint64, value []byte) bool) error {
	if err := x.freed.read(v, x.home, space); err != nil {
		return err
	}
	return v.scan(x.home.bulkKey(nil, space, from), x.home.bulkKey(nil, space, end), func(key, value []byte) bool {
		return has(x.freed.numbers, lastNumber(key)) || visit(lastNumber(key), value)
	})
}

// readBulk uses a new view each time, since one that has met damage stays failed.
func (m *Mender) readBulk(b *mendedBulk, from uint64, visit func(number uint64, value []byte) bool) error {
	v := m.from.view.disk.newView()
	defer v.close()
	return m.from.scanBulk(v, b.space, from, b.end, visit)
}

func (m *Mender) addBulk(b *mendedBulk, number uint64, value []byte) {
	m.to.put(kindBulk, m.to.home.bulkKey(nil, b.space, number)[homeBytes:], value)
	b.next, b.copiedBytes, m.to.unchecked = number+1, b.copiedBytes+uint64(len(value)-emptyPieceBytes), m.to.unchecked+len(value)
}

// copyBulk goes on until the space's end, a hole, or a limit on the Importer's unchecked bytes.
func (m *Mender) copyBulk(b *mendedBulk, limit int) error {
	more := true
	err := m.readBulk(b, b.next, func(number uint64, value []byte) bool {
		m.addBulk(b, number, value)
		more = m.to.unchecked < limit
		return more
	})
	switch {
	case err != nil && unlessDamage(err) == nil:
		return m.measureBulkHole(b)
	case err != nil || !more:
		return err
	}
	if m.bulk = m.bulk[1:]; !b.hadHole {
		return nil
	}
	record, _, err := m.from.view.get(m.from.home.recordKey(0, string(appendNumbers([]byte(BulkBytesPrefix), b.space))))
	if bytes, _ := binary.Uvarint(record); err == nil && bytes != b.copiedBytes {
		return errOtherTuples
	}
	return err
}

// measureBulkHole leaps past the hole, and then halves the distance to the last number that failed.
func (m *Mender) measureBulkHole(b *mendedBulk) (failure error) {
	isReadable := func(from uint64) bool {
		err := m.readBulk(b, from, func(uint64, []byte) bool { return false })
		if unlessDamage(err) != nil {
			failure = err
		}
		return err == nil || from == b.end
	}
	const growth = 16
	bad, good := b.next, min(b.next+1, b.end)
	for !isReadable(good) {
		bad, good = good, min(b.next+growth*(good-b.next), b.end)
	}
	for good-bad > 1 {
		if middle := bad + (good-bad)/2; isReadable(middle) {
			good = middle
		} else {
			bad = middle
		}
	}
	b.holeEnd, b.hadHole = good, true
	return failure
}

func (m *Mender) fillBulk(b *mendedBulk, supply []byte) error {
	d := decoder{rest: supply}
	end := d.number()
	if d.bad || end <= b.next || end > b.holeEnd {
		return errBadChunk
	}
	for len(d.rest) > 0 {
		switch number, value := d.number(), d.bytes(); {
		case d.bad || number < b.next || number >= end:
			return errBadChunk
		case len(value) <= emptyPieceBytes:
			return errOtherTuples
		default:
			m.addBulk(b, number, value)
		}
	}
	b.next = end
	return nil
}

// supplyBulk refuses unless the shard has given out all the wanted numbers.
func (x *Exporter) supplyBulk(space, from, end uint64, maxBytes int) (supply []byte, err error) {
	saved, err := decodeShard(nil, x.home.group, x.record)
	if err != nil || saved.appended+1 < end {
		return nil, errors.Join(errLacksTuples, err)
	}
	err = x.scanBulk(x.view, space, from, end, func(number uint64, value []byte) bool {
		if supply = appendSized(appendVarints(supply, number), value); len(supply) >= maxBytes {
			end = number + 1
		}
		return len(supply) < maxBytes
	})
	return append(appendVarints(nil, end), supply...), err
}
