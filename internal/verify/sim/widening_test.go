package sim

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

func TestABusyBagWidensToEachNodeOnlyOnceItIsRefilled(t *testing.T) {
	if threshold.Small || threshold.RestlessSpans {
		t.Skip("the loads are sized for the usual thresholds")
	}
	t.Parallel()
	_, err := perform(1, nil, func(s *simulation, task *world.Task) {
		s.shape = shape{nodes: 3, replicas: 3, shards: 16, logBytes: 64 << 20, rebuildAfter: time.Minute}
		s.startServers()
		s.mend(task)
		c, jobs := s.newClient(), encode("job", tuple.Int)
		s.space = c.createSpace(task, admin.Space{Name: "plain"}).ID
		shards := func() int {
			var span admin.BagSpan
			require.NoError(t, json.Unmarshal(c.must(task, wire.Request{Op: wire.OpBag, Pattern: jobs}).Body, &span))
			return len(span.Shards)
		}
		load := func() {
			c.must(task, wire.Request{Op: wire.OpOut, Tuples: slices.Repeat(encode("job", 1), 50_000)})
		}
		work := func(batches int) {
			for range batches {
				next := s.Now() + 150*time.Millisecond
				claims := c.must(task, wire.Request{Op: wire.OpClaim, Pattern: jobs, Max: limits.BatchClaims}).Claims
				group := wire.Group{Ending: wire.EndFinish}
				for _, claim := range claims {
					group.Claims = append(group.Claims, claim.Secret)
				}
				c.must(task, wire.Request{Op: wire.OpSettle, Shard: claims[0].Shard, Groups: []wire.Group{group}})
				task.Sleep(max(next-s.Now(), 0), max(next-s.Now(), 0))
			}
		}
		load()
		work(45)
		require.Equal(t, 1, shards())
		load()
		work(5)
		require.Equal(t, 3, shards())
	})
	require.NoError(t, err)
}
