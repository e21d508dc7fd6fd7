package tuple

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/protocol/errcode"
)

// Placement maps one space's tuples to shards. The mapping is part of the
// stored format.
type Placement struct {
	Space  uint64
	Shards uint32
	// Keys maps a first field to the one field that places its tuples. Tuples with
	// no such entry, or too short for it, are placed by their signature.
	Keys map[string]int
	// SplitsNumbers is set in the spaces of cluster versions before 4. In the others, signatures
	// that differ only by int against float after the first field have one home.
	SplitsNumbers bool
}

// Shard returns the shard of a tuple with these fields and this signature.
func (p *Placement) Shard(fields []Field, signature Signature) uint32 {
	if key := p.KeyField(fields); key > 0 {
		var scratch [64]byte
		return p.Hash(fields[key].AppendKey(scratch[:0]))
	}
	return p.Home(signature)
}

// Home returns the shard of a bag that has no key.
func (p *Placement) Home(signature Signature) uint32 {
	if p.SplitsNumbers {
		return p.Hash(signature)
	}
	var scratch [88]byte
	return p.Hash(signature.AppendFamily(scratch[:0]))
}

// AppendFamily appends s with an int for each float after the first field. Signatures that differ only in that are a family.
func (s Signature) AppendFamily(dst []byte) Signature {
	dst = append(dst, s...)
	family := dst[len(dst)-len(s):]
	for i := 2; i <= int(family[0]); i++ {
		if Kind(family[i]) == Float {
			family[i] = byte(Int)
		}
	}
	return dst
}

// Hash returns the shard that a key or a request's name hashes to in this space.
func (p *Placement) Hash(key []byte) uint32 {
	var scratch [96]byte
	salted := append(binary.BigEndian.AppendUint64(scratch[:0], p.Space), key...)
	return uint32(xxhash.Sum64(salted) % uint64(p.Shards))
}

// Candidates returns, in order, the shards that can hold a match, and whether the
// pattern is directed: sure to name one shard in a cluster of any size.
func (p *Placement) Candidates(pattern *Pattern) (shards []uint32, directed bool) {
	fields := pattern.Fields
	key := p.KeyField(fields)
	if fields[key].Wild {
		return p.All(), false
	}
	if key > 0 {
		return []uint32{p.Shard(fields, nil)}, true
	}
	var scratch [64]byte
	signature := AppendSignature(scratch[:0], fields)
	untyped := slices.Index(signature.Shape(), byte(Any))
	if untyped < 0 {
		return []uint32{p.Home(signature)}, true
	}
	if slices.Contains(signature.Shape()[untyped+1:], byte(Any)) {
		return p.All(), false
	}
	for kind := Int; kind <= Bool; kind++ {
		signature[untyped] = byte(kind)
		shards = append(shards, p.Home(signature))
	}
	slices.Sort(shards)
	return slices.Compact(shards), false
}

// All returns every shard, in order.
func (p *Placement) All() []uint32 {
	shards := make([]uint32, p.Shards)
	for i := range shards {
		shards[i] = uint32(i)
	}
	return shards
}

// KeyField returns the index of the field that places a tuple, or 0 if its signature does.
func (p *Placement) KeyField(fields []Field) int {
	if len(p.Keys) == 0 || fields[0].Kind != String || fields[0].Wild {
		return 0
	}
	if index := p.Keys[string(fields[0].Data)]; index < len(fields) {
		return index
	}
	return 0
}

// BagOf returns the signature of the bag that an encoded pattern names, which must be the whole of one that has no key.
func (p *Placement) BagOf(encoded []byte) (Signature, error) {
	pattern, err := ParsePattern(encoded)
	if err != nil {
		return nil, err
	}
	signature, isOne := pattern.Signature()
	if !isOne || pattern.Bound != 1 || pattern.Ranged != 0 {
		return nil, errcode.New(errcode.Invalid, `a bag's pattern has a value in its first field and a type in each other, such as ("job", ?int)`)
	}
	if p.KeyField(pattern.Fields) > 0 {
		return nil, errcode.New(errcode.Invalid, "the space has a key for this bag, which spreads it over all shards")
	}
	return signature, nil
}
