package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"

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
