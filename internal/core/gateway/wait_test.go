package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestAWaitLooksForItsStagesAndTheirLoadsInOneProbe(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w := r.connect(1)
	w.send(wire.Request{Op: wire.OpWait, Pattern: encode("score"), After: wire.Templates{encode("dock")}})
	r.endTurn()
	watches := map[wire.Area]int{}
	for range r.calls {
		watch, call := expectCall[*command.Watch](r)
		watches[watch.Area]++
		call.answer(command.Answer{Outcome: command.Outcome{Status: command.Dry}, Token: 1})
	}
	require.Equal(t, map[wire.Area]int{wire.Waiting: 2, wire.Loading: 3}, watches)
	w.expectNoReply()
	for range r.calls {
		_, call := expectCall[*command.Recheck](r)
		call.answer(status(command.None))
	}
	require.Empty(t, w.expectReply().Code)
}
