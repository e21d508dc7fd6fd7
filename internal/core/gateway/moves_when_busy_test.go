package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// waitAtSilentShard returns a worker whose write gets no answer from its shard.
func waitAtSilentShard(r *rig) *worker {
	job, w := encode("job", 1), r.connect(1)
	r.servers[r.shardOf(job)].Close()
	w.send(wire.Request{Op: wire.OpOut, Tuples: job})
	return w
}

func TestClientsStayWithANodeWhosePeersAreOnlyBusy(t *testing.T) {
	r := newRig(t, wire.Version6)
	r.areOnlyBusy = true
	w := waitAtSilentShard(r)
	r.pass(kernel.BusyUnreachableAfter - time.Second)
	w.expectNoReply()
	r.pass(2 * time.Second)
	require.True(t, w.expectReply().Move, "being busy is no excuse for ever")
}

func TestClientsMoveAtOnceWhenABusyPeerFallsSilent(t *testing.T) {
	r := newRig(t, wire.Version6)
	r.areOnlyBusy = true
	w := waitAtSilentShard(r)
	r.pass(2 * kernel.UnreachableAfter)
	w.expectNoReply()
	r.areOnlyBusy = false
	r.pass(kernel.MoveEvery)
	require.True(t, w.expectReply().Move)
}

func TestANodeDoesNotTakeItsOwnLongTurnForIsolation(t *testing.T) {
	r := newRig(t, wire.Version6)
	r.areOnlyBusy = true
	w := waitAtSilentShard(r)
	r.pass(time.Second)
	r.now += time.Second
	r.gateway.Tick()
	w.expectNoReply()

	r.areOnlyBusy = false
	r.gateway.Tick()
	require.True(t, w.expectReply().Move)
}
