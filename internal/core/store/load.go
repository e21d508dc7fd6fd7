package store

import (
	"cmp"
	"slices"

	"github.com/minio/minlz"
)

// blockSource is all that is needed to read one bag's blocks from a view, on the
// loop or off it.
type blockSource struct {
	blocks, masks, digests []byte // key prefixes; the last two are nil if there are none
}

func (b *bag) source() blockSource { return b.sourceIn(b.shard().home, b.space.id) }

// sourceIn is source for a bag that belongs to no shard.
func (b *bag) sourceIn(h home, space uint64) blockSource {
	src := blockSource{blocks: h.key(kindBlock, space, b.id)}
	if b.masked {
		src.masks = h.key(kindMask, space, b.id)
	}
	if b.digested {
		src.digests = h.key(kindDigest, space, b.id)
	}
	return src
}

// scanStretch visits, in order, the keys under prefix that end in a number in (from, limit],
// until visit returns false or an error.
func scanStretch(v *view, prefix []byte, from, limit uint64, visit func(end uint64, value []byte) (more bool, err error)) error {
	var failure error
	lower, upper := appendNumbers(slices.Clip(prefix), from+1), appendNumbers(slices.Clip(prefix), limit+1)
	err := v.scan(lower, upper, func(key, value []byte) (more bool) {
		more, failure = visit(lastNumber(key), value)
		return more && failure == nil
	})
	return cmp.Or(failure, err)
}

// read visits, in order, the stored blocks that end in (from, limit], until
// visit returns false.
func (src blockSource) read(v *view, from, limit uint64, visit func(*block) bool) error {
	return scanStretch(v, src.blocks, from, limit, func(end uint64, value []byte) (bool, error) {
		blk, err := src.decode(v, end, value)
		if err != nil {
			return false, err
		}
		blk.lo, from = min(from, blk.first), blk.end
		return visit(blk), nil
	})
}

// unpacker decodes stored blocks, each into the buffers of the last.
type unpacker struct {
	packed
	plain []byte
}

func (u *unpacker) unpack(end uint64, value []byte) (err error) {
	if u.plain, err = minlz.Decode(u.plain[:cap(u.plain)], value); err != nil {
		return damaged("a compressed block")
	}
	u.packed, err = decodePacked(end, u.plain, u.starts)
	return err
}

func (src blockSource) decode(v *view, end uint64, value []byte) (*block, error) {
	var u unpacker
	err := u.unpack(end, value)
	if err != nil {
		return nil, err
	}
	blk := &block{packed: u.packed, live: u.slots(), stored: true}
	if src.masks == nil {
		return blk, nil
	}
	value, _, err = v.get(appendNumbers(slices.Clip(src.masks), end))
	blk.removed = decodeMask(value)
	blk.live -= blk.removed.count()
	if blk.live <= 0 {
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
		if blk.end <= b.head {
			continue
		}
		i := b.position(blk.end - 1)
		if i > 0 {
			blk.lo = max(blk.lo, b.blocks[i-1].end)
		}
		switch {
		case i == len(b.blocks) || b.blocks[i].lo >= blk.end:
			blk.used = true
			b.insert(i, blk)
		case b.blocks[i].lo <= blk.first: // Memory has the block, but may not know of the empty stretch before it.
			b.blocks[i].lo = min(b.blocks[i].lo, blk.lo)
		}
	}
}
