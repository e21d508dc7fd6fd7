package exporter

import (
	"context"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/tabular"
)

// Probes for these bags would be over a million, and take many minutes.
func TestAnExportFindsThousandsOfBagsAndTheirStrays(t *testing.T) {
	const bits, width = 12, 60
	b := newBench(t)
	row := func(bag int) []any {
		fields := slices.Repeat([]any{0.5}, 1+width)
		fields[0] = "r"
		for bit := range bits {
			if bag>>bit&1 == 1 {
				fields[1+bit] = 7
			}
		}
		return fields
	}
	stray := b.encode(append(row(5)[:width], "failed")...)
	batch := slices.Concat(stray, stray)
	for bag := range 1 << bits {
		if batch = append(batch, b.encode(row(bag)...)...); bag%256 == 255 {
			_, err := b.space.Call(t.Context(), wire.Request{Op: wire.OpOut, Tuples: batch})
			require.NoError(t, err)
			batch = nil
		}
	}

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	pattern := tuple.MustParsePattern(b.encode(append([]any{"r"}, slices.Repeat([]any{tuple.Float}, width)...)...))
	e := Export{Space: b.space, Pattern: pattern, Layout: tabular.Layout{Format: tabular.CSV}, Progress: func(uint64, uint8) {}}
	strays, err := e.FindBags(ctx)
	require.NoError(t, err)
	require.Equal(t, [][]byte{stray}, strays)
	count, err := e.Write(t.Context(), io.Discard)
	require.NoError(t, err)
	require.EqualValues(t, 1<<bits, count)
}
