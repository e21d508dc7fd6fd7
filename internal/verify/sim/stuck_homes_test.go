package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestNamedTakesWhoseHomeIsDownKeepNoMatchFromOthers(t *testing.T) {
	playWideScript(t, 5, someNames(1), func(w *wideScript) {
		const jobs, named = 24, 40
		w.spread("bag0", jobs)
		pattern, replicas := encode("bag0", tuple.Int), w.servers[0].node.Cluster().View().Replicas(w.homeOf("bag0"))
		var c *client
		for _, v := range w.servers {
			if v.id != replicas[0] && v.id != replicas[1] {
				c = w.newClientAt(v)
			}
		}
		var claims []wire.ClaimID
		for len(claims) < jobs {
			claims = append(claims, c.must(w.task, wire.Request{Op: wire.OpClaim, Space: w.space, Pattern: pattern, Lease: &wire.Lease{Millis: 600_000}}).Claims...)
		}
		take := wire.Request{Op: wire.OpIn, Space: w.space, Pattern: pattern}
		var stuck []*call
		for range named {
			take.Name = w.newName()
			stuck = append(stuck, c.start(take, forever))
		}
		w.task.Sleep(time.Second, time.Second)
		take.Name = ""
		plain := c.start(take, forever)
		w.task.Sleep(time.Second, time.Second)
		w.stopHomeOf("bag0")
		w.task.Sleep(4*time.Second, 4*time.Second)
		for _, claim := range claims {
			if w.hasMajority(claim.Shard) {
				c.must(w.task, wire.Request{Op: wire.OpRelease, Space: w.space, Claim: &claim})
				break
			}
		}
		require.True(t, w.task.Await(3*time.Second, func() bool { return !plain.open() }), "a free match is kept from a take")

		w.restartAll()
		w.spread("bag0", named)
		for _, each := range stuck {
			require.True(t, w.task.Await(progressTime, func() bool { return !each.open() }), "a named take has not gone on")
			require.EqualValues(t, 1, each.reply.Count)
		}
	})
}

// restartAll ends the outage of stopHomeOf.
func (w *wideScript) restartAll() {
	for _, v := range w.servers {
		if v.outages > 0 {
			v.outages--
			v.start()
		}
	}
	w.mend(w.task)
}
