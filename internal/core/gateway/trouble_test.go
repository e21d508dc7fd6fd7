package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/protocol/bill"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestALoopHearsOfAllOfAShardsSilence(t *testing.T) {
	r := newRig(t, wire.LatestVersion)
	w := r.connect(1)
	w.reportSlots(oldLoop(1))
	w.expectReply()
	r.servers[r.shardOf(encode("job", 1))].Close()
	r.connect(2).send(wire.Request{Op: wire.OpOut, Tuples: encode("job", 1)})
	for range 3 * time.Second / env.TickInterval {
		r.pass(env.TickInterval)
		r.links.Tick()
	}
	for name, loop := range map[string]*worker{"it has stayed": w, "it has just moved here": r.connect(3)} {
		loop.reportSlots(oldLoop(2))
		var advice bill.Advice
		require.NoError(t, wire.Decode(loop.expectReply().Body, &advice))
		require.InDelta(t, 3000, advice.TroubleMillis, 200, name)
	}
}
