package store

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// A backup keeps a shard as a chain of layers. The first is a whole snapshot, and each later one leaves out what its parent has:
//
//   - The node leaves out old tuples and bulk records, as in any partial snapshot. That goes by their numbers, so any replica can do it.
//   - A Packer leaves out the other pairs that have not changed. It cuts them into bundles where their keys say so,
//     and gives only the hash of a bundle that the parent has too.
//
// layers.go puts a chain together again.

const (
	// kindBundle has a hash as its key, and as its value some pairs, or nothing if an earlier layer has them.
	kindBundle kind = 123
	// kindLeftOut is in each chunk that follows a parent. Its value is about how many bytes the chunk leaves out.
	kindLeftOut kind = 124

	// A bundle has bundlePairs pairs on average, and ends once it has mostBundleBytes.
	bundlePairs, mostBundleBytes = 64, 64 << 10
	// leftOutPerLayerByte is how many old bytes count as one of a chunk, which bounds the time for which it reads.
	leftOutPerLayerByte = 64
	// mostParentBags bounds a request. Any further bags are sent whole.
	mostParentBags = 16 << 10
)

type contentHash [16]byte

func hashContent(content []byte) contentHash {
	sum := sha256.Sum256(content)
	return contentHash(sum[:])
}

// Parent is what the next layer must know of the one before it.
type Parent struct {
	record []byte
	// bags has, for each bag with blocks, the hash of its key and the end of those blocks.
	bags    []byte
	count   int
	bundles map[contentHash]bool
}

// Read takes a layer's chunks in order, until it reports that it has enough.
func (p *Parent) Read(chunk []byte, number uint64) (enough bool, err error) {
	if number == 0 {
		p.bundles = map[contentHash]bool{}
	}
	record, last, err := visitChunk(chunk, number, func(k kind, key, value []byte) {
		switch k {
		case kindBundle:
			p.bundles[contentHash(key)] = true
		case kindBag:
			if b, ok := referableBag(key, value); ok && p.count < mostParentBags {
				name := hashContent(key)
				p.bags, p.count = appendVarints(append(p.bags, name[:]...), b.storedEnd), p.count+1
			}
		case kindRecord, kindPiece:
		default:
			enough = true
		}
	})
	if number == 0 {
		p.record = slices.Clone(record)
	}
	return enough || last, err
}

// Encode returns the argument of Exporter.FollowParent.
func (p *Parent) Encode() []byte { return append(appendSized(nil, p.record), p.bags...) }

// visitChunk visits a chunk's pairs. It returns the shard's record if the chunk is the first.
func visitChunk(chunk []byte, number uint64, visit func(k kind, key, value []byte)) (record []byte, last bool, err error) {
	d, last, err := openChunk(chunk, number)
	if err != nil {
		return nil, false, err
	}
	if number == 0 {
		record = d.bytes()
	}
	for len(d.rest) > 0 {
		k, key, value := kind(d.number()), d.bytes(), d.bytes()
		if d.bad || k == kindBundle && len(key) != len(contentHash{}) || k == kindBlock && len(key) != 3*8 {
			return nil, false, errBadChunk
		}
		visit(k, key, value)
	}
	return record, last, nil
}

// FollowParent leaves out the tuples and bulk records of an encoded Parent. The shard must have passed through
// that one's state, since another history gives the same numbers to other tuples. Call it before the first chunk.
func (x *Exporter) FollowParent(parent []byte) {
	d := decoder{rest: parent}
	earlier, err := decodeShard(nil, x.home.group, d.bytes())
	if err != nil {
		return
	}
	ends := map[contentHash]uint64{}
	for len(d.rest) > len(contentHash{}) && !d.bad {
		name := contentHash(d.rest)
		d.rest = d.rest[len(name):]
		ends[name] = d.number()
	}
	x.firstNew = func(k BagKey) uint64 { return ends[hashContent([]byte(k))] }
	x.firstNewBulk, x.oldBags, x.tellsLeftOut = earlier.appended+1, map[bagName]*oldBag{}, true
}

// Packer turns the chunks of one snapshot into those of a layer.
type Packer struct {
	// Parent is the one that the node was asked to follow, or nil. Pack clears it if the node has not.
	Parent *Parent
	// LeftOut is about how much larger a whole snapshot would be.
	LeftOut int64
	bundle  []byte
	// inPieces says that the next pair ends a split value.
	inPieces bool
}

// Pack checks the snapshot's next chunk, and returns the layer's.
func (p *Packer) Pack(chunk []byte, number uint64) (packed []byte, last bool, err error) {
	follows := false
	record, last, err := visitChunk(chunk, number, func(k kind, _, value []byte) {
		if k == kindLeftOut {
			bytes, _ := binary.Uvarint(value)
			follows, p.LeftOut = true, p.LeftOut+int64(bytes)
		}
	})
	if err != nil {
		return nil, false, err
	}
	packed = appendVarints(make([]byte, 0, len(chunk)+len(chunk)/16+64), number)
	if number == 0 {
		if packed = appendSized(packed, record); !follows {
			p.Parent = nil
		}
	}
	_, _, _ = visitChunk(chunk, number, func(k kind, key, value []byte) { packed = p.add(packed, k, key, value) }) // It was just checked.
	if last {
		packed = p.endBundle(packed)
	}
	return sealChunk(packed, last), last, nil
}

func (p *Packer) add(packed []byte, k kind, key, value []byte) []byte {
	if k == kindLeftOut {
		return packed
	}
	fits := k == kindRecord
	if k == kindBag { // Those with blocks stay outside, for a Parent to find.
		_, hasBlocks := referableBag(key, value)
		fits = !hasBlocks
	}
	if fits, p.inPieces = fits && !p.inPieces, k == kindPiece; !fits {
		return appendPair(p.endBundle(packed), k, key, value)
	}
	if p.bundle = appendPair(p.bundle, k, key, value); len(p.bundle) >= mostBundleBytes || xxhash.Sum64(key)%bundlePairs == 0 {
		return p.endBundle(packed)
	}
	return packed
}

func (p *Packer) endBundle(packed []byte) []byte {
	pairs := p.bundle
	if p.bundle = p.bundle[:0]; len(pairs) == 0 {
		return packed
	}
	name := hashContent(pairs)
	if p.Parent != nil && p.Parent.bundles[name] {
		p.LeftOut, pairs = p.LeftOut+int64(len(pairs)), nil
	}
	return appendPair(packed, kindBundle, name[:], pairs)
}
