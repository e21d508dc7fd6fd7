package store

import (
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// writeBytes is how much of a table is written at once. Pebble would make a system call for each block.
const writeBytes = 256 << 10

// spareBuffers are those of closed tables. They grow on demand, since most tables are small.
var spareBuffers = sync.Pool{New: func() any { return new([]byte) }}

// bufferedFile gathers the writes of a table.
type bufferedFile struct {
	vfs.File
	pending []byte
	err     error // the first failure, which every later call repeats
}

func (f *bufferedFile) Write(p []byte) (int, error) {
	if f.pending == nil {
		f.pending = *spareBuffers.Get().(*[]byte)
	}
	f.pending = append(f.pending, p...)
	if len(f.pending) >= writeBytes {
		f.flush()
	}
	if f.err != nil {
		return 0, f.err
	}
	return len(p), nil
}

func (f *bufferedFile) flush() {
	if f.err == nil && len(f.pending) > 0 {
		_, err := f.File.Write(f.pending)
		f.closeIfFailed(err)
	}
	f.pending = f.pending[:0]
}

// closeIfFailed does not wait for Close, which Pebble leaves out once a sync has failed. A file that is
// deleted and still open would keep the last of the disk.
func (f *bufferedFile) closeIfFailed(err error) {
	if err != nil {
		f.err = errors.Join(err, f.File.Close())
	}
}

func (f *bufferedFile) Sync() error     { return f.afterFlush(f.File.Sync) }
func (f *bufferedFile) SyncData() error { return f.afterFlush(f.File.SyncData) }

func (f *bufferedFile) SyncTo(length int64) (fullSync bool, err error) {
	err = f.afterFlush(func() error {
		fullSync, err = f.File.SyncTo(length)
		return err
	})
	return fullSync, err
}

func (f *bufferedFile) afterFlush(sync func() error) error {
	if f.flush(); f.err == nil {
		f.closeIfFailed(sync())
	}
	return f.err
}

func (f *bufferedFile) Close() error {
	f.flush()
	if spare := f.pending; spare != nil && cap(spare) <= 2*writeBytes {
		spareBuffers.Put(&spare)
	}
	if f.pending = nil; f.err != nil {
		return f.err
	}
	return f.File.Close()
}
