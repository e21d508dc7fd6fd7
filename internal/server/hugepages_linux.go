package server

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// preferHugePages asks the kernel to back the heap's next bytes with huge pages. The
// loop touches memory all over the heap, and with small pages it spends much of its
// time on page faults and TLB misses. The advice stays with the addresses once the
// slice is freed, and the pages are not touched here.
func preferHugePages(bytes int64) {
	_ = unix.Madvise(make([]byte, bytes), unix.MADV_HUGEPAGE) // it is only advice
	debug.FreeOSMemory()
}
