package link

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

func TestColumnsCostAsMuchAsTheirRows(t *testing.T) {
	const count = 50_000
	var rows []byte
	for n := range count {
		rows, _ = tuple.Append(rows, "cell", 1<<20+n, 7)
	}
	blocks, rest := new(tuple.Transposer).Append(nil, rows)
	parcel := command.Parcel{Runs: []command.Run{{Count: count, Tuples: append(blocks, rest...)}}}
	out := &command.Out{Parcel: parcel}
	finish := &command.Settle{Requests: make([]command.Settlement, 1), Messages: []command.Message{command.Seal(1, &parcel)}}
	for c, class := range map[command.Command]Class{out: Bulk, finish: Ending} {
		require.Less(t, command.WriteBytes(c), len(rows)/10)
		d := demandOf(c, command.WriteBytes(c))
		require.Equal(t, class, d.class)
		require.InEpsilon(t, len(rows)/bytesPerCost, d.cost, 0.01)
	}
}
