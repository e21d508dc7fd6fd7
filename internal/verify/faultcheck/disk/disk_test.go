package disk

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

type fixture struct {
	*testing.T
	fs        *FS
	dir, undo string
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{T: t, dir: t.TempDir(), undo: t.TempDir()}
	f.restart()
	return f
}

func (f *fixture) restart() {
	var err error
	f.fs, err = New(f.undo)
	require.NoError(f, err)
}

func (f *fixture) path(name string) string { return filepath.Join(f.dir, name) }

func (f *fixture) write(name string, offset int64, content string, sync bool) {
	file, err := f.fs.OpenReadWrite(f.path(name), vfs.WriteCategoryUnspecified)
	require.NoError(f, err)
	_, err = file.WriteAt([]byte(content), offset)
	require.NoError(f, err)
	if sync {
		require.NoError(f, file.Sync())
	}
	require.NoError(f, file.Close())
}

func (f *fixture) syncDir() {
	dir, err := f.fs.OpenDir(f.dir)
	require.NoError(f, err)
	require.NoError(f, dir.Sync())
	require.NoError(f, dir.Close())
}

func (f *fixture) cutPower(loss Loss) map[string]string {
	_, err := CutPower(f.dir, f.undo, loss, rand.New(rand.NewPCG(1, 2)))
	require.NoError(f, err)
	files := map[string]string{}
	require.NoError(f, eachFile(f.dir, func(name string, _ os.FileInfo) error {
		content, err := os.ReadFile(name)
		files[filepath.Base(name)] = string(content)
		return err
	}))
	return files
}

func TestPowerCutDropsWhatAnyProcessLeftUnsynced(t *testing.T) {
	f := newFixture(t)
	f.write("log", 0, "synced", true)
	f.write("state", 0, "old", true)
	f.write("removed", 0, "back", true)
	f.syncDir()
	f.write("log", 3, "overwritten", false)
	f.restart()
	f.write("log", 14, " and appended", false)
	f.write("state.new", 0, "new", true)
	require.NoError(t, f.fs.Rename(f.path("state.new"), f.path("state")))
	require.NoError(t, f.fs.Remove(f.path("removed")))
	require.Equal(t, map[string]string{"log": "synced", "state": "old", "removed": "back"}, f.cutPower(LoseAll))
}

func TestPowerCutKeepsSyncedBytes(t *testing.T) {
	unsynced := string(bytes.Repeat([]byte("u"), 20*pageBytes))
	for loss := range Losses {
		f := newFixture(t)
		f.write("log", 0, "synced", true)
		f.syncDir()
		f.write("log", 6, unsynced, false)
		after := f.cutPower(loss)["log"]
		require.Equal(t, "synced", after[:6])
		require.NotEqual(t, unsynced, after[6:])
	}
}

func TestFullDiskRefusesGrowth(t *testing.T) {
	f := newFixture(t)
	f.fs.Set(Condition{Full: true})
	_, err := f.fs.Create(f.path("new"), vfs.WriteCategoryUnspecified)
	require.ErrorIs(t, err, syscall.ENOSPC)
}
