package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestChecksOfWritesTakeTurnsAtAskingEveryShard(t *testing.T) {
	const checks = 1000
	r := newRig(t, wire.LatestVersion)
	w := r.connect(1)
	for slot := range uint32(checks) {
		w.send(wire.Request{Op: wire.OpOut, Slot: slot, Tuples: encode(1), Check: true})
	}
	for r.endTurn(); len(r.calls) > 0; r.endTurn() {
		require.LessOrEqual(t, len(r.calls), kernel.MostUnderWay[kernel.Search]*int(r.placement.Shards))
		for _, call := range r.calls {
			call.answer(status(command.None))
		}
		r.calls = nil
	}
	require.Len(t, w.replies, checks)
	require.Empty(t, w.replies[checks-1].Code)
}
