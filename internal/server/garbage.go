package server

import (
	"runtime"
	"runtime/metrics"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/singleflight"
)

// Once collections take half of the processors' time, Go stops holding a program to its memory limit. Large writes then
// make tens of megabytes of garbage during one slow collection. So near the limit, they wait for the collector: where
// they arrive from clients and peers, and where the store writes its tables.

// The longest waits. Heartbeats may be behind a peer's message, and a table frees memory once it is written.
const clientsWait, peersWait, tablesWait = 3 * time.Second, 400 * time.Millisecond, 200 * time.Millisecond

// awaitCollector is called off the loop, before so many bytes go on their way. They wait only if they are much for this node.
func (c *Config) awaitCollector(bytes int, longestWait time.Duration) {
	const largeShare, pause = 256, 5 * time.Millisecond
	if int64(bytes) < c.MemoryBytes/largeShare {
		return
	}
	for began := time.Now(); c.wouldPassLimit(bytes) && time.Since(began) < longestWait; {
		collections.DoChan("", collect) // With all writers waiting, nothing else would start one.
		time.Sleep(pause)
	}
}

var collections singleflight.Group

func collect() (any, error) {
	runtime.GC()
	return struct{}{}, nil
}

// wouldPassLimit goes by the usual limit, since the one that Go is given follows a swollen heap upwards.
func (c *Config) wouldPassLimit(bytes int) bool {
	const copies = 4 // These are made before a write next waits.
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64())+overheadBytes()+copies*int64(bytes) > runtimeLimit(c.MemoryBytes)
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
	f.config.awaitCollector(len(data), tablesWait)
	return f.File.Write(data)
}
