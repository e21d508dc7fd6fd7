package cluster_test

import (
	"math"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

var markedBag = store.NewBagKey(1, wire.Waiting, []byte("marked"))

// storeMarkedTuples gives the first shard a count of one and, in a checkpoint, a tuple for each of 40 markers. It returns their hash.
func (r *rig) storeMarkedTuples() uint64 {
	var batch []byte
	for i := range uint32(40) {
		noise := make([]byte, 20<<10)
		for j := range noise {
			noise[j] = byte(r.Rand.Uint32())
		}
		copy(noise[10<<10:], marker(i))
		var err error
		batch, err = tuple.Append(batch, "marked", noise)
		require.NoError(r.t, err)
	}
	for _, n := range r.nodes {
		n.Life().Post(func() { n.counters[0].shard.Append(markedBag, 40, batch) })
	}
	r.count(0)
	r.Run(16 * time.Second)
	return xxhash.Sum64(batch)
}

func (r *rig) allHaveMarkedTuples(sum uint64) bool {
	right := 0
	for _, n := range r.running() {
		n.Life().Post(func() {
			if c := n.counters[0]; c != nil {
				if found, _ := c.shard.Read(markedBag, 0, math.MaxUint64, nil); xxhash.Sum64(found) == sum {
					right++
				}
			}
		})
	}
	r.Run(200 * time.Millisecond)
	return right == len(r.running())
}

func TestStoresThatAreDamagedInDifferentPlacesRepairEachOther(t *testing.T) {
	// Each case says which tuple is damaged on each node. Any other node is dead.
	for name, damaged := range map[string][]uint32{"two": {5, 30}, "all three": {0, 20, 38}, "two of three in one place": {5, 5, 30}} {
		t.Run(name, func(t *testing.T) {
			r := found(t, 3, cluster.Config{Shards: 1})
			sum := r.storeMarkedTuples()
			r.requireCounts(2)
			r.kill(r.nodes[len(damaged):]...)
			r.restartAfter(func() {
				for i, place := range damaged {
					r.flip(r.nodes[i], storeDir, marker(place))
				}
			}, r.nodes[:len(damaged)]...)
			r.within(40*time.Second, "every replica is sound", func() bool { return r.allHaveMarkedTuples(sum) })
			r.requireCounts(3)
		})
	}
}

func TestTwoStoresThatAreDamagedInOnePlaceWaitForTheThird(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 1})
	sum := r.storeMarkedTuples()
	r.kill(r.nodes[2])
	r.restartAfter(func() {
		r.flip(r.nodes[0], storeDir, marker(7))
		r.flip(r.nodes[1], storeDir, marker(7))
	}, r.nodes[:2]...)
	require.False(t, r.allHaveMarkedTuples(sum))
	r.Run(30 * time.Second)
	require.Nil(t, r.leader(0))
	r.start(r.nodes[2])
	r.within(20*time.Second, "every replica is sound", func() bool { return r.allHaveMarkedTuples(sum) })
	r.requireCounts(2)
}
