package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// playQuotaScript runs a script on several clusters, with no faults.
func playQuotaScript(t *testing.T, seeds uint64, script func(*quotaRun, *world.Task, *client)) {
	t.Parallel()
	for seed := range seeds {
		_, err := perform(seed, nil, func(s *simulation, t *world.Task) {
			c := s.foundWithSpace(t, "limited")
			script(&quotaRun{simulation: s, limited: admin.Space{ID: s.space, Name: "limited"}}, t, c)
			s.stopped = true
		})
		require.NoError(t, err, "seed %d", seed)
	}
}

func TestGroupsDoNotPassAQuota(t *testing.T) {
	playQuotaScript(t, 60, func(q *quotaRun, t *world.Task, c *client) {
		q.setQuota(t, c, quotaBytes)
		writers := 40
		for range writers {
			q.Spawn(func(t *world.Task) {
				for stored := true; stored; {
					t.Sleep(0, 5*time.Millisecond)
					last, member := encode("last", 0), encode("b", 0, make([]byte, 150))
					group := wire.Request{Op: wire.OpOut, Space: q.space, Tuples: wire.Schedule{}.AppendGroup(nil, last, member)}
					if stored = q.succeeded("a group", c.do(t, group), true); stored {
						q.bytes += int64(len(last) + len(member))
					}
				}
				writers--
			})
		}
		q.require(t.Await(progressTime, func() bool { return writers == 0 }), "groups are stuck", q.openCalls)
		q.require(q.bytes <= quotaBytes+quotaBytes/limits.QuotaWriteMargin, fmt.Sprint("groups have stored ", q.bytes, " bytes"), q.openCalls)
	})
}

func TestALoweredQuotaRefusesNothingThatFits(t *testing.T) {
	playQuotaScript(t, 8, func(q *quotaRun, t *world.Task, c *client) {
		q.setQuota(t, c, 500<<30)
		for range 4 {
			q.actor(q.newClient(), func(t *world.Task, c *client) { q.succeeded("an out", q.startOut(c).wait(t), false) })
		}
		t.Sleep(time.Second, time.Second)
		q.setQuota(t, c, 10<<20)
		t.Sleep(time.Second, time.Second)
	})
}
