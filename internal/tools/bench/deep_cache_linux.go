package bench

import (
	"os"

	"golang.org/x/sys/unix"
)

const canUncache = true

// uncache drops a file's clean pages from the page cache.
func uncache(path string) {
	if file, err := os.Open(path); err == nil { // files come and go
		_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
		_ = file.Close()
	}
}
