package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFirstRecordsAreThoseOfAWholeWalk(t *testing.T) {
	r, random := memoryRig(t, 64<<20), rand.New(rand.NewPCG(1, 1))
	anyKey := func() string { return fmt.Sprintf("%c%02d", 'a'+random.IntN(2), random.IntN(60)) }
	for step := range 3000 {
		switch {
		case step%200 == 0: // It stays unfinished for a while, so that the disk and both layers have records.
			r.engine.Checkpoint([]*Shard{r.shard}, [][]byte{{1}}, func(err error) { require.NoError(t, err) })
		case step%200 == 100:
			r.settle()
		case random.IntN(2) == 0:
			r.shard.Delete(1, anyKey())
		default:
			r.shard.Put(1, anyKey(), fmt.Append(nil, step))
		}
		from, most, prefix := anyKey(), random.IntN(8), []string{"", "a", "b"}[random.IntN(3)]
		from = max(from, prefix)
		all, first := []string{}, []string{}
		r.shard.RecordsFrom(1, prefix, from, func(key string, value []byte) bool { all = append(all, key+string(value)); return true })
		r.shard.FirstRecords(1, prefix, from, most, func(key string, value []byte) { first = append(first, key+string(value)) })
		require.Equal(t, all[:min(most, len(all))], first)
	}
}

// Each post of a fleet's accounts sweeps a few of them, and all may be unsaved.
func TestFirstRecordsLookAtNoOthers(t *testing.T) {
	r := memoryRig(t, 64<<20)
	for i := range 10_000 {
		r.shard.Put(1, fmt.Sprintf("a%05d", i), nil)
	}
	require.Len(t, r.shard.spaces[1].changesFrom("a", "a00100", 3), 3)
}
