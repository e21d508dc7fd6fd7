package store

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// A record is refused, or is one whose tuples can be read and stored again.
func FuzzRecord(f *testing.F) {
	const end = 1000
	job, err := tuple.Append(nil, "job", 17)
	require.NoError(f, err)
	f.Add(append(appendVarints(nil, 1, 1), job...))
	f.Add(append(appendVarints(nil, 5, 1, 2), job...))
	f.Add(append(appendVarints(nil, 1, 0, end, 1, 0, 0, 0, 1, 1), job...))
	f.Add(append(appendVarints(nil, 1, 2), "two hash"...))
	columns, _ := (&tuple.Transposer{Eager: true}).Append(nil, slices.Repeat(job, 3))
	f.Add(slices.Concat(appendVarints(nil, 4, 4), columns, job))
	f.Fuzz(func(t *testing.T, value []byte) {
		if b, err := decodeBag(value); err == nil {
			require.NotZero(t, b.live)
		}
		if d, err := decodeDigest(end, value, 0b110); err == nil {
			require.NotPanics(t, func() { d.hash(d.slots()-1, 0b110) })
		}
		p, err := decodePacked(end, value, nil)
		if err != nil {
			return
		}
		p.openRows()
		require.Equal(t, p.data, p.tuples(0, p.slots()))
		again, err := decodePacked(end, p.encode(nil), nil)
		require.NoError(t, err)
		require.Equal(t, p, again)
	})
}

// The checksum is made to fit, so that the fuzzer gets past it.
func FuzzSnapshotChunk(f *testing.F) {
	shard := appendSized(appendVarints(nil, FormatVersion, 1, 0), []byte("header"))
	first := appendSized(appendVarints(nil, 0), shard)
	f.Add(append(appendSized(appendSized(append(first, byte(kindBag)), []byte("key")), []byte("value")), 1))
	r := memoryRig(f, 1<<20)
	k := keyOf(1, encode("job", 17))
	r.shard.Append(k, 1, encode("job", 17))
	r.checkpoint()
	reference := append(appendSized(appendVarints(nil, 1), []byte(k)), mask{1}.encode()...)
	f.Add(append(appendPair(slices.Clone(first), kindReference, appendNumbers(nil, 1, 1, 2), reference), 1))
	f.Fuzz(func(t *testing.T, chunk []byte) {
		chunk = binary.BigEndian.AppendUint64(chunk[:len(chunk):len(chunk)], xxhash.Sum64(chunk))
		importer, err := r.shard.ImportPartial()
		require.NoError(t, err, "an earlier chunk harmed the engine")
		defer importer.Abort()
		if importer.Write(chunk) == nil {
			last, err := CheckChunk(chunk, 0)
			require.NoError(t, err)
			require.Equal(t, last, importer.whole)
		}
	})
}
