package wal

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// MirrorInUse reports whether another process has the mirror of owner's log open. It is false if in doubt.
func MirrorInUse(memory vfs.FS, dir string, owner uint64) bool {
	lock, err := memory.Lock(memory.PathJoin(dir, fmt.Sprintf("%016x.mirror.lock", owner)))
	if err == nil {
		_ = lock.Close() // It holds nothing.
	}
	return errors.Is(err, syscall.EAGAIN)
}
