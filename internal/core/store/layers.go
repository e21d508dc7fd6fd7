package store

import (
	"encoding/binary"
	"io"
	"sort"
)

// Scratch is an empty file.
type Scratch interface {
	io.Writer
	io.ReaderAt
}

// Layers holds all that the last layer of a chain may refer to (increment.go). The contents are in a scratch file,
// so the last layer is imported once, however many came before it.
type Layers struct {
	scratch Scratch
	size    int64
	blocks  map[BagKey][]layerBlock
	bulk    map[string]extent
	bundles map[contentHash]extent
	// bags names those of the layer that is being added.
	bags   map[bagName]BagKey
	pieces []byte
}

// extent is a range of the scratch file.
type extent struct{ offset, size int64 }

type layerBlock struct {
	extent
	end uint64
}

// NewLayers returns an empty chain.
func NewLayers(scratch Scratch) *Layers {
	return &Layers{scratch: scratch, blocks: map[BagKey][]layerBlock{}, bulk: map[string]extent{}, bundles: map[contentHash]extent{}}
}

// Add takes the chunks of all layers but the last, oldest first.
func (l *Layers) Add(chunk []byte, number uint64) error {
	if number == 0 {
		l.bags = map[bagName]BagKey{}
	}
	var kept []byte
	keep := func(value []byte) extent {
		if kept == nil {
			kept = make([]byte, 0, len(chunk))
		}
		kept = append(kept, value...)
		return extent{l.size + int64(len(kept)-len(value)), int64(len(value))}
	}
	_, _, err := visitChunk(chunk, number, func(k kind, key, value []byte) {
		if l.pieces != nil || k == kindPiece {
			if l.pieces = append(l.pieces, value...); k == kindPiece {
				return
			}
			value, l.pieces = l.pieces, nil
		}
		switch k {
		case kindBag:
			if b, ok := referableBag(key, value); ok {
				l.bags[bagName{BagKey(key).Space(), b.id}] = BagKey(key)
			}
		case kindBlock:
			// A live tuple below the end of a bag's blocks is in one of those, so only a block that goes further adds any.
			bag, ok := l.bags[bagName{binary.BigEndian.Uint64(key), binary.BigEndian.Uint64(key[spaceBytes:])}]
			if known := l.blocks[bag]; ok && (len(known) == 0 || known[len(known)-1].end < lastNumber(key)) {
				l.blocks[bag] = append(known, layerBlock{keep(value), lastNumber(key)})
			}
		case kindBulk:
			l.bulk[string(key)] = keep(value)
		case kindBundle:
			if len(value) > 0 {
				l.bundles[contentHash(key)] = keep(value)
			}
		default:
		}
	})
	if err != nil {
		return err
	}
	l.size += int64(len(kept))
	_, err = l.scratch.Write(kept)
	return err
}

func (l *Layers) read(e extent) ([]byte, error) {
	content := make([]byte, e.size)
	_, err := l.scratch.ReadAt(content, e.offset)
	return content, err
}

// visitBlocks may visit blocks that overlap, since replicas cut them differently.
func (l *Layers) visitBlocks(k BagKey, from uint64, visit func(blk *block, stored []byte) bool) error {
	blocks := l.blocks[k]
	for _, stored := range blocks[sort.Search(len(blocks), func(i int) bool { return blocks[i].end > from }):] {
		value, err := l.read(stored.extent)
		if err != nil {
			return err
		}
		blk, err := blockSource{}.decode(nil, stored.end, value)
		if err != nil || !visit(blk, value) {
			return err
		}
	}
	return nil
}

func (l *Layers) bulkRecord(key []byte) (value []byte, found bool, err error) {
	e, found := l.bulk[string(key)]
	if found {
		value, err = l.read(e)
	}
	return value, found, err
}

func (l *Layers) fail(err error) error { return err }

// Close leaves the scratch file to its owner.
func (l *Layers) Close() {}

// Upon makes the snapshot the last of these layers. Call it before the first chunk.
func (im *Importer) Upon(earlier *Layers) { im.own = earlier }

// unbundle adds a bundle's pairs.
func (im *Importer) unbundle(name, pairs []byte) (err error) {
	if len(pairs) == 0 {
		earlier, ok := im.own.(*Layers)
		if !ok || len(name) != len(contentHash{}) || earlier.bundles[contentHash(name)].size == 0 {
			return errLacksTuples
		}
		if pairs, err = earlier.read(earlier.bundles[contentHash(name)]); err != nil {
			return err
		}
	}
	for d := (decoder{rest: pairs}); len(d.rest) > 0; {
		k, key, value := kind(d.number()), d.bytes(), d.bytes()
		if d.bad || k < im.kind || k != kindBag && k != kindRecord {
			return errBadChunk
		}
		im.put(k, key, value)
	}
	return nil
}
