package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/limits"
)

func TestBatchReadsWhatWasWritten(t *testing.T) {
	var batch sl.Batch
	batch.Text("a").Int(-1).Float(0.5).Bytes([]byte{1}).Bool(true).End()
	want := []sl.Tuple{{"a", int64(-1), 0.5, []byte{1}, true}, {}}
	for i := range int64(limits.Fields) { // more than 15 fields need a longer header
		batch.Int(i)
		want[1] = append(want[1], i)
	}
	batch.End()
	require.NoError(t, batch.Err())
	var got []sl.Tuple
	for row := range batch.Rows() {
		if got == nil {
			require.Equal(t, want[0], sl.Tuple{row.Text(0), row.Int(1), row.Float(2), row.Bytes(3), row.Bool(4)})
			require.Equal(t, sl.Float, row.Type(2))
			require.PanicsWithValue(t, "shardline: field 2 is of type float, not int", func() { row.Int(2) })
		}
		got = append(got, row.Tuple())
	}
	require.Equal(t, want, got)
}

func TestBatchReportsBadTuples(t *testing.T) {
	var batch sl.Batch
	batch.End()
	require.ErrorIs(t, batch.Err(), sl.ErrInvalid)

	batch.Reset()
	batch.Int(1).End()
	batch.Bytes(make([]byte, limits.TupleBytes)).End()
	require.ErrorIs(t, batch.Err(), sl.ErrTooLarge)
	require.ErrorContains(t, batch.Err(), "tuple 1")

	batch.Reset()
	for range limits.Fields + 1 {
		batch.Int(1)
	}
	batch.End()
	require.ErrorIs(t, batch.Err(), sl.ErrTooLarge)
}

func BenchmarkBatch(b *testing.B) {
	var batch sl.Batch
	write := func() {
		batch.Reset()
		for id := range int64(1000) {
			batch.Text("result").Int(id << 20).Int(7).Float(0.5).End()
		}
	}
	b.Run("write1000", func(b *testing.B) {
		for b.Loop() {
			write()
		}
	})
	b.Run("read1000", func(b *testing.B) {
		write()
		for b.Loop() {
			for row := range batch.Rows() {
				row.Float(3)
			}
		}
	})
}
