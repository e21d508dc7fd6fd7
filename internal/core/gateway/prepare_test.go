package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestANamedTakeInAnyAreaCanBeAcknowledged(t *testing.T) {
	pattern, err := tuple.Append(nil, "job", tuple.Int)
	require.NoError(t, err)
	for _, area := range []wire.Area{wire.Waiting, wire.Parked, wire.Loading} {
		digestOf := func(op wire.Op) uint64 {
			p, err := preparerIn(new(topology.View)).Prepare(&wire.Request{Op: op, Area: area, Name: "a", Pattern: pattern}, tuple.Placement{Shards: 1})
			require.NoError(t, err)
			return p.KnownDigests()[0]
		}
		require.Equal(t, digestOf(wire.OpInp), digestOf(wire.OpAcknowledge))
	}
}

func TestANamedRequestMustRepeatItsDelay(t *testing.T) {
	for _, op := range []wire.Op{wire.OpRelease, wire.OpFail} {
		digests := map[uint64]bool{}
		for _, millis := range []uint64{0, 1000, 2000} {
			p, err := preparerIn(newRig(t, wire.LatestVersion).view).Prepare(&wire.Request{Op: op, Name: "a", Claim: &wire.ClaimID{}, DelayMillis: millis}, tuple.Placement{Shards: 1})
			require.NoError(t, err)
			digests[p.KnownDigests()[0]] = true
		}
		require.Len(t, digests, 3)
	}
}
