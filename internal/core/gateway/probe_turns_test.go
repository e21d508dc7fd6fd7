package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// No call is answered, as when hops are slow.
func TestProbesThatWaitForNoMatchTakeNoTurns(t *testing.T) {
	const probes = 100
	for _, op := range []wire.Op{wire.OpRdp, wire.OpInp} {
		r := newRig(t, wire.LatestVersion)
		r.connect(1).sendMany(0, probes, func(i int) wire.Request { return wire.Request{Op: op, Pattern: encode(tuple.Int, i)} })
		r.endTurn()
		asked := map[string]bool{}
		for _, call := range r.takeCalls() {
			asked[string(patternOf(call))] = true
		}
		require.Equal(t, probes, len(asked))
	}
}
