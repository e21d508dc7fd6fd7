package store

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// guardedFS refuses every change to the store's files once the store has failed.
//
// Pebble expects the process to end when its manifest cannot be written. If it goes on, it
// deletes the tables of the failed step, although the manifest may list them, and appends
// later steps as if that one had not happened. Behind this guard, the files stay just as
// a crash would have left them.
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

func (g guardedFS) openToWrite(open func() (vfs.File, error)) (vfs.File, error) {
	if err := g.disk.err(); err != nil {
		return nil, err
	}
	file, err := open()
	if err != nil {
		return nil, err
	}
	return guardedFile{file, g.disk}, nil
}

func (g guardedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return g.openToWrite(func() (vfs.File, error) { return g.FS.Create(name, category) })
}

func (g guardedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return g.openToWrite(func() (vfs.File, error) { return g.FS.OpenReadWrite(name, category, options...) })
}

func (g guardedFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return g.openToWrite(func() (vfs.File, error) { return g.FS.ReuseForWrite(oldName, newName, category) })
}

func (g guardedFS) Link(oldName, newName string) error {
	return g.change(func() error { return g.FS.Link(oldName, newName) })
}

func (g guardedFS) Rename(oldName, newName string) error {
	return g.change(func() error { return g.FS.Rename(oldName, newName) })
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
	return guardedDir{dir, g.disk}, nil
}

type guardedFile struct {
	vfs.File
	disk *disk
}

func (f guardedFile) Write(p []byte) (int, error) {
	if err := f.disk.err(); err != nil {
		return 0, err
	}
	return f.File.Write(p)
}

func (f guardedFile) WriteAt(p []byte, offset int64) (int, error) {
	if err := f.disk.err(); err != nil {
		return 0, err
	}
	return f.File.WriteAt(p, offset)
}

type guardedDir struct {
	vfs.File
	disk *disk
}

// Sync reports a failure to the store and not to Pebble, which would panic. Nothing can
// be written afterwards, and no write that was under way counts as done.
func (d guardedDir) Sync() error {
	if err := d.File.Sync(); err != nil {
		d.disk.stop(fmt.Errorf("sync its folder: %w", err))
	}
	return nil
}
