package leader_test

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/core/shard/machine/requests"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A checkpoint encodes its records off the loop, while later entries are applied.
func TestASpillLeavesTheRecordsOfACheckpointAsTheyAre(t *testing.T) {
	const count = 10_000
	r := newRig(t, 1)
	r.reach(wire.Version6)
	var m *machine.Machine
	r.host.OnApplied = func(_ uint32, _ uint64, applied *machine.Machine) { m = applied }
	var rows []byte
	for n := range count {
		rows = append(rows, encode("cell", 1<<20+n, 7)...)
	}
	blocks, rest := new(tuple.Transposer).Append(nil, rows)
	r.do(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{{Count: count, Tuples: append(blocks, rest...)}}}}))
	r.do(r.request(&command.Take{IfNone: command.Probe, Pattern: query{"cell", -1}.pattern(), Max: count}))
	r.replica.Save()
	records := slices.Collect(m.Requests.AllSlots())
	take := slices.IndexFunc(records, func(record *requests.Record) bool { return record.Outcome.MixedBytes > 0 })
	require.GreaterOrEqual(t, take, 0)
	before := *records[take]

	m.Execute(&command.Logged{Command: &command.Spill{Before: math.MaxUint64, Parts: 1}})
	require.Zero(t, m.Requests.RecordCount())
	require.Equal(t, before.Outcome.MixedBytes, records[take].Outcome.MixedBytes)
	require.Len(t, records[take].Outcome.Tuples, len(before.Outcome.Tuples))
}
