package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// Every shard has jobs, so all but the home must get their permits from another.
func TestTheShardsOfAWideBagShareOneRate(t *testing.T) {
	const rate, shards = 60, 12
	playWideScript(t, 3, []string{"job"}, func(w *wideScript) {
		jobs := encode("job", tuple.Int)
		w.spread("job", shards*200)
		w.operator.mustSet(w.task, bagSetting(w.space, jobs, admin.BagChoice{Rate: rate}))
		starts := map[uint32]int{}
		for i := range 3 * shards {
			c := w.newClientAt(w.servers[i%len(w.servers)])
			w.Spawn(func(t *world.Task) {
				for {
					claim := c.must(t, wire.Request{Op: wire.OpClaim, Pattern: jobs}).Claims[0]
					starts[claim.Shard]++
					c.must(t, wire.Request{Op: wire.OpFinish, Claim: &claim})
				}
			})
		}
		w.task.Sleep(2*time.Second, 2*time.Second)
		clear(starts)
		w.task.Sleep(rateWindow, rateWindow)
		var all int
		for _, count := range starts {
			all += count
		}
		require.InEpsilon(t, 10*rate, all, 0.05, "the starts of 10 s miss the rate: %v", starts)
		require.Greater(t, len(starts), shards/2, "too few shards gave out jobs: %v", starts)
	})
}
