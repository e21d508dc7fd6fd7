package store

import "slices"

// skim reads a stretch of a bag's sealed blocks off the loop, and brings none into the cache.
// It may show tuples whose removal has not been saved.
type skim struct {
	// stretch is what is left to read.
	stretch
	// The blocks before storedEnd are read from source, and the later ones are unsaved.
	source    blockSource
	storedEnd uint64
	unsaved   []unsavedBlock
}

type unsavedBlock struct {
	packed
	removed mask
}

// partVisitor is shown the part of a block that lies in a stretch, and reports whether to go on.
// The block has rows, and is valid during the visit only.
type partVisitor = func(p *packed, removed mask, part stretch) (more bool)

func (b *bag) sealedEnd() uint64 {
	if last := b.openBlock(); last != nil {
		return last.lo
	}
	return b.tail
}

// newSkim takes a stretch that ends by sealedEnd.
func (b *bag) newSkim(of stretch) skim {
	s := skim{stretch: of, source: b.source(), storedEnd: b.durableEnd}
	for _, blk := range b.blocks[b.position(max(of.from, s.storedEnd)):] {
		if blk.first >= of.end {
			break
		}
		if blk.live > 0 && !blk.open {
			s.unsaved = append(s.unsaved, unsavedBlock{blk.packed, slices.Clone(blk.removed)})
		}
	}
	return s
}

// read goes on up to end, and reports false if visit has stopped it.
func (s *skim) read(v *view, end uint64, visit partVisitor) (more bool, err error) {
	more = true
	show := func(p *packed, removed mask) {
		if part := (stretch{max(s.from, p.first), min(end, p.end)}); part.from < part.end {
			p.openRows()
			s.from, more = part.end, visit(p, removed, part)
		}
	}
	if s.from < min(end, s.storedEnd) {
		var u unpacker
		err = scanStretch(v, s.source.blocks, s.from, s.storedEnd, func(blockEnd uint64, value []byte) (_ bool, err error) {
			var removed []byte
			if err = u.unpack(blockEnd, value); err == nil && s.source.masks != nil {
				removed, _, err = v.get(appendNumbers(slices.Clip(s.source.masks), blockEnd))
			}
			if err == nil {
				show(&u.packed, decodeMask(removed))
			}
			return more && blockEnd < end, err
		})
	}
	for i := 0; i < len(s.unsaved) && more && err == nil; i++ {
		rows := s.unsaved[i].packed // Opening a copy lets go of its rows at once.
		show(&rows, s.unsaved[i].removed)
	}
	if more {
		s.from = max(s.from, end)
	}
	return more, err
}
