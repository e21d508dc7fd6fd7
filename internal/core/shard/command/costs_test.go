package command

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

func TestColumnsCostAsMuchAsTheirRows(t *testing.T) {
	const count = 50_000
	var rows []byte
	for n := range count {
		rows, _ = tuple.Append(rows, "cell", 1<<20+n, 7)
	}
	blocks, rest := new(tuple.Transposer).Append(nil, rows)
	parcel := Parcel{Runs: []Run{{Count: count, Tuples: append(blocks, rest...)}}}
	out := &Out{Parcel: parcel}
	finish := &Settle{Requests: make([]Settlement, 1), Messages: []Message{Seal(1, &parcel)}}
	for c, class := range map[Command]Class{out: Bulk, finish: Ending} {
		require.Less(t, WriteBytes(c), len(rows)/10)
		d := CostOf(c, WriteBytes(c))
		require.Equal(t, class, d.Class)
		require.InEpsilon(t, len(rows)/BytesPerUnit, d.Units, 0.01)
	}
}
