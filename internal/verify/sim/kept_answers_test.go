package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// One large tuple is claimed or updated again and again, so no write is there to refuse.
func TestNamedClaimsAndUpdatesKeepOnlySoMuchUnderAQuota(t *testing.T) {
	const rowBytes = 1_000_000
	directed, open := encode("job", tuple.Int, tuple.Bytes), encode(tuple.String, tuple.Int, tuple.Bytes)
	for name, asked := range map[string]wire.Request{
		"claim":  {Op: wire.OpClaim, Pattern: open, Lease: new(wire.Lease)},
		"update": {Op: wire.OpUpdate, Updates: []wire.Update{{Kind: wire.KeepMax, Pattern: directed, Field: 1, Operand: encode("job", 0, []byte{})}}},
	} {
		_, err := perform(0, nil, func(s *simulation, t *world.Task) {
			s.shape = shape{nodes: 1, replicas: 1, shards: 4, logBytes: 64 << 20, rebuildAfter: time.Hour}
			s.startServers()
			s.mend(t)
			c := s.newClient()
			q := &quotaRun{simulation: s, limited: c.createSpace(t, admin.Space{Name: "limited"})}
			s.space, asked.Space = q.limited.ID, q.limited.ID
			q.setQuota(t, c, 4<<20)
			c.must(t, wire.Request{Op: wire.OpOut, Tuples: encode("job", 1, make([]byte, rowBytes))})
			codeOf := func(n int) errcode.Code {
				asked.Name = fmt.Sprint(n)
				reply := c.do(t, asked)
				for _, claim := range reply.Claims {
					c.do(t, wire.Request{Op: wire.OpRelease, Space: s.space, Claim: &claim})
				}
				return errcode.Code(reply.Code)
			}
			const most = 2*limits.LeastKeptBytes/(rowBytes-limits.UncountedCopyBytes) + 1
			for n := range most {
				s.require(codeOf(n) == "", "refused within the bound", s.openCalls)
			}
			s.require(codeOf(most) == errcode.DiskFull, "nothing bounds what is kept", s.openCalls)
			s.require(codeOf(0) == "", "a repeat was refused", s.openCalls)
			receipt := wire.Request{Op: wire.OpAcknowledge, Name: "0", Pattern: directed}
			if asked.Op == wire.OpClaim {
				receipt.Pattern = open
			}
			c.must(t, receipt)
			c.must(t, receipt)
			s.require(codeOf(0) == errcode.OutcomeUnknown, "an acknowledged name is not closed", s.openCalls)
			s.require(codeOf(most) == "", "an acknowledgement has freed nothing", s.openCalls)
		})
		require.NoError(t, err, name)
	}
}
