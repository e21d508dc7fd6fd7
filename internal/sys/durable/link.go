package durable

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// LinkOrCopy gives a file a second name. Unlike vfs.LinkOrCopy, it also copies after EPERM,
// which a file system without hard links reports.
func LinkOrCopy(disk vfs.FS, from, to string) error {
	if err := disk.Link(from, to); err == nil || errors.Is(err, fs.ErrExist) {
		return err
	}
	return vfs.Copy(disk, from, to)
}
