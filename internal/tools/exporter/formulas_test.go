package exporter

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/tools/tabular"
)

func TestARefusedFormulaLosesNothingAndLeavesNoHalfFile(t *testing.T) {
	const rows, hostile = 40, 25 // They fill several takes.
	b := newBench(t)
	for row := range rows {
		text := strings.Repeat("x", 200_000)
		if row == hostile {
			text = "x;=1+1;y"
		}
		b.out("r", row, text)
	}
	b.out("r", 0.5, "another bag")
	e := b.export("r", tuple.Int, tuple.String)
	_, err := e.WriteFile(t.Context(), b.path)
	require.ErrorIs(t, err, tabular.ErrFormula)
	files, err := os.ReadDir(filepath.Dir(b.path))
	require.NoError(t, err)
	require.Empty(t, files)

	for range 2 {
		_, err = e.Drain(t.Context(), b.path, "cluster")
		require.ErrorAs(t, err, &Flawed{})
		require.ErrorContains(t, err, "--verbatim")
		require.NotContains(t, err.Error(), "priority")
		require.False(t, HasUnfinishedDrain(b.path))
		require.NotContains(t, contents(t, b.path)[0], "=")
	}
	e.Layout.Verbatim = true
	_, err = e.Drain(t.Context(), b.path, "cluster")
	require.NoError(t, err)
	lines := slices.Collect(strings.Lines(contents(t, b.path)[0]))
	require.Len(t, lines, rows+1)
	for row := range rows {
		require.True(t, slices.ContainsFunc(lines, func(line string) bool { return strings.HasPrefix(line, fmt.Sprintf("r,%d,", row)) }), row)
	}
}
