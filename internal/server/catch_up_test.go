package server_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnOperatorConfirmsARestoredDiskBesideANodeThatWasDown(t *testing.T) {
	t.Parallel()
	f := startSecure(t, 3)
	data, snapshot := filepath.Join(f.DataDir(1), "data"), t.TempDir()
	cutPower := func() {
		for node := range 3 {
			f.Kill(node)
		}
		require.NoError(t, os.RemoveAll(filepath.Join(filepath.Dir(f.DataDir(0)), "memory")))
	}
	bootUntilAdvised := func(command string, nodes ...int) {
		for _, node := range nodes {
			require.NoError(t, f.Restart(f.ctx, node))
		}
		f.eventually(func() bool { return strings.Contains(f.mustRun("status", "--json"), command) })
	}
	f.mustRun("out", `("kept", 1)`)
	cutPower()
	require.NoError(t, os.CopyFS(snapshot, os.DirFS(data)))
	bootUntilAdvised("node vouch", 0, 1)
	for node := range 2 {
		f.mustRun("node", "vouch", f.Addrs()[node])
	}
	f.mustRun("out", `("kept", 2)`)
	cutPower()

	// The folder itself stays, as it does when a disk's snapshot is put back.
	entries, err := os.ReadDir(data)
	require.NoError(t, err)
	for _, entry := range entries {
		require.NoError(t, os.RemoveAll(filepath.Join(data, entry.Name())))
	}
	require.NoError(t, os.CopyFS(data, os.DirFS(snapshot)))
	bootUntilAdvised("shardline node catch-up "+f.Addrs()[1], 0, 1, 2)
	f.mustRefuse("node", "catch-up", f.Addrs()[0])
	f.mustRun("node", "catch-up", f.Addrs()[1])
	require.Equal(t, "2", f.mustRun("count", `("kept", ?int)`))
}
