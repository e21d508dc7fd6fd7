package store

import (
	"slices"

	"github.com/minio/minlz"
)

// blockSource is all that is needed to read one bag's blocks from a view, on the
// loop or off it.
type blockSource struct {
	blocks, masks []byte // key prefixes; masks is nil if there are none
}

func (b *bag) source() blockSource {
	src := blockSource{blocks: b.diskKey(kindBlock)}
	if b.masked {
		src.masks = b.diskKey(kindMask)
	}
	return src
}

// read visits, in order, the stored blocks that end in (from, limit], until
// visit returns false.
func (src blockSource) read(v *view, from, limit uint64, visit func(*block) bool) error {
	var failure error
	lower, upper := appendNumbers(slices.Clip(src.blocks), from+1), appendNumbers(slices.Clip(src.blocks), limit+1)
	err := v.scan(lower, upper, func(key, value []byte) bool {
		var blk *block
		if blk, failure = src.decode(v, lastNumber(key), value); failure != nil {
			return false
		}
		blk.lo, from = min(from, blk.first), blk.end
		return visit(blk)
	})
	if failure != nil {
		return failure
	}
	return err
}

func (src blockSource) decode(v *view, end uint64, value []byte) (*block, error) {
	value, err := minlz.Decode(nil, value)
	if err != nil {
		return nil, damaged("a compressed block")
	}
	p, err := decodePacked(end, value)
	if err != nil {
		return nil, err
	}
	blk := &block{packed: p, live: p.slots(), stored: true}
	if src.masks == nil {
		return blk, nil
	}
	value, _, err = v.get(appendNumbers(slices.Clip(src.masks), end))
	blk.removed = decodeMask(value)
	if blk.live -= blk.removed.count(); blk.live <= 0 {
		return nil, damaged("a block's mask")
	}
	return blk, err
}

// load makes blocks[i] cover seq, which lies before it and after blocks[i-1].
// It reports false if the bag has nothing from seq on.
func (b *bag) load(i int, seq uint64) bool {
	e := b.shard().engine
	var found *block
	if limit := b.holeEnd(i); seq < limit {
		e.coldReads++
		e.fail(b.source().read(e.view, seq, limit, func(blk *block) bool {
			found = blk
			return false
		}))
	}
	switch {
	case found != nil:
		b.insert(i, found)
		b.noteColdRead(i)
	case i == len(b.blocks):
		b.insert(i, &block{packed: packed{first: b.tail, end: b.tail}, lo: seq})
	default:
		b.blocks[i].lo = seq
	}
	return e.Err() == nil
}

// holeEnd returns how far the disk can hold blocks that come before blocks[i].
func (b *bag) holeEnd(i int) uint64 {
	if i < len(b.blocks) {
		return min(b.durableEnd, b.blocks[i].lo)
	}
	return b.durableEnd
}

func (b *bag) insert(i int, blk *block) {
	b.blocks = slices.Insert(b.blocks, i, blk)
	b.accountBlock(blk)
}

// adopt adds blocks that were read off the loop, except where memory knows better.
// saves is the bag's from before they were read.
func (b *bag) adopt(found []*block, saves uint64) {
	// After a checkpoint, memory may no longer hide what was read.
	if b.place == nil || b.saves != saves {
		return
	}
	for _, blk := range found {
		i := b.position(blk.end - 1)
		if blk.end <= b.head || i < len(b.blocks) && b.blocks[i].lo < blk.end {
			continue
		}
		if i > 0 {
			blk.lo = max(blk.lo, b.blocks[i-1].end)
		}
		blk.used = true
		b.insert(i, blk)
	}
}
