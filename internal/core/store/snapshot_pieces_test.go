package store

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func largestChunk(t *testing.T, x *Exporter) (size int) {
	defer x.Close()
	for number, last := uint64(0), false; !last; number++ {
		chunk, _, err := x.Next(1 << 20)
		require.NoError(t, err)
		last, err = CheckChunk(chunk, number)
		require.NoError(t, err)
		size = max(size, len(chunk))
	}
	return size
}

func TestRecordsOfAnySizeTravelInBoundedChunks(t *testing.T) {
	r := memoryRig(t, 256<<20)
	noise := make([]byte, MostChunkBytes+pieceBytes+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise) // It never fails.
	// The large ones come first and last, and beside one another. One key begins with another.
	records := map[string][]byte{"a": noise, "a\x00": noise[:5], "b": noise[:MostChunkBytes-100], "c": noise[1:], "d": noise[:MostChunkBytes]}
	for key, value := range records {
		r.shard.Put(1, key, value)
	}
	r.checkpoint()

	x, err := r.shard.Export()
	require.NoError(t, err)
	require.LessOrEqual(t, largestChunk(t, x), MostChunkBytes)
	copied := r.copyTo(99)
	for key, value := range records {
		got, _ := copied.Get(1, key)
		require.True(t, bytes.Equal(value, got), "%q", key)
	}
}
