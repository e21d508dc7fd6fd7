package world

import (
	"cmp"
	"io/fs"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// mount is a Disk as one process sees it. Faults strike here.
//
// Pebble compacts on goroutines of its own, at times that no seed decides. Its files
// are therefore passed straight through, and nothing in a run depends on them: a
// checkpoint happens whole or not at all.
type mount struct {
	vfs.FS
	disk *Disk
	// dead mounts refuse every change. working is set during work off the loop.
	dead, working bool
	onCut         func()
}

func (d *Disk) mount() *mount { return &mount{FS: d.fs, disk: d} }

func isPebbles(name string) bool {
	return strings.Contains(name+"/", "/store/") && !strings.Contains(name, "set-aside")
}

// admit decides the fate of one change. grows is set if it needs room.
func (m *mount) admit(name string, grows bool) error {
	d := m.disk
	if m.working && !m.dead && d.onTrip != nil {
		d.fuse--
		if d.fuse < 0 {
			m.dead = true
			m.onCut()
		}
	}
	switch {
	case m.dead:
		return &fs.PathError{Op: "write", Path: name, Err: syscall.EIO}
	case grows && d.Full > 0:
		return &fs.PathError{Op: "write", Path: name, Err: syscall.ENOSPC}
	}
	return nil
}

func (m *mount) open(name string, creates bool, open func() (vfs.File, error)) (vfs.File, error) {
	if isPebbles(name) {
		return open()
	}
	if creates {
		if err := m.admit(name, true); err != nil {
			return nil, err
		}
		delete(m.disk.unsynced, name)
	}
	inner, err := open()
	if err != nil {
		return nil, err
	}
	return &file{File: inner, mount: m, name: name}, nil
}

func (m *mount) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return m.open(name, true, func() (vfs.File, error) { return m.FS.Create(name, category) })
}

func (m *mount) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return m.open(name, false, func() (vfs.File, error) { return m.FS.OpenReadWrite(name, category, options...) })
}

func (m *mount) OpenDir(name string) (vfs.File, error) {
	return m.open(name, false, func() (vfs.File, error) { return m.FS.OpenDir(name) })
}

func (m *mount) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := m.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return m.OpenReadWrite(newName, category)
}

// unlink admits a change that takes a name away.
func (m *mount) unlink(name string) error {
	if isPebbles(name) {
		return nil
	}
	err := m.admit(name, false)
	if err == nil {
		delete(m.disk.unsynced, name)
	}
	return err
}

func (m *mount) Rename(oldName, newName string) error {
	if err := m.unlink(oldName); err != nil {
		return err
	}
	return m.FS.Rename(oldName, newName)
}

func (m *mount) Remove(name string) error {
	if err := m.unlink(name); err != nil {
		return err
	}
	return m.FS.Remove(name)
}

func (m *mount) List(dir string) ([]string, error) {
	names, err := m.FS.List(dir)
	slices.Sort(names)
	return names, err
}

func (m *mount) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	total := cmp.Or(m.disk.TotalBytes, diskBytes)
	free := total / 2
	if !isPebbles(path) {
		free -= min(m.disk.FilledBytes, free)
	}
	if !isPebbles(path) && (m.disk.NearlyFull > 0 || m.disk.Full > 0) {
		free = 64 << 20
	}
	if !isPebbles(path) && m.disk.LastBytes {
		free = 20 << 20
	}
	return vfs.DiskUsage{AvailBytes: free, TotalBytes: total, UsedBytes: total - free}, nil
}

type file struct {
	vfs.File
	mount  *mount
	name   string
	offset int64
}

func (f *file) Write(data []byte) (int, error) {
	n, err := f.WriteAt(data, f.offset)
	f.offset += int64(n)
	return n, err
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	info, err := f.Stat()
	if err == nil {
		err = f.mount.admit(f.name, offset+int64(len(data)) > info.Size())
	}
	if err != nil {
		return 0, err
	}
	if f.mount.onCut != nil { // files in memory are never torn
		unsynced := f.mount.disk.unsynced
		unsynced[f.name] = append(unsynced[f.name], write{offset, slices.Clone(data)})
	}
	return f.File.WriteAt(data, offset)
}

func (f *file) Sync() error {
	if err := f.mount.admit(f.name, false); err != nil {
		return err
	}
	delete(f.mount.disk.unsynced, f.name)
	return f.File.Sync()
}

func (f *file) SyncData() error { return f.Sync() }
