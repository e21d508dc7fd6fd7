package exporter

import (
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/tools/tabular"
)

// asUser gives this goroutine's thread another user's rights to files.
func asUser(t *testing.T, user int, act func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	require.NoError(t, unix.Setfsuid(user))
	defer func() { require.NoError(t, unix.Setfsuid(0)) }()
	return act()
}

func TestUsersTakeTurnsInAStickyFolder(t *testing.T) {
	const first, second = 50001, 50002
	dir := t.TempDir()
	if os.Chown(dir, first, -1) != nil || os.Chown(dir, 0, -1) != nil {
		t.Skip("only root can act as other users")
	}
	require.NoError(t, os.Chmod(filepath.Dir(dir), 0o755))
	require.NoError(t, os.Chmod(dir, 0o777|fs.ModeSticky))
	if asUser(t, first, func() error { _, err := os.ReadDir(dir); return err }) != nil {
		t.Skip("other users cannot reach the temporary folder")
	}
	b, path := newBench(t), dir+"/r.csv"
	for _, shared := range []string{path, dir + "/" + columnsFile} {
		require.NoError(t, os.WriteFile(shared, nil, 0o600))
		require.NoError(t, os.Chmod(shared, 0o666))
	}
	drainers := map[string]func(e Export, cluster string) (uint64, error){
		"file": func(e Export, cluster string) (uint64, error) { return e.Drain(t.Context(), path, cluster) },
		"folder": func(e Export, cluster string) (uint64, error) {
			e.Layout.Format = tabular.Parquet
			return e.DrainToFolder(t.Context(), Folder{Path: dir + "/"}, cluster)
		},
	}
	for name, drain := range drainers {
		for _, user := range []int{first, second, second, first} {
			b.out("r", user)
			require.NoError(t, asUser(t, user, func() error {
				_, err := drain(b.export("r", tuple.Int), "cluster")
				return err
			}), name)
		}
	}
	require.Equal(t, []string{"r,50001\nr,50002\nr,50002\nr,50001\n"}, contents(t, path))

	require.NoError(t, os.Remove(lastDrainsPath(path)))
	require.NoError(t, os.Remove(lastPartPath(dir, b.space.ID)))
	lacking := newBench(t)
	_, err := drainers["folder"](lacking.export("r", tuple.Int), "restored")
	require.ErrorContains(t, err, "would give some of them again", "the second user's state counts for all")
	require.ErrorContains(t, checkReplaceable(t.Context(), path), "may be their only copy")
}
