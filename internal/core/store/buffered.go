package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// writeBytes is how much of a table is written at once. Pebble would make a system call for each block.
const writeBytes = 256 << 10

// bufferedFile gathers the writes of a table. Its buffer grows on demand, since most tables are small.
type bufferedFile struct {
	vfs.File
	pending []byte
	err     error // the first failure, which every later call repeats
}

func (f *bufferedFile) Write(p []byte) (int, error) {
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
		_, f.err = f.File.Write(f.pending)
	}
	f.pending = f.pending[:0]
}

func (f *bufferedFile) Sync() error     { return f.afterFlush(f.File.Sync) }
func (f *bufferedFile) SyncData() error { return f.afterFlush(f.File.SyncData) }

func (f *bufferedFile) SyncTo(length int64) (fullSync bool, err error) {
	f.flush()
	if f.err != nil {
		return false, f.err
	}
	return f.File.SyncTo(length)
}

func (f *bufferedFile) afterFlush(sync func() error) error {
	f.flush()
	if f.err != nil {
		return f.err
	}
	return sync()
}

func (f *bufferedFile) Close() error {
	f.flush()
	return errors.Join(f.err, f.File.Close())
}
