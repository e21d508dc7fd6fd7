//go:build linux

package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

func TestALoneJobOnAFarShardIsNotPassedOverForEver(t *testing.T) { claimUntilTheLoneJob(t, 0) }

// With jobs this long, tours are further apart than an unused pool lasts.
func TestALoneJobIsNotPassedOverBetweenSlowTours(t *testing.T) {
	claimUntilTheLoneJob(t, 6*time.Millisecond)
}

// A worker's own node leads a shard that never runs low, and one job lies elsewhere.
func claimUntilTheLoneJob(t *testing.T, jobLength time.Duration) {
	const warmUp, maxWait = 100, 256 * (shards + 1)
	c := start(t, 3)
	keys := map[string]int{"job": 1}
	space, err := c.client.CreateSpace(c.inTime(), "keyed", keys)
	require.NoError(t, err)
	placement := tuple.Placement{Space: space.ID, Shards: shards, Keys: keys}
	all := c.status().Shards
	near, far := all[0], all[len(all)-1]
	for _, shard := range all {
		if shard.Leader != near.Leader {
			far = shard
		}
	}
	jobOn := func(shard uint32) shardline.Tuple {
		for key := int64(0); ; key++ {
			if c.shardIn(placement, "job", key) == shard {
				return shardline.Tuple{"job", key}
			}
		}
	}
	stock, lone := slices.Repeat([]shardline.Tuple{jobOn(near.ID)}, 2*maxWait), jobOn(far.ID)
	worker := c.connect(c.At(near.Leader)).Space("keyed")
	require.NoError(t, worker.OutMany(c.inTime(), stock))

	for claims := range warmUp + maxWait {
		if claims == warmUp {
			require.NoError(t, worker.Out(c.inTime(), lone))
		}
		claim, err := worker.Claim(c.inTime(), anyJob)
		require.NoError(t, err)
		if slices.Equal(claim.Tuple, lone) {
			t.Logf("claimed after %d others", claims-warmUp)
			return
		}
		time.Sleep(jobLength)
		require.NoError(t, claim.Finish(c.inTime(), shardline.Effects{}))
	}
	require.Fail(t, "the lone job was never claimed")
}
