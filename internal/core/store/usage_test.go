package store

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestOldTuplesAreCountedExactlyWhileTheyChange(t *testing.T) {
	for seed := range uint64(20) {
		r, random := memoryRig(t, 8<<20), rand.New(rand.NewPCG(seed, 1))
		var size int64
		change := func(removes bool) {
			row := encode(random.IntN(4), make([]byte, random.IntN(400)))
			k := keyOf(1, row).In([]wire.Area{wire.Waiting, wire.Parked}[random.IntN(2)]).At(uint8(random.IntN(2)))
			if from := random.Uint64N(r.shard.Bag(k).Tail); removes {
				removed, _ := r.shard.Remove(k, from, from+8, nil)
				size -= int64(len(removed))
			} else {
				r.shard.Append(k, 1, row)
				size += int64(len(row))
			}
		}
		for range 1000 {
			change(false)
		}
		require.Equal(t, Usage{Bytes: size}, r.shard.Usage(1))

		r.checkpoint()
		r.reopen()
		r.shard.SetUsage(1, Usage{IsPartial: true})
		for range 200 {
			r.shard.CountOn(1, 1000)
			change(false)
			change(true)
			change(true)
		}
		r.shard.CountOn(1, math.MaxInt32)
		require.Equal(t, Usage{Bytes: size}, r.shard.Usage(1))
	}
}
