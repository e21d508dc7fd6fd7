package leader_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

func TestEntriesOfColumnsAreWeighedByTheirTuples(t *testing.T) {
	const count, writes = 50_000, 3
	r := newRig(t, 1)
	var rows []byte
	for n := range count {
		rows = append(rows, encode("cell", 1<<20+n, 7)...)
	}
	blocks, rest := new(tuple.Transposer).Append(nil, rows)
	before := len(r.log)
	for range writes {
		r.send(r.request(&command.Out{Parcel: command.Parcel{Runs: []command.Run{{Count: count, Tuples: append(blocks, rest...)}}}}))
	}
	r.settle()
	require.Len(t, r.log[before:], writes)
	require.Greater(t, r.replica.(consensus.Weigher).LastWeight(), len(rows)/2)
}
