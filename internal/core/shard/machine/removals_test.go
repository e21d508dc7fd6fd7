package machine

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

func TestRemovalsAreTalliedFromVersion2AndCampaignsKeepTheirs(t *testing.T) {
	bagOf := func(first int) store.BagKey {
		return store.NewBagKey(1, wire.Waiting, tuple.AppendSignature(nil, []tuple.Field{{Kind: tuple.Int, Bits: uint64(first)}}))
	}
	jobs := bagOf(-1)
	m := &Machine{ledger: ledger{version: wire.Version1, finished: map[store.BagKey]uint64{jobs: 1}, removed: mapTallies(nil)}}
	m.tallyRemoval(jobs, 5)
	require.Empty(t, maps.Collect(m.Removed()))

	m.ledger.version = wire.Version2
	m.tallyRemoval(jobs, 7)
	m.tallyRemoval(jobs.In(wire.Parked), 2)
	for i := range 2 * talliedRemovals {
		m.tallyRemoval(bagOf(i), 1)
	}
	removed := maps.Collect(m.Removed())
	require.LessOrEqual(t, len(removed), talliedRemovals)
	require.Equal(t, uint64(7), removed[jobs])
	require.Equal(t, uint64(2), removed[jobs.In(wire.Parked)])
}
