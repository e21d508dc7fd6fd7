package server

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/shardline/shardline/internal/sys/pace"
)

// A node's live heap is often small while it allocates hundreds of megabytes a second. Go would
// collect it dozens of times a second, and each collection delays the requests under way by
// milliseconds. So the heap gets room for about collectEvery of garbage, within these
// shares of the node's memory. A large live heap is mostly tuples, which cost the collector
// little, so it gets less room: what is left of usualHeapPercent of the memory, or half its own size.
const (
	collectEvery                  = time.Second
	leastRoomShare, mostRoomShare = 16, 4
	usualHeapPercent              = 38
	// The room is a percentage of the live heap, so it must be set anew before a grown heap has used it.
	weighHeapEvery, weighBusyHeapEvery = 500 * time.Millisecond, 100 * time.Millisecond
	// The limit that Go is given takes limitRiseTime to rise by the node's whole memory.
	limitRiseTime = 16 * time.Second
	// These are of the limit that Go is given.
	crowdedHeapPercent, fullHeapPercent = 70, 80
	// Below smallestHeap, Go ignores the live heap and scales this size instead.
	smallestHeap = 4 << 20
	// programBytes is the resident size of the executable, with overshootBytes for the collector.
	programBytes, overshootBytes = 48 << 20, 16 << 20
	// storeCacheShare is the divisor of the memory for Pebble's cache.
	storeCacheShare = 10
)

// runtimeLimit is Go's limit while the live heap fits in it.
func runtimeLimit(memoryBytes int64) int64 {
	uncounted := int64(programBytes) // by Go
	if !storeCacheIsInHeap {
		uncounted += memoryBytes / storeCacheShare
	}
	return memoryBytes - max(memoryBytes/6, uncounted)
}

// limitFor returns Go's limit when a collection can free nothing of neededBytes. At its limit Go collects without a
// pause, which frees next to nothing and makes each turn many times longer. So the collector always keeps a little room.
func limitFor(memoryBytes, neededBytes int64) int64 {
	return max(runtimeLimit(memoryBytes), neededBytes+min(memoryBytes/8, overshootBytes))
}

// overheadBytes is what counts against Go's limit, but is neither an object nor free.
func overheadBytes() int64 {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	overhead := int64(samples[0].Value.Uint64())
	for _, part := range samples[1:] {
		overhead -= int64(part.Value.Uint64())
	}
	return overhead
}

// tuneRuntime fits the garbage collector to a process that runs one node in memoryBytes, until ctx ends.
func tuneRuntime(ctx context.Context, memoryBytes int64) {
	tuneMalloc()
	debug.SetMemoryLimit(runtimeLimit(memoryBytes))
	runtime.MemProfileRate = 8 << 20 // the default costs a busy node 1.5% of its time
	if os.Getenv("GOGC") == "" {
		go sizeHeap(ctx, memoryBytes)
	}
}

func sizeHeap(ctx context.Context, memoryBytes int64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	var allocated int64
	limit := runtimeLimit(memoryBytes)
	earned := limit
	for percent, pause := 100, weighHeapEvery; ; {
		metrics.Read(samples)
		live, total := int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64())
		garbage := (total - allocated) * int64(collectEvery/pause)
		wanted := collectorPercent(memoryBytes, live, garbage)
		allocated, pause = total, weighHeapEvery
		if garbage > memoryBytes/mostRoomShare {
			pause = weighBusyHeapEvery
		}
		// A change stops all goroutines for a moment, so small ones are not made.
		if wanted > percent+percent/4 || wanted < percent-percent/4 {
			percent = wanted
			debug.SetGCPercent(percent)
		}
		// The limit rises slowly, since a live heap includes all that was allocated during its collection.
		earned = min(limitFor(memoryBytes, live+overheadBytes()), earned+memoryBytes/int64(limitRiseTime/pause))
		if max(earned-limit, limit-earned) > overshootBytes/8 {
			limit = earned
			debug.SetMemoryLimit(limit)
		}
		if !pace.Sleep(ctx, pause) {
			return
		}
	}
}

// heapAccount is the node's one account of memory: what the last collection found in use. Each half keeps a copy.
type heapAccount struct {
	limit, live int64
}

// measure reports whether there has been a collection since the last call.
func (a *heapAccount) measure() (isNew bool) {
	samples := [...]metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples[:])
	live := int64(samples[0].Value.Uint64())
	a.live, isNew = live, live != a.live
	return isNew
}

// free is what waiting work may still take.
func (a *heapAccount) free() int { return int(a.limit/100*fullHeapPercent - a.live) }

// isCrowded reports whether the live heap leaves the collector too little room for the garbage of large requests.
func (a *heapAccount) isCrowded() bool { return a.live > a.limit/100*crowdedHeapPercent }

// fitBuffers halves the back's buffers while the heap is crowded. Each has a bound of its own, but a node
// that is short of processors fills them all at once. A follower needs this too, since other nodes' gateways fill it.
func (l *loop) fitBuffers() {
	wasCrowded := l.heap.isCrowded()
	l.heap.measure()
	lastingHeap.follow(time.Now(), l.heap.live, l.config.MemoryBytes)
	if l.heap.isCrowded() == wasCrowded {
		return
	}
	var times uint
	if !wasCrowded {
		times = 1
	}
	l.node.Cluster().HalveBuffers(times)
	l.peers.HalveBuffers(times)
}

// collectorPercent returns the GOGC that leaves room for garbage bytes.
func collectorPercent(memoryBytes, live, garbage int64) int {
	room := min(max(garbage, memoryBytes/leastRoomShare, live), memoryBytes/mostRoomShare, memoryBytes/100*usualHeapPercent-live)
	return int(max(100*room/max(live, smallestHeap), 50))
}
