package server

import (
	"syscall"

	"github.com/shardline/shardline/internal/protocol/limits"
)

// maxSpareFiles descriptors, or a quarter of all, are kept from clients: half for peers and
// latecomers (see tokenCensus), and half for the disk.
const maxSpareFiles = 4096

// fileShares divides the process's limit of open files.
type fileShares struct {
	// clients is the usual limit of connections, and conns the one that no kind of connection passes.
	clients, conns int64
	// tables is how many of its files the store may keep open. As many again are left for the logs and for writing.
	tables int64
}

func readFileShares(memoryBytes int64) (fileShares, error) {
	var files syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files)
	return shareFiles(int64(min(files.Cur, 1<<30)), memoryBytes), err
}

func shareFiles(all, memoryBytes int64) fileShares {
	spare := min(all/4, maxSpareFiles)
	clients := min(all-spare, memoryBytes/limits.ClientMemoryBytes)
	conns := clients + spare/2
	return fileShares{clients: clients, conns: conns, tables: (all - conns) / 2}
}
