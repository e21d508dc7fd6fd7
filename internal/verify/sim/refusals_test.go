package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// The cancel crosses the refusal, and there is room again when it arrives.
func TestNoCopyOfARefusedClaimRuns(t *testing.T) {
	playQuotaScript(t, 4, func(q *quotaRun, t *world.Task, c *client) {
		for i, name := range []string{"", "named", "", "named too"} {
			job := encode("job", i, make([]byte, 2*quotaBytes))
			claim := wire.Request{Op: wire.OpClaim, Space: q.space, Name: name, Fresh: true, Pattern: encode("job", i, tuple.Bytes)}
			if i < 2 {
				claim.Pattern = encode(tuple.String, i, tuple.Bytes)
			}
			c.must(t, wire.Request{Op: wire.OpOut, Tuples: job})
			q.setQuota(t, c, quotaBytes)
			t.Sleep(5*time.Second, 5*time.Second)
			call := c.start(claim, forever)
			q.require(call.wait(t).Code == string(errcode.DiskFull), "the claim was not refused", q.openCalls)
			q.setQuota(t, q.newClient(), 0)
			t.Sleep(time.Second, time.Second)
			call.request.Cancel = true
			c.send(call)
			t.Sleep(time.Second, time.Second)
			waiting := c.must(t, wire.Request{Op: wire.OpCount, Pattern: claim.Pattern}).Count
			q.require(waiting == 1, fmt.Sprint("claim ", i, " ran after its refusal"), q.openCalls)
		}
	})
}
