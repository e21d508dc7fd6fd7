package server

import (
	"runtime/metrics"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Once collections take half of the processors' time, Go stops holding a program to its memory limit. Large writes then
// make tens of megabytes of garbage during one slow collection. So past the limit, they wait for the collector: where
// they arrive from clients and peers, and where the store writes its tables.

// awaitCollector is called off the loop, before so many bytes go on their way. They wait only if they are much for this node.
func (c *Config) awaitCollector(bytes int) {
	// The longest wait is short, since heartbeats may be behind a peer's message.
	const largeShare, pause, longestWait = 256, 5 * time.Millisecond, 100 * time.Millisecond
	if int64(bytes) < c.MemoryBytes/largeShare {
		return
	}
	for began := time.Now(); isOverLimit() && time.Since(began) < longestWait; {
		time.Sleep(pause)
	}
}

func isOverLimit() bool {
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/gomemlimit:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64())+overheadBytes() > int64(samples[1].Value.Uint64())
}

// pacedTables is a disk on which the writers of the store's tables wait for the collector.
type pacedTables struct {
	vfs.FS
	config *Config
}

func (fs pacedTables) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err == nil && strings.HasSuffix(name, ".sst") {
		file = pacedTable{file, fs.config}
	}
	return file, err
}

type pacedTable struct {
	vfs.File
	config *Config
}

func (f pacedTable) Write(data []byte) (int, error) {
	f.config.awaitCollector(len(data))
	return f.File.Write(data)
}
