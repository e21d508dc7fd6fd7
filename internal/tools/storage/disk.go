package storage

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"github.com/shardline/shardline/internal/sys/durable"
)

// disk is the Store of this machine's files.
type disk struct{}

func (disk) Stat(_ context.Context, path string) (fs.FileInfo, error)      { return os.Stat(path) }
func (disk) ReadDir(_ context.Context, path string) ([]fs.DirEntry, error) { return os.ReadDir(path) }
func (disk) Remove(_ context.Context, path string) error                   { return os.Remove(path) }

func (disk) Open(_ context.Context, path string, found fs.FileInfo) (File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if info, err := file.Stat(); err != nil || !os.SameFile(info, found) {
		_ = file.Close()
		return nil, cmp.Or(err, ErrChanged)
	}
	return diskFile{file}, nil
}

type diskFile struct{ *os.File }

func (f diskFile) Stream(offset, length int64) io.Reader {
	return io.NewSectionReader(f.File, offset, length)
}

// Borrow makes a File of one that is open, and stays so when the result is closed.
func Borrow(file *os.File) File { return borrowed{diskFile{file}} }

type borrowed struct{ diskFile }

func (borrowed) Close() error { return nil }

func (disk) Create(_ context.Context, path string, perm fs.FileMode) (Draft, error) {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	file, err := renameio.NewPendingFile(path,
		renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(perm), renameio.WithExistingPermissions())
	if err != nil {
		return nil, err
	}
	return diskDraft{file}, nil
}

type diskDraft struct{ *renameio.PendingFile }

func (d diskDraft) Commit() error {
	if err := d.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return durable.SyncDir(vfs.Default, filepath.Dir(d.Name()))
}

func (d diskDraft) Discard() { _ = d.Cleanup() } // A hidden file that is left does no harm.

func (disk) MakeDir(path string) error { return durable.MakeDir(vfs.Default, path) }

func (disk) Lock(path string) (release func(), err error) {
	folder, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	// A child that is just being started shares the descriptor, so closing it might leave the lock.
	release = func() { _, _ = syscall.Flock(int(folder.Fd()), syscall.LOCK_UN), folder.Close() }
	// Some network file systems lock no folders, so only a lock that is taken counts.
	if errors.Is(syscall.Flock(int(folder.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK) {
		release()
		return nil, ErrInUse
	}
	return release, nil
}
