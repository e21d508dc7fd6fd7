package wal

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSalvageLosesOnlyTheRecordWithTheBadBit(t *testing.T) {
	const (
		ownerField, saltField = 16, 32
		step                  = 53
	)
	sound := newRig(t)
	sound.write(12)
	require.Greater(t, len(sound.log.segments), 1)
	lastBatch := sound.positions[len(sound.positions)-2]
	for _, s := range sound.log.segments {
		for offset := int64(0); offset < s.end; offset += step {
			inField := func(field int64) bool { return offset >= field && offset < field+8 }
			torn := s.number == lastBatch.Segment && offset >= int64(lastBatch.Offset)-batchHeaderBytes
			if inField(ownerField) || inField(saltField) || torn {
				continue
			}
			var want []Entry
			for i, at := range sound.positions {
				if at.Segment != s.number || offset < int64(at.Offset) || offset >= int64(at.Offset+at.Size) {
					want = append(want, sound.entries[i])
				}
			}
			r := sound.copy()
			r.salvage = true
			r.patch(s.number, offset/sectorBytes*sectorBytes, func(b []byte) { b[offset%sectorBytes] ^= 0x10 })
			// The second start reads the same damage, with a new segment behind it.
			for range 2 {
				require.NoError(t, r.open(1, false), "segment %d, byte %d", s.number, offset)
				require.True(t, slices.EqualFunc(want, r.entries, func(a, b Entry) bool {
					return a.Index == b.Index && slices.Equal(a.Data, b.Data)
				}), "segment %d, byte %d", s.number, offset)
				require.Equal(t, r.gaps > 0, r.log.Trust() == Older)
				require.True(t, r.gaps > 0 || len(want) == len(sound.entries))
				require.NoError(t, r.log.Close())
			}
		}
	}
}
