// Package disk gives a node process a disk that can be slow, full, or lose power.
//
// Writes go to real files at once, as they go to a page cache, so they survive a
// killed process. Before each change, what it replaces is saved in an undo folder,
// and a sync discards what was saved. After the process is killed, CutPower puts
// the saved state back. The undo folder outlives the process, so data that one
// process never synced is still at risk when the next one has read it.
package disk

import (
	"errors"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Condition is how the disk behaves now.
type Condition struct {
	SyncDelay time.Duration
	// NearlyFull only reports little free space. Full also fails writes.
	NearlyFull, Full bool
	Failures         Failures
}

// FS is the real file system with an undo folder. Paths are absolute.
type FS struct {
	vfs.FS
	undo      string
	condition atomic.Pointer[Condition]
	// mu makes saving the old state and changing it one step.
	mu sync.Mutex
}

// New keeps its records in undo, which is on the same device as the data.
func New(undo string) (*FS, error) {
	f := &FS{FS: vfs.Default, undo: undo}
	f.Set(Condition{})
	return f, os.MkdirAll(filepath.Join(undo, contentsFolder), 0o700)
}

// Set changes the disk's behaviour.
func (f *FS) Set(c Condition) { f.condition.Store(&c) }

// The undo folder has one log of overwritten bytes per inode, and for each folder
// with unsynced entries, what those names held: a hard link, or a dangling symbolic
// link if the name was free.
const (
	contentsFolder = "contents"
	entriesFolder  = "entries"
)

func (f *FS) savedEntries(dir string) string {
	return filepath.Join(f.undo, entriesFolder, url.PathEscape(filepath.Clean(dir)))
}

// saveEntry saves what name holds, unless its last synced state is saved already.
// Removing or renaming a whole folder counts as synced at once.
func (f *FS) saveEntry(name string) error {
	folder := f.savedEntries(filepath.Dir(name))
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return err
	}
	saved := filepath.Join(folder, filepath.Base(name))
	info, err := os.Lstat(name)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = os.Symlink("absent", saved)
	case err == nil && info.IsDir():
		return os.RemoveAll(f.savedEntries(name))
	case err == nil:
		err = os.Link(name, saved)
	}
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

func (f *FS) changeEntries(change func() error, names ...string) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, name := range names {
		if err := f.saveEntry(name); err != nil {
			return err
		}
	}
	return change()
}

func (f *FS) refuseIfFull(name string) error {
	if f.condition.Load().Full {
		return &fs.PathError{Op: "write", Path: name, Err: syscall.ENOSPC}
	}
	return nil
}

// Create implements vfs.FS.
func (f *FS) Create(name string, category vfs.DiskWriteCategory) (created vfs.File, err error) {
	if err := f.refuseIfFull(name); err != nil {
		return nil, err
	}
	err = f.changeEntries(func() error {
		if created, err = f.wrap(name)(f.FS.Create(name, category)); err != nil {
			return err
		}
		return os.RemoveAll(created.(*file).log) // of an earlier file with this inode
	}, name)
	return created, err
}

// OpenReadWrite implements vfs.FS.
func (f *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	if _, err := os.Lstat(name); errors.Is(err, fs.ErrNotExist) {
		return f.Create(name, category)
	}
	return f.wrap(name)(f.FS.OpenReadWrite(name, category, opts...))
}

// ReuseForWrite implements vfs.FS.
func (f *FS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return f.OpenReadWrite(newName, category)
}

// Open implements vfs.FS.
func (f *FS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	return f.wrap(name)(f.FS.Open(name, opts...))
}

// OpenDir implements vfs.FS.
func (f *FS) OpenDir(name string) (vfs.File, error) { return f.wrap(name)(f.FS.OpenDir(name)) }

// Link implements vfs.FS.
func (f *FS) Link(oldName, newName string) error {
	return f.changeEntries(func() error { return f.FS.Link(oldName, newName) }, newName)
}

// Rename implements vfs.FS.
func (f *FS) Rename(oldName, newName string) error {
	names := []string{oldName, newName}
	if info, err := os.Lstat(oldName); err == nil && info.IsDir() {
		names = names[:1]
	}
	return f.changeEntries(func() error { return f.FS.Rename(oldName, newName) }, names...)
}

// Remove implements vfs.FS.
func (f *FS) Remove(name string) error {
	return f.changeEntries(func() error { return f.FS.Remove(name) }, name)
}

// RemoveAll implements vfs.FS.
func (f *FS) RemoveAll(name string) error {
	return f.changeEntries(func() error { return f.FS.RemoveAll(name) }, name)
}

// MkdirAll implements vfs.FS.
func (f *FS) MkdirAll(dir string, perm os.FileMode) error {
	var missing []string
	for name := filepath.Clean(dir); ; name = filepath.Dir(name) {
		if _, err := os.Lstat(name); !errors.Is(err, fs.ErrNotExist) {
			break
		}
		missing = append(missing, name)
	}
	return f.changeEntries(func() error { return f.FS.MkdirAll(dir, perm) }, missing...)
}

// GetDiskUsage implements vfs.FS, for a disk of its own.
func (f *FS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	const total = 100 << 30
	free := uint64(total / 2)
	switch c := f.condition.Load(); {
	case c.Full:
		free = 0
	case c.NearlyFull:
		free = 32 << 20
	}
	return vfs.DiskUsage{AvailBytes: free, TotalBytes: total, UsedBytes: total - free}, nil
}

// Unwrap hides the real file system, so that nothing goes around this one.
func (f *FS) Unwrap() vfs.FS { return nil }
