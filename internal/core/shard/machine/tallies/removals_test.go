package tallies

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestRemovalsAreTalliedFromVersion2AndCampaignsKeepTheirs(t *testing.T) {
	bagOf := func(first int) store.BagKey {
		return store.NewBagKey(1, wire.Waiting, tuple.AppendSignature(nil, []tuple.Field{{Kind: tuple.Int, Bits: uint64(first)}}))
	}
	jobs := bagOf(-1)
	st := &State{}
	st.Wire(new(base.Common))
	st.Load([]base.BagCounter{{Bag: string(jobs), Value: 1}}, nil, nil)
	st.TallyRemoval(jobs, 5)
	require.Empty(t, maps.Collect(st.Removed()))

	st.LogVersion = wire.Version2
	st.TallyRemoval(jobs, 7)
	st.TallyRemoval(jobs.In(wire.Parked), 2)
	for i := range 2 * talliedRemovals {
		st.TallyRemoval(bagOf(i), 1)
	}
	removed := maps.Collect(st.Removed())
	require.LessOrEqual(t, len(removed), talliedRemovals)
	require.Equal(t, uint64(7), removed[jobs])
	require.Equal(t, uint64(2), removed[jobs.In(wire.Parked)])
}
