package store

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestThousandsOfSpacesAreMeasuredWithFewEstimates(t *testing.T) {
	const shards, spaces, large, smallBytes, largeBytes = 64, 4000, 1234, 100, 1 << 30
	ids, homes := make([]uint64, spaces), map[home][]uint64{}
	for i := range ids {
		ids[i] = uint64(i)
	}
	for group := range uint32(shards) {
		homes[home{group, 1}] = ids
	}
	estimates := 0
	bytes := measureSpaces(homes, func(key, end []byte) uint64 {
		estimates++
		// An end may have lost its last bytes.
		first, last := lastNumber(key), binary.BigEndian.Uint64(append(end, make([]byte, spaceBytes)...)[homeBytes:])
		switch k := kind(key[0]); {
		case k == kindBag:
			return (last - first) * smallBytes
		case k == kindBlock && first <= large && large < last:
			return largeBytes
		}
		return 0
	})
	require.Less(t, estimates, 10_000)
	for _, id := range ids {
		require.EqualValues(t, shards*(smallBytes+largeBytes*flagNumber(id == large)), bytes[id], id)
	}
}
