package upgrade

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

func TestFoldersOnWhichRelease03AcceptedALossOpenWhole(t *testing.T) {
	released, present := build(t, release03.source(t), "./cmd/shardline"), clustertest.Binary(t)
	f := startFleet(t, released)
	f.mustRun(released, "out", `("before", 1)`)
	var rollBacks []func()
	for node := range 2 {
		f.Kill(node)
		rollBacks = append(rollBacks, f.snapshot(node))
		require.NoError(t, f.Restart(t.Context(), node))
	}
	f.Kill(2)
	f.mustRun(released, "out", `("lost", 1)`)
	f.Kill(0)
	f.Kill(1)
	for node, rollBack := range rollBacks {
		rollBack()
		require.NoError(t, f.Restart(t.Context(), node))
	}
	for _, addr := range f.Addrs()[:2] {
		f.mustRun(released, "node", "vouch", addr, "--accept-loss")
	}
	f.mustRun(released, "space", "create", "later")
	f.mustRun(released, "out", `("after", 1)`)

	f.Kill(0)
	f.Kill(1)
	f.install(present)
	require.NoError(t, f.Restart(t.Context(), 0))
	require.NoError(t, f.Restart(t.Context(), 1))
	f.mustRun(present, "out", `("upgraded", 1)`)
	require.Equal(t, "3\n", f.mustRun(present, "count", `(?string, 1)`))
	f.mustRun(present, "space", "empty", "later")
	require.Contains(t, f.mustRun(present, "recover", "--timeout", "1s"), "nothing to recover")
}

// snapshot returns a function that takes a stopped node's data back to what it is now, in the same place.
func (f *fleet) snapshot(node int) (rollBack func()) {
	data, saved := filepath.Join(f.DataDir(node), "data"), f.t.TempDir()
	require.NoError(f.t, os.CopyFS(saved, os.DirFS(data)))
	return func() {
		entries, err := os.ReadDir(data)
		require.NoError(f.t, err)
		for _, entry := range entries {
			require.NoError(f.t, os.RemoveAll(filepath.Join(data, entry.Name())))
		}
		require.NoError(f.t, os.CopyFS(data, os.DirFS(saved)))
	}
}
