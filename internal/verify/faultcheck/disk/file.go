package disk

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// record heads an entry of an undo log. Saved bytes of the file follow it. If
// SyncedTo is set, the entry only says that the log up to there was synced.
type record struct {
	Offset, Length, OldSize, Saved, SyncedTo int64
}

type file struct {
	vfs.File
	fs       *FS
	name     string
	log      string
	isDir    bool
	position int64
}

func undoLog(undo string, info fs.FileInfo) string {
	return filepath.Join(undo, contentsFolder, strconv.FormatUint(info.Sys().(*syscall.Stat_t).Ino, 10))
}

func (f *FS) wrap(name string) func(vfs.File, error) (vfs.File, error) {
	return func(opened vfs.File, err error) (vfs.File, error) {
		if err != nil {
			return nil, err
		}
		info, err := opened.Stat()
		if err != nil {
			return nil, errors.Join(err, opened.Close())
		}
		return &file{File: opened, fs: f, name: name, log: undoLog(f.undo, info), isDir: info.IsDir()}, nil
	}
}

func (f *file) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.position)
	f.position += int64(n)
	if n > 0 {
		err = nil
	}
	return n, err
}

func (f *file) Write(p []byte) (int, error) {
	n, err := f.WriteAt(p, f.position)
	f.position += int64(n)
	return n, err
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	old := make([]byte, max(0, min(int64(len(p)), info.Size()-offset)))
	if len(old) < len(p) {
		if err := f.fs.refuseIfFull(f.name); err != nil {
			return 0, err
		}
	}
	if _, err := f.ReadAt(old, offset); err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	if err := f.appendUndo(record{Offset: offset, Length: int64(len(p)), OldSize: info.Size(), Saved: int64(len(old))}, old); err != nil {
		return 0, err
	}
	return f.File.WriteAt(p, offset)
}

func (f *file) appendUndo(r record, old []byte) error {
	entry, err := binary.Append(nil, binary.LittleEndian, r)
	if err != nil {
		return err
	}
	log, err := os.OpenFile(f.log, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = log.Write(append(entry, old...))
	return errors.Join(err, log.Close())
}

func (f *file) undoBytes() int64 {
	info, err := os.Stat(f.log)
	if err != nil {
		return 0
	}
	return info.Size()
}

// Sync makes durable, when it returns, what was written before it was called.
func (f *file) Sync() error {
	f.fs.mu.Lock()
	covered := f.undoBytes()
	f.fs.mu.Unlock()
	time.Sleep(f.fs.condition.Load().SyncDelay)
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	switch {
	case f.isDir:
		// One rename, so that a kill cannot leave half of the entries synced.
		discarded := filepath.Join(f.fs.undo, "discarded")
		if err := os.RemoveAll(discarded); err != nil {
			return err
		}
		if err := os.Rename(f.fs.savedEntries(f.name), discarded); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	case covered == 0:
		return nil
	case f.undoBytes() <= covered:
		return os.Truncate(f.log, 0)
	default:
		return f.appendUndo(record{SyncedTo: covered}, nil)
	}
}

func (f *file) SyncData() error { return f.Sync() }

// SyncTo promises nothing, as on Linux.
func (f *file) SyncTo(int64) (fullSync bool, err error) { return false, nil }

func (f *file) Preallocate(_, _ int64) error { return f.fs.refuseIfFull(f.name) }

func (f *file) Fd() uintptr { return vfs.InvalidFd }
