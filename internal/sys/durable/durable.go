// Package durable makes changes to folders outlive a power cut.
package durable

import (
	"errors"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SyncDir makes durable which names dir holds. Syncing a file does not do that for its name.
func SyncDir(disk vfs.FS, dir string) error {
	f, err := disk.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// MakeDir makes dir and its missing parents, for their owner only.
func MakeDir(disk vfs.FS, dir string) error {
	dir = filepath.Clean(dir)
	parent := disk.PathDir(dir)
	if _, err := disk.Stat(dir); err == nil || parent == dir {
		return nil
	}
	if err := MakeDir(disk, parent); err != nil {
		return err
	}
	if err := disk.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return SyncDir(disk, parent)
}
