package store

import (
	"encoding/binary"
	"math/bits"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// digest is the hash of every field but the first, for each tuple of one stored block. It is
// saved beside a block of large tuples, so that any index can be built without reading those.
type digest struct {
	first, end uint64 // the block's
	rowBytes   int    // for each tuple
	rows       []byte
}

const fieldHashBytes = 4

func (p *packed) meritsDigest(t *tuning) bool {
	arity, _ := tuple.Header(p.data)
	return arity > 1 && len(p.data) >= t.digestRatio*fieldHashBytes*(arity-1)*p.slots()
}

// scanCost is how many times dearer it is to scan b than to index it.
func (b *bag) scanCost() uint64 {
	if b.digested {
		return uint64(b.shard().engine.tuning.digestRatio)
	}
	return 1
}

func (h *hasher) appendDigest(dst []byte, p *packed) []byte {
	arity, _ := tuple.Header(p.data)
	dst = appendVarints(dst, p.end-p.first, uint64(arity-1))
	for i := range p.slots() {
		h.fields = tuple.Fields(p.tuples(i, i+1), h.fields)
		for field := 1; field < arity; field++ {
			dst = binary.BigEndian.AppendUint32(dst, h.ofField(&h.fields[field]))
		}
	}
	return dst
}

// decodeDigest reads the digest of the block that ends at end, to hash these fields. It keeps value.
func decodeDigest(end uint64, value []byte, bound uint64) (digest, error) {
	d := decoder{rest: value}
	width, fields := d.number(), d.number()
	if d.bad || width == 0 || width > end || fields < uint64(max(bits.Len64(bound>>1), 1)) ||
		fields > uint64(len(d.rest)) || uint64(len(d.rest))%(fields*fieldHashBytes) != 0 {
		return digest{}, damaged("a block's digest")
	}
	return digest{first: end - width, end: end, rowBytes: int(fields) * fieldHashBytes, rows: d.rest}, nil
}

func (d *digest) slots() int { return len(d.rows) / d.rowBytes }

// hash is hasher.ofTuple for one slot.
func (d *digest) hash(slot int, bound uint64) (hash uint32) {
	row := d.rows[slot*d.rowBytes:]
	for later := bound >> 1; later != 0; later &= later - 1 {
		hash = joinHashes(hash, binary.BigEndian.Uint32(row[bits.TrailingZeros64(later)*fieldHashBytes:]))
	}
	return hash
}

// readDigests goes on through the skim for as long as its blocks have digests, and visit returns true.
// The blocks from there up to bareEnd have none.
func (s *skim) readDigests(v *view, bound uint64, visit func(*digest, stretch) bool) (bareEnd uint64, more bool, err error) {
	bareEnd, more = s.end, true
	if s.source.digests == nil {
		return bareEnd, more, nil
	}
	err = scanStretch(v, s.source.digests, s.from, s.storedEnd, func(end uint64, value []byte) (bool, error) {
		d, err := decodeDigest(end, value, bound)
		if err != nil || d.first > s.from {
			bareEnd = min(d.first, s.end)
			return false, err
		}
		part := stretch{s.from, min(d.end, s.end)}
		s.from, more = part.end, visit(&d, part)
		return more && s.from < s.end, nil
	})
	return bareEnd, more, err
}
