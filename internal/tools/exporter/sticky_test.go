package exporter

import (
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/tools/tabular"
)

func TestWhoeverCanReadADrainedFileCanReadItsLastState(t *testing.T) {
	b := newBench(t)
	for drained, want := range map[fs.FileMode]fs.FileMode{0o600: 0o600, 0o660: 0o640, 0o664: 0o644} {
		dir := t.TempDir() + "/"
		path := dir + "r.csv"
		states := []string{lastDrainsPath(path), lastPartPath(dir, b.space.ID)}
		for _, state := range states { // An empty state passes its mode on, and so stands for a strict umask.
			require.NoError(t, os.WriteFile(state, nil, 0o600))
		}
		for _, shared := range []string{path, dir + columnsFile} {
			require.NoError(t, os.WriteFile(shared, nil, 0o600))
			require.NoError(t, os.Chmod(shared, drained))
		}
		e := b.export("r", tuple.Int)
		b.out("r", 1)
		_, err := e.Drain(t.Context(), path, "cluster")
		require.NoError(t, err)
		b.out("r", 2)
		e.Layout.Format = tabular.Parquet
		_, err = e.DrainToFolder(t.Context(), Folder{Path: dir}, "cluster")
		require.NoError(t, err)
		for _, state := range states {
			info, err := os.Stat(state)
			require.NoError(t, err)
			require.NotZero(t, info.Size(), state)
			require.Equal(t, want, info.Mode(), state)
		}
	}
}
