package store

import (
	"bytes"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Precut is tuples of one signature that were copied and measured off the loop. Unless
// they are few, appending them takes constant time. Each Precut is appended at most once.
type Precut struct {
	// Count is how many tuples there are.
	Count int
	// block has no starts if the tuples are too few for a block of their own.
	block packed
}

// Tuples are mixed, and valid until the bag that they were appended to changes again.
func (p *Precut) Tuples() []byte { return p.block.data }

// Precut copies a mixed batch of count checked tuples of one signature into pieces. It may be called off the loop.
func (s *Shard) Precut(count int, batch []byte) []Precut {
	e := s.owner
	if len(batch) < e.tuning.blockBytes/2 {
		return []Precut{{count, packed{data: bytes.Clone(batch)}}}
	}
	pieces := make([]Precut, 0, len(batch)/e.tuning.blockBytes+2)
	for len(batch) > 0 {
		// The last block gets no more room than it needs, since the next batch will seal it.
		each := len(batch)/max(count, 1) + 1
		slots := min(max(e.tuning.blockBytes/each, 1), e.tuning.blockTuples, count)
		var p packed
		if tuple.StartsWithColumns(batch) {
			p.data, p.starts = e.closedBuffers(slots * each)
		} else {
			p.data, p.starts = e.buffers(slots*each, slots)
		}
		batch = p.fill(batch, &e.tuning)
		pieces, count = append(pieces, Precut{p.slots(), p}), count-p.slots()
	}
	return pieces
}

// AppendPrecut is Append for a Precut, whose memory it may keep.
func (s *Shard) AppendPrecut(k BagKey, p *Precut) (first uint64) {
	if p.block.starts == nil || s.dead {
		return s.Append(k, p.Count, p.Tuples())
	}
	b := s.bagToFill(k)
	first = b.tail
	b.appendBlock(p.block)
	s.appended += b.tail - first
	return first
}

// appendBlock makes p the open block, and numbers its tuples.
func (b *bag) appendBlock(p packed) {
	last := b.openBlock()
	switch {
	case last == nil:
		last = b.addBlock()
	case last.live == 0:
		b.shard().engine.recycle(last)
	default:
		// It may have been saved inside the bag's record, which has room only for an open block.
		last.open, last.dirty = false, true
		b.accountBlock(last)
		last = b.addBlock()
	}
	p.first, p.end = b.tail, b.tail+uint64(p.slots())
	last.packed, last.live, last.dirty = p, p.slots(), true
	b.live, b.tail = b.live+uint64(p.slots()), p.end
	b.resize(p.rowBytes())
	b.accountBlock(last)
	b.markDirty()
}
