package store

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// packed is a stretch of a bag's tuples, laid end to end in numbered slots.
// Once its block is sealed, the slices' contents never change, so a copy of the
// struct may be read off the loop.
type packed struct {
	first, end uint64   // every sequence number here is in [first, end)
	data       []byte   // the tuples
	starts     []uint16 // where each slot begins in data
	offsets    []uint16 // each slot's sequence number less first; nil if that is the slot
	// closed is set while data is a mixed batch, which has no starts; see columns.go.
	closed closedSize
}

func (p *packed) slots() int { return len(p.starts) + int(p.closed.slots) }

func (p *packed) seq(slot int) uint64 {
	if p.offsets != nil {
		slot = int(p.offsets[slot])
	}
	return p.first + uint64(slot)
}

// slot returns the first slot at or after seq, or slots() if there is none.
func (p *packed) slot(seq uint64) int {
	switch {
	case seq <= p.first:
		return 0
	case seq >= p.end:
		return p.slots()
	case p.offsets == nil:
		return int(seq - p.first)
	}
	slot, _ := slices.BinarySearch(p.offsets, uint16(seq-p.first))
	return slot
}

// tuples returns the slots [from, end), which must not be empty or closed.
func (p *packed) tuples(from, end int) []byte {
	// A drain asks for whole blocks, whose starts have long left the processor's cache.
	start, stop := 0, len(p.data)
	if from > 0 {
		start = int(p.starts[from])
	}
	if end < p.slots() {
		stop = int(p.starts[end])
	}
	return p.data[start:stop:stop]
}

// fillStep is how many tuples are measured at once, and so bounds those measured in vain at a block's end.
const fillStep = 64

// fill adds tuples from the front of a mixed batch while they fit, and returns the rest.
func (p *packed) fill(batch []byte, t *tuning) (rest []byte) {
	if p.isClosed() || p.slots() == 0 && tuple.StartsWithColumns(batch) {
		return p.fillClosed(batch, t)
	}
	for rest = p.fillRows(batch, t); tuple.StartsWithColumns(rest); {
		size, count, rowBytes := tuple.ColumnsHeader(rest)
		if p.slots()+count > t.blockTuples || int(p.end-p.first)+count > math.MaxUint16 || len(p.data)+rowBytes > t.blockBytes {
			break
		}
		// The rows are laid where fillRows will put them.
		p.data = slices.Grow(p.data, rowBytes)
		p.fillRows(tuple.AppendRows(p.data[len(p.data):], rest[:size]), t)
		rest = p.fillRows(rest[size:], t)
	}
	return rest
}

// fillRows is fill up to the first column block.
func (p *packed) fillRows(batch []byte, t *tuning) (rest []byte) {
	room := min(t.blockTuples-p.slots(), math.MaxUint16-int(p.end-p.first))
	used, like := 0, tuple.Layout{}
	for room > 0 && used < len(batch) && !tuple.StartsWithColumns(batch[used:]) {
		size, count := like.Run(batch[used:], min(room, fillStep))
		if size < 0 {
			panic("store: unchecked batch")
		}
		start := len(p.data) + used
		if start+count*size > t.blockBytes {
			count = max((t.blockBytes-start)/size, int(flagNumber(start == 0)))
			room = count
		}
		p.addSlots(start, size, count)
		used, room = used+count*size, room-count
	}
	p.data = append(p.data, batch[:used]...)
	return batch[used:]
}

// addSlots adds count slots of one size, the first of which begins at start.
func (p *packed) addSlots(start, size, count int) {
	starts := p.starts
	for i := range count {
		starts = append(starts, uint16(start+i*size))
	}
	for i := 0; p.offsets != nil && i < count; i++ {
		p.offsets = append(p.offsets, uint16(p.end-p.first)+uint16(i))
	}
	p.starts, p.end = starts, p.end+uint64(count)
}

func (p *packed) encode(dst []byte) []byte {
	dst = appendVarints(dst, p.end-p.first, uint64(p.slots()))
	if uint64(p.slots()) < p.end-p.first {
		previous := uint16(0)
		for _, offset := range p.offsets {
			dst = binary.AppendUvarint(dst, uint64(offset-previous))
			previous = offset
		}
	}
	return append(dst, p.data...)
}

// decodePacked reads an encoded block that ends at end, and keeps value. It may use up spare.
func decodePacked(end uint64, value []byte, spare []uint16) (packed, error) {
	d := decoder{rest: value}
	width, slots := d.number(), d.number()
	if d.bad || slots == 0 || slots > width || width > min(end, math.MaxUint16) {
		return packed{}, damaged("a block's header")
	}
	if slots == width && tuple.StartsWithColumns(d.rest) {
		return decodeClosed(end, width, d.rest)
	}
	p := packed{first: end - width, end: end, starts: slices.Grow(spare[:0], int(slots))[:slots]}
	if slots < width {
		p.offsets = make([]uint16, slots)
		offset := uint64(0)
		for i := range p.offsets {
			offset += d.number()
			p.offsets[i] = uint16(offset)
		}
	}
	p.data = d.rest
	start, like := 0, tuple.Layout{}
	for i := range p.starts {
		size := like.Size(p.data[start:])
		if size < 0 || start > math.MaxUint16 {
			return packed{}, damaged("a block's tuples")
		}
		p.starts[i] = uint16(start)
		start += size
	}
	if d.bad || start != len(p.data) {
		return packed{}, damaged("a block's length")
	}
	return p, nil
}
