package store

import (
	"math"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// A block whose first tuples came as columns is closed: it keeps a mixed batch as it came, and knows only how many
// tuples that has. It is counted, saved and taken like that. It is opened, for good, when something needs a
// single row of it. Whether it is closed is local, so sizes are always given as those of rows.

// closedSize is the zero value unless a block is closed.
type closedSize struct{ slots, rowBytes uint16 }

func (p *packed) isClosed() bool { return p.closed.slots > 0 }

func (p *packed) rowBytes() int {
	if p.isClosed() {
		return int(p.closed.rowBytes)
	}
	return len(p.data)
}

// fillClosed is fill for a block that is closed, or about to be.
func (p *packed) fillClosed(batch []byte, t *tuning) (rest []byte) {
	slots, allRowBytes, used, like := p.slots(), p.rowBytes(), 0, tuple.Layout{}
	for used < len(batch) {
		size, count, rowBytes := like.Next(batch[used:])
		if slots > 0 && (slots+count > t.blockTuples || len(p.data)+used+size > t.blockBytes || allRowBytes+rowBytes > math.MaxUint16) {
			break
		}
		slots, allRowBytes, used = slots+count, allRowBytes+rowBytes, used+size
	}
	p.data, p.offsets = append(p.data, batch[:used]...), nil
	p.end, p.closed = p.first+uint64(slots), closedSize{uint16(slots), uint16(allRowBytes)}
	return batch[used:]
}

// unbounded lets one block take all the rows of a closed one.
var unbounded = tuning{blockTuples: math.MaxUint16, blockBytes: math.MaxUint16}

// openRows builds new slices, since the old ones may be shared with a copy.
func (p *packed) openRows() {
	if !p.isClosed() {
		return
	}
	rows := tuple.AppendRows(make([]byte, 0, p.rowBytes()), p.data)
	*p = packed{first: p.first, end: p.first, data: rows[:0], starts: make([]uint16, 0, p.slots())}
	p.fillRows(rows, &unbounded)
}

func (b *bag) openRows(blk *block) {
	if blk.isClosed() {
		blk.openRows()
		b.accountBlock(blk)
	}
}

// mixed returns the slots [from, end), which must not be empty, and their size as rows. It opens the block only if a column block would be cut.
func (b *bag) mixed(blk *block, from, end int) (batch []byte, rowBytes int) {
	if blk.isClosed() {
		if batch, rowBytes = blk.cutClosed(from, end); batch != nil {
			return batch, rowBytes
		}
		b.openRows(blk)
	}
	batch = blk.tuples(from, end)
	return batch, len(batch)
}

// cutClosed returns nil if a column block would be cut.
func (p *packed) cutClosed(from, end int) (batch []byte, rowBytes int) {
	if end-from == p.slots() {
		return p.data[:len(p.data):len(p.data)], p.rowBytes()
	}
	slot, at, start, like := 0, 0, -1, tuple.Layout{}
	for slot < end {
		if slot == from {
			start, rowBytes = at, 0
		}
		size, count, bytes := like.Next(p.data[at:])
		slot, at, rowBytes = slot+count, at+size, rowBytes+bytes
	}
	if start < 0 || slot > end {
		return nil, 0
	}
	return p.data[start:at:at], rowBytes
}

func (b *bag) appendRows(dst []byte, blk *block, from, end int) []byte {
	batch, _ := b.mixed(blk, from, end)
	if blk.isClosed() {
		return tuple.AppendRows(dst, batch)
	}
	return append(dst, batch...)
}

// decodeClosed is decodePacked for a block of this many tuples, which begin with columns.
func decodeClosed(end, slots uint64, data []byte) (packed, error) {
	found, allRowBytes, err := tuple.CheckMixed(data)
	if err != nil || uint64(found) != slots || allRowBytes > math.MaxUint16 {
		return packed{}, damaged("a block's columns")
	}
	return packed{first: end - slots, end: end, data: data, closed: closedSize{uint16(slots), uint16(allRowBytes)}}, nil
}
