package server

import (
	"runtime"
	"runtime/metrics"
	"strings"
	"sync"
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
	isClients := longestWait == clientsWait
	for began, isFirst := time.Now(), true; c.wouldPassLimit(bytes); isFirst = false {
		if time.Since(began) >= longestWait {
			if longestWait == peersWait {
				var heap heapAccount
				heap.measure()
				lastingHeap.catchUp(time.Now(), heap.live, c.MemoryBytes)
			}
			return
		}
		if isClients {
			lastingHeap.freeze(time.Now())
		}
		if isFirst || isClients { // With all writers waiting, nothing else would start one.
			collections.DoChan("", collect)
		}
		time.Sleep(pause)
	}
}

// heapFloor is the part of the live heap that lasts, so that no wait would free it. If that alone is near the limit, every
// piece of a replica's copy would otherwise wait in vain, with one collection after another slowing the whole node.
type heapFloor struct {
	mu    sync.Mutex
	bytes int64
	// risesFrom is when it last rose, or the end of a freeze.
	risesFrom time.Time
}

var lastingHeap heapFloor

// A floor takes floorRiseTime to rise by the node's whole memory.
const floorRiseTime, floorFreezeTime = 64 * time.Second, 5 * time.Second

// follow falls at once and rises slowly.
func (f *heapFloor) follow(now time.Time, live, memoryBytes int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if elapsed := min(now.Sub(f.risesFrom), time.Second); elapsed > 0 {
		f.bytes, f.risesFrom = f.bytes+int64(float64(memoryBytes)*elapsed.Seconds()/floorRiseTime.Seconds()), now
	}
	f.bytes = min(f.bytes, live)
}

// catchUp is for a live heap that has outlasted a peer's whole wait, during which the node has heard no peer. A node
// that has just started would otherwise wait in vain again and again, until its floor has risen that far by itself.
func (f *heapFloor) catchUp(now time.Time, live, memoryBytes int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if isFrozen := f.risesFrom.After(now); !isFrozen {
		f.bytes = max(f.bytes, min(live, memoryBytes/2))
	}
}

// freeze keeps clients' large writes from raising the floor, and so their own limit.
func (f *heapFloor) freeze(now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.risesFrom = now.Add(floorFreezeTime)
}

// isPassed reports whether a write would take a heap of so many objects past the limit for this floor.
func (f *heapFloor) isPassed(memoryBytes, objects, overhead int64, bytes int) bool {
	const copies = 4 // These are made before a write next waits.
	f.mu.Lock()
	defer f.mu.Unlock()
	return objects+overhead+copies*int64(bytes) > limitFor(memoryBytes, f.bytes+overhead)
}

var collections singleflight.Group

func collect() (any, error) {
	runtime.GC()
	return struct{}{}, nil
}

// wouldPassLimit does not go by the limit that Go is given, which follows a swollen heap upwards.
func (c *Config) wouldPassLimit(bytes int) bool {
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(samples)
	return lastingHeap.isPassed(c.MemoryBytes, int64(samples[0].Value.Uint64()), overheadBytes(), bytes)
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
