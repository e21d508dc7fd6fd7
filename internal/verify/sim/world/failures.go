package world

import (
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// FailCalls has the disk calls that fails picks end with EIO and have no effect, until it is
// called with nil. For Pebble's files, fails may be called on Pebble's own goroutines.
func (d *Disk) FailCalls(fails func(errorfs.Op) bool) { d.fails.Store(&fails) }

func (d *Disk) injectFailure(op errorfs.Op) error {
	if fails := d.fails.Load(); fails != nil && *fails != nil && (*fails)(op) {
		return &fs.PathError{Op: "injected", Path: op.Path, Err: syscall.EIO}
	}
	return nil
}

// IsPebbles reports whether a file is one whose use no seed decides.
func IsPebbles(name string) bool { return isPebbles(name) }

// Rewrite lets change alter the contents of a stopped machine's file in place.
func (d *Disk) Rewrite(name string, change func(data []byte)) {
	d.edit(name, func(file vfs.File) error {
		data, err := io.ReadAll(file)
		if err != nil {
			return err
		}
		change(data)
		_, err = file.WriteAt(data, 0)
		return err
	})
}
