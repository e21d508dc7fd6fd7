package server_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestOnlySilentClientsWithSomethingAtStakeGetKeepAlives(t *testing.T) {
	t.Parallel()
	f := start(t, 1)
	f.mustRun("out", `("job", 1)`)
	anyJob, err := notation.ParsePattern(nil, []byte(`("job", ?int)`))
	require.NoError(t, err)
	idle, holder, waiter := f.open(0), f.open(0), f.open(0)
	space := idle.defaultSpace()
	claimed := holder.call(wire.Request{Op: wire.OpClaim, Space: space, Pattern: anyJob})
	require.Len(t, claimed.Claims, 1)
	waiter.write(waiter.frame(wire.Request{Op: wire.OpRd, Space: space, Pattern: anyJob}))

	for range 2 {
		require.Zero(t, holder.reply())
		require.Zero(t, waiter.reply())
	}
	require.EqualValues(t, 7, idle.call(wire.Request{Op: wire.OpPing, Seq: 7}).Seq, "nothing came before the answer")
}

func TestAClientThatHoldsAClaimMayLeaveLargeRepliesUnread(t *testing.T) {
	t.Parallel()
	const reads = 8
	f := start(t, 1)
	f.mustRun("out", `("job", 1)`)
	require.NoError(t, f.connect().Out(f.ctx, shardline.Tuple{"model", strings.Repeat("w", 900_000)}))
	holder, other := f.open(0), f.open(0)
	space := holder.defaultSpace()
	claimed := holder.call(wire.Request{Op: wire.OpClaim, Space: space, Pattern: encoded(t, `("job", ?int)`)})
	require.Len(t, claimed.Claims, 1)
	for _, c := range []*rawConn{holder, other} {
		require.NoError(t, c.SetDeadline(time.Time{}))
		for slot := range uint32(reads) {
			c.write(c.frame(wire.Request{Op: wire.OpRd, Slot: slot, Seq: 100, Space: space, Pattern: encoded(t, `("model", ?string)`)}))
		}
	}

	ping := other.frame(wire.Request{Op: wire.OpPing})
	require.Eventually(t, func() bool {
		_, err := other.Write(ping)
		return err != nil
	}, 2*time.Minute, time.Second, "a client with no claim is closed")
	for answered := 0; answered < reads; {
		if reply := holder.reply(); reply.Seq != 0 {
			require.NotEmpty(t, reply.Tuples)
			answered++
		}
	}
}
