package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestASlowListingOfClaimsEndsItsPageWithACursor(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w, request := r.connect(1), wire.Request{Op: wire.OpHeld, Pattern: encode(tuple.Int)}
	asked := map[uint32]bool{}
	for range r.placement.Shards / 2 {
		w.send(request)
		for range 2 {
			_, call := expectCall[*command.Held](r)
			asked[call.shard] = true
			r.pass(kernel.LongestPage * 3 / 5)
			tooLargeToAskAhead := command.Outcome{Status: command.Done, Tuples: make([]byte, limits.BatchBytes*2/5)}
			call.answer(command.Answer{Outcome: tooLargeToAskAhead, Shown: &command.Shown{Held: make([]command.HeldJob, 1)}})
		}
		request.Cursor = w.expectReply().Cursor
	}
	require.Empty(t, request.Cursor)
	require.Len(t, asked, int(r.placement.Shards))
}
