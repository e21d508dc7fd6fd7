package wal

import (
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestAMirrorVouchesOnlyInItsOwnPlaceAndForOneProcess(t *testing.T) {
	last, dir := mark{salt: 7, sequence: 9}, t.TempDir()
	open := func(dir string) *mirror {
		m := new(mirror)
		require.NoError(t, m.open(vfs.Default, dir, 1, slog.New(slog.DiscardHandler)))
		return m
	}
	judge := func(dir string) Trust {
		m := open(dir)
		defer func() { require.NoError(t, m.close()) }()
		return m.judge(mark{}, last)
	}
	running := open(dir)
	require.NoError(t, running.write(last))
	require.Equal(t, Older, judge(dir), "a second process has the same mirror")
	require.NoError(t, running.close())
	require.Equal(t, Current, judge(dir))

	copied := t.TempDir()
	require.NoError(t, os.CopyFS(copied, os.DirFS(dir)))
	require.Equal(t, Unknown, judge(copied))

	require.NoError(t, os.Truncate(filepath.Join(dir, "0000000000000001.mirror"), markBytes))
	require.Equal(t, Current, judge(dir), "release 0.1 wrote no place")
}

func TestFullMemoryLeavesALogWithoutAMirror(t *testing.T) {
	memory, quiet, at := vfs.NewMem(), slog.New(slog.DiscardHandler), mark{salt: 7, sequence: 1}
	full := errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt {
			return syscall.ENOSPC
		}
		return nil
	}))
	var without, later mirror
	require.NoError(t, without.open(full, "mirror", 1, quiet))
	require.NoError(t, without.write(at))
	require.NoError(t, without.close())

	require.NoError(t, later.open(memory, "mirror", 1, quiet))
	require.Equal(t, Unknown, later.judge(mark{}, at), "nothing vouches for the log that ran without a mirror")
	require.NoError(t, later.write(at))
	require.Equal(t, Current, later.judge(mark{}, at))
}
