package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"
)

// A partial snapshot is for a replica whose own checkpoint is no older than some Base. A block of tuples from before
// that base is only a reference, which lists those that are still live. A tuple never changes and its number is never
// reused, so each of them was live in between too, and the receiver finds it in its own checkpoint.
// A bag that has lost tuples only at its head is dense. One reference then stands for a run of its blocks, which are not read.

// These are in partial snapshots only.
const kindBulkReference, kindReference kind = 125, 126

var errLacksTuples = errors.New("store: a partial snapshot refers to tuples that this replica does not have")

// bagName is the space and the ID with which a bag's blocks, masks and digests begin.
type bagName [2]uint64

type oldBag struct {
	key      BagKey
	source   blockSource
	firstNew uint64
	isDense  bool
	// referred is where a dense bag's next run begins.
	referred uint64
}

// LeaveOut makes the snapshot partial, given the encoded Base that was saved with its checkpoint. Call it before the first chunk.
func (x *Exporter) LeaveOut(base []byte) {
	since := decodeBase(base)
	x.firstNew, x.firstNewBulk, x.oldBags = since.firstNew, since.end, map[bagName]*oldBag{}
}

// Follow is LeaveOut with an earlier snapshot as the base. It calls next for that one's chunks, until it has seen the bags.
func (x *Exporter) Follow(next func(maxBytes int) (chunk []byte, last bool, err error)) error {
	tails := map[BagKey]uint64{}
	x.firstNew, x.oldBags = func(k BagKey) uint64 { return tails[k] }, map[bagName]*oldBag{}
	for number, last := uint64(0), false; !last; number++ {
		chunk, _, err := next(MostChunkBytes)
		if err != nil {
			return err
		}
		d, isLast, err := openChunk(chunk, number)
		if err != nil {
			return err
		}
		if last = isLast; number == 0 {
			earlier, err := decodeShard(nil, x.home.group, d.bytes())
			if err != nil {
				return err
			}
			x.firstNewBulk = earlier.appended + 1
		}
		for len(d.rest) > 0 {
			k, key, value := kind(d.number()), d.bytes(), d.bytes()
			if d.bad || k != kindBag {
				return nil
			}
			if b, ok := referableBag(key, value); ok {
				tails[BagKey(key)] = b.tail
			}
		}
	}
	return nil
}

// Measure estimates the snapshot that LeaveOut would give: its new blocks, and all that every snapshot repeats.
func (x *Exporter) Measure(base []byte) (blocks, repeated int64) {
	since := decodeBase(base)
	sizeFrom := func(prefix []byte, numbers ...uint64) int64 {
		size, _ := x.view.disk.db.EstimateDiskUsage(appendNumbers(slices.Clip(prefix), numbers...), prefixEnd(prefix))
		return int64(size)
	}
	for _, k := range snapshotKinds {
		if k != kindBlock && k != kindMask && k != kindDigest && k != kindBulk {
			repeated += sizeFrom(x.home.key(k))
		}
	}
	if saved, err := decodeShard(nil, x.home.group, x.record); err == nil {
		for space := range saved.spaces {
			blocks += sizeFrom(x.home.recordKey(space, bulkPrefix), since.end)
		}
	}
	bags := x.home.key(kindBag)
	// What cannot be read counts as empty, and fails the export itself.
	_ = x.view.scan(bags, prefixEnd(bags), func(key, value []byte) bool {
		if b, isReferable := referableBag(key[homeBytes:], value); b.storedEnd > b.head {
			k := BagKey(key[homeBytes:])
			if isReferable {
				b.head = max(b.head, since.firstNew(k))
			}
			blocks += sizeFrom(x.home.key(kindBlock, k.Space(), b.id), b.head+1)
		}
		return true
	})
	return blocks, repeated
}

// referableBag reports whether a bag has blocks for which references can stand. A long key would make
// each reference as large as its block. A damaged record is sent as it is.
func referableBag(key, value []byte) (b bag, ok bool) {
	_, err := b.decodeCounts(value)
	return b, err == nil && b.storedEnd > b.head && len(key) <= mostReferredKeyBytes
}

// oldBagOf must see each pair of the export. It returns the bag if the pair is a block, mask or digest from before the base.
func (x *Exporter) oldBagOf(k kind, key, value []byte) (old *oldBag, ok bool) {
	switch {
	case x.firstNew == nil, k == kindRecord, k == kindBulk:
		return old, false
	case k != kindBag:
		old, ok = x.oldBags[bagName{binary.BigEndian.Uint64(key), binary.BigEndian.Uint64(key[spaceBytes:])}]
		return old, ok && lastNumber(key) <= old.firstNew
	}
	if b, ok := referableBag(key, value); ok {
		k := BagKey(key)
		x.oldBags[bagName{k.Space(), b.id}] = &oldBag{k, b.sourceIn(x.home, k.Space()), x.firstNew(k), b.live == b.tail-b.head, b.head}
	}
	return old, false
}

const mostReferredKeyBytes = 4 << 10

func (old *oldBag) appendReference(chunk []byte, v *view, key, value []byte) ([]byte, error) {
	blk, err := old.source.decode(v, lastNumber(key), value)
	if err != nil {
		return nil, err
	}
	var live mask
	for i := blk.removed.next(0, blk.slots(), false); i < blk.slots(); i = blk.removed.next(i+1, blk.slots(), false) {
		offset := int(blk.seq(i) - blk.first)
		live.set(offset, offset+1)
	}
	return old.refer(chunk, key, blk.end-blk.first, live), nil
}

func (old *oldBag) refer(chunk, key []byte, width uint64, live mask) []byte {
	reference := appendSized(appendVarints(nil, width), []byte(old.key))
	return appendPair(chunk, kindReference, key, append(reference, live.encode()...))
}

// appendRun refers to about maxBytes of a dense bag's old blocks, judging by the first, which has this key and size.
// It returns where the export goes on, and the bytes that it has left out.
func (x *Exporter) appendRun(chunk []byte, old *oldBag, key []byte, size, maxBytes int) (_, resume []byte, bytes int, err error) {
	name, width := slices.Clip(key[:len(key)-8]), max(lastNumber(key), old.referred+1)-old.referred
	limit := min(lastNumber(key)+width*uint64(max(maxBytes, 0)/size), old.firstNew)
	if !x.view.points.SeekLT(appendNumbers(append(x.home.key(kindBlock), name...), limit+1)) {
		return nil, nil, 0, cmp.Or(x.view.points.Error(), damaged("a bag's blocks"))
	}
	first, end := old.referred, lastNumber(x.view.points.Key())
	if end > first {
		chunk, old.referred = old.refer(chunk, appendNumbers(name, end), end-first, nil), end
	}
	bytes = size * int((old.referred-first)/width)
	if x.tellsLeftOut && end > lastNumber(key) { // A backup acts on this figure, and the first block may be unlike the rest.
		blocks := slices.Clip(append(x.home.key(kindBlock), name...))
		if stored, err := x.view.disk.db.EstimateDiskUsage(appendNumbers(blocks, lastNumber(key)), appendNumbers(blocks, end)); err == nil {
			bytes = int(stored)
		}
	}
	return chunk, appendNumbers(name, end+1), bytes, nil
}

// earlierState has what a partial snapshot refers to. It is the replica's own checkpoint, or a backup's Layers.
type earlierState interface {
	// visitBlocks visits, in the order of their ends, a bag's blocks that end after from, until visit returns false.
	// stored is nil, or a value that has just the block's tuples.
	visitBlocks(k BagKey, from uint64, visit func(blk *block, stored []byte) bool) error
	bulkRecord(key []byte) (value []byte, found bool, err error)
	// fail is told of an error of those two, and returns the import's.
	fail(err error) error
	Close()
}

func (x *Exporter) fail(err error) error {
	x.view.disk.fail(err)
	return classify(err)
}

// ImportPartial is Import for a snapshot whose base is no later than the shard's last checkpoint.
func (s *Shard) ImportPartial() (*Importer, error) {
	im, err := s.owner.Import(s.home.group)
	if err != nil {
		return im, err
	}
	own, err := s.Export()
	if err == nil {
		im.own = own
	}
	return im, err
}

func (im *Importer) closeOwn() {
	if im.own != nil {
		im.own.Close()
		im.own = nil
	}
}

// resolve adds what a reference stands for from the earlier state. A run has no mask, and is cut as the own blocks are.
func (im *Importer) resolve(k kind, key, reference []byte) error {
	if k == kindBulkReference {
		return im.resolveBulk(key)
	}
	d := decoder{rest: reference}
	width, bagKey, live := d.number(), BagKey(d.bytes()), decodeMask(d.rest)
	isRun := len(d.rest) == 0
	if d.bad || len(key) != 3*8 || len(bagKey) < signatureStart || width > lastNumber(key) || !isRun && width > math.MaxUint16 {
		return errBadChunk
	}
	im.advance(kindBlock)
	first, end, lacking := lastNumber(key)-width, lastNumber(key), uint64(live.count())
	if isRun {
		lacking = width
	}
	p := &packed{first: first}
	addBlock := func(upTo uint64) {
		if p.end = upTo; p.slots() > 0 {
			lacking, im.unchecked = lacking-uint64(p.slots()), im.unchecked+len(p.data)
			im.key = appendNumbers(append(im.key[:homeBytes], key[:len(key)-8]...), upTo)
			im.tables.add(edit{key: im.key, block: p})
		}
		p = &packed{}
	}
	next := first
	err := im.own.visitBlocks(bagKey, first, func(own *block, stored []byte) bool {
		from := max(own.first, next)
		next = own.end
		// A block that is wanted whole keeps its columns, and is not compressed again.
		if stored != nil && from == own.first && (isRun && own.end <= end || from == first && own.end == end && lacking == uint64(own.slots())) {
			lacking, im.unchecked = lacking-uint64(own.slots()), im.unchecked+len(stored)
			im.key = appendNumbers(append(im.key[:homeBytes], key[:len(key)-8]...), own.end)
			im.tables.add(edit{key: im.key, value: stored})
			return own.end < end
		}
		if own.openRows(); isRun {
			p.first = from
		}
		for seq := from; seq < min(own.end, end); seq++ {
			offset := int(seq - p.first)
			if t := own.tupleAt(seq); t != nil && (isRun || live.next(offset, offset+1, true) == offset) {
				p.starts, p.offsets, p.data = append(p.starts, uint16(len(p.data))), append(p.offsets, uint16(offset)), append(p.data, t...)
			}
		}
		if isRun {
			addBlock(min(own.end, end))
		}
		return own.end < end
	})
	if err != nil {
		return im.own.fail(err)
	}
	if addBlock(end); lacking > 0 {
		return errLacksTuples
	}
	return nil
}

func (x *Exporter) visitBlocks(k BagKey, from uint64, visit func(blk *block, stored []byte) bool) error {
	value, found, err := x.view.get(x.home.bagKey(k))
	if !found {
		return err
	}
	b, err := decodeBag(value)
	if err != nil {
		return err
	}
	err = b.sourceIn(x.home, k.Space()).read(x.view, from, b.storedEnd, func(blk *block) bool { return visit(blk, nil) })
	if last := b.openBlock(); last != nil {
		visit(last, nil)
	}
	return err
}
