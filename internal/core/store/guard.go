package store

import (
	"errors"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// guardedFS lets no file of the store change once the store has failed, so that the files
// stay just as a crash would have left them.
//
// Pebble recovers from a table that cannot be written, and expects the process to end if any
// other file cannot. If it hears of that and goes on, it deletes tables that the manifest may
// list, never returns from Open, or panics in a compaction that a failed Open left running. So
// such a failure stops the store, and Pebble is told that all went well. No write that was under
// way counts as done, because each checks the store's failure when it ends.
type guardedFS struct {
	vfs.FS
	disk *disk
}

func (g guardedFS) change(do func() error) error {
	if err := g.disk.err(); err != nil {
		return err
	}
	return do()
}

// Create is the only way in which Pebble opens a file to write, since its own log stays empty.
func (g guardedFS) Create(name string, category vfs.DiskWriteCategory) (file vfs.File, err error) {
	err = g.change(func() (err error) {
		file, err = g.FS.Create(name, category)
		return err
	})
	if strings.HasSuffix(name, ".sst") {
		if err != nil {
			return nil, err
		}
		return &bufferedFile{File: &compactedFile{File: file, disk: g.disk}}, nil
	}
	if err != nil {
		g.disk.stop(err)
		return vfs.NewMem().Create("discarded", category)
	}
	return vitalFile{file, g.disk}, nil
}

// Link has Pebble copy the file on a file system without hard links. That reports EPERM, after which Pebble would give up.
func (g guardedFS) Link(oldName, newName string) error {
	return g.change(func() error {
		err := g.FS.Link(oldName, newName)
		if errors.Is(err, fs.ErrPermission) {
			return vfs.ErrUnsupported
		}
		return err
	})
}

func (g guardedFS) Rename(oldName, newName string) error {
	g.disk.stopUnless(func() error { return g.FS.Rename(oldName, newName) })
	return nil
}

func (g guardedFS) List(dir string) ([]string, error) {
	names, err := g.FS.List(dir)
	if err != nil {
		g.disk.stop(err)
	}
	return names, nil
}

func (g guardedFS) Remove(name string) error {
	return g.change(func() error { return g.FS.Remove(name) })
}

func (g guardedFS) RemoveAll(name string) error {
	return g.change(func() error { return g.FS.RemoveAll(name) })
}

func (g guardedFS) OpenDir(name string) (vfs.File, error) {
	dir, err := g.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return vitalFile{dir, g.disk}, nil
}

// vitalFile is the store's folder, or a file that is no table. It reports failures to the store only.
type vitalFile struct {
	vfs.File
	disk *disk
}

// stopUnless makes a change if the store has not failed, and stops the store if it cannot.
func (d *disk) stopUnless(change func() error) {
	if d.err() != nil {
		return
	}
	if err := change(); err != nil {
		d.stop(err)
	}
}

func (f vitalFile) Write(p []byte) (int, error) {
	f.disk.stopUnless(func() error {
		_, err := f.File.Write(p)
		return err
	})
	return len(p), nil
}

func (f vitalFile) Sync() error {
	f.disk.stopUnless(f.File.Sync)
	return nil
}

func (f vitalFile) SyncData() error { return f.Sync() }

// SyncTo and Preallocate only save time, which these small files do not need.
func (vitalFile) SyncTo(int64) (fullSync bool, err error) { return false, nil }
func (vitalFile) Preallocate(_, _ int64) error            { return nil }

func (f vitalFile) Close() error {
	if err := f.File.Close(); err != nil {
		f.disk.stop(err)
	}
	return nil
}
