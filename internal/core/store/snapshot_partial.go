package store

import (
	"encoding/binary"
	"errors"
	"math"
)

// A partial snapshot is for a replica whose own checkpoint is no older than some Base. A block of tuples from before
// that base is only a reference, which lists those that are still live. A tuple never changes and its number is never
// reused, so each of them was live in between too, and the receiver finds it in its own checkpoint.

// kindReference is in partial snapshots only.
const kindReference kind = 126

var errLacksTuples = errors.New("store: a partial snapshot refers to tuples that this replica does not have")

// bagName is the space and the ID with which a bag's blocks, masks and digests begin.
type bagName [2]uint64

type oldBag struct {
	key      BagKey
	source   blockSource
	firstNew uint64
}

// LeaveOut makes the snapshot partial. It is called on the loop, before the first chunk.
func (x *Exporter) LeaveOut(since *Base) { x.since, x.oldBags = since.clone(), map[bagName]oldBag{} }

// oldBagOf must see each pair of the export. It returns the bag if the pair is a block, mask or digest from before the base.
func (x *Exporter) oldBagOf(k kind, key, value []byte) (old oldBag, ok bool) {
	switch {
	case x.since == nil, k == kindRecord:
		return old, false
	case k != kindBag:
		old, ok = x.oldBags[bagName{binary.BigEndian.Uint64(key), binary.BigEndian.Uint64(key[spaceBytes:])}]
		return old, ok && lastNumber(key) <= old.firstNew
	}
	var b bag
	// A long key would make each reference as large as its block. A damaged record is sent as it is.
	if _, err := b.decodeCounts(value); err == nil && b.storedEnd > b.head && len(key) <= mostReferredKeyBytes {
		k := BagKey(key)
		x.oldBags[bagName{k.Space(), b.id}] = oldBag{k, b.sourceIn(x.home, k.Space()), x.since.firstNew(k)}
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
	reference := appendSized(appendVarints(nil, blk.end-blk.first), []byte(old.key))
	return appendPair(chunk, kindReference, key, append(reference, live.encode()...)), nil
}

// ImportPartial is Import for a snapshot whose base is no later than the shard's last checkpoint.
func (s *Shard) ImportPartial() (*Importer, error) {
	im, err := s.engine.Import(s.home.group)
	if err == nil {
		im.own, err = s.Export()
	}
	return im, err
}

func (im *Importer) closeOwn() {
	if im.own != nil {
		im.own.Close()
		im.own = nil
	}
}

// resolve returns the block that a reference stands for, from the checkpoint of x.
func (x *Exporter) resolve(key, reference []byte) (*packed, error) {
	d := decoder{rest: reference}
	width, bagKey, live := d.number(), BagKey(d.bytes()), decodeMask(d.rest)
	if d.bad || len(key) != 3*8 || len(bagKey) < signatureStart || width > min(lastNumber(key), math.MaxUint16) {
		return nil, errBadChunk
	}
	p := &packed{first: lastNumber(key) - width, end: lastNumber(key)}
	err := x.visitBlocks(bagKey, p.first, func(own *block) bool {
		own.openRows()
		for seq := max(own.first, p.first); seq < min(own.end, p.end); seq++ {
			offset := int(seq - p.first)
			if t := own.tupleAt(seq); t != nil && live.next(offset, offset+1, true) == offset {
				p.starts, p.offsets, p.data = append(p.starts, uint16(len(p.data))), append(p.offsets, uint16(offset)), append(p.data, t...)
			}
		}
		return own.end < p.end
	})
	if err != nil {
		x.view.disk.fail(err)
		return nil, classify(err)
	}
	if p.slots() == 0 || p.slots() != live.count() {
		return nil, errLacksTuples
	}
	return p, nil
}

// visitBlocks visits, in order, a saved bag's blocks that end after from, until visit returns false.
func (x *Exporter) visitBlocks(k BagKey, from uint64, visit func(*block) bool) error {
	value, found, err := x.view.get(x.home.bagKey(k))
	if !found {
		return err
	}
	b, err := decodeBag(value)
	if err != nil {
		return err
	}
	err = b.sourceIn(x.home, k.Space()).read(x.view, from, b.storedEnd, visit)
	if last := b.openBlock(); last != nil {
		visit(last)
	}
	return err
}
