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
	// crowdedHeapPercent is of the limit that Go is given.
	crowdedHeapPercent = 70
	// Below smallestHeap, Go ignores the live heap and scales this size instead.
	smallestHeap = 4 << 20
	// programBytes is the resident size of the executable, with room for the collector to overshoot.
	programBytes = 48 << 20
	// storeCacheShare is the divisor of the memory for Pebble's cache.
	storeCacheShare = 10
)

// tuneRuntime fits the garbage collector to a process that runs one node in memoryBytes, until ctx ends.
func tuneRuntime(ctx context.Context, memoryBytes int64) {
	uncounted := int64(programBytes) // by Go
	if !storeCacheIsInHeap {
		uncounted += memoryBytes / storeCacheShare
	}
	tuneMalloc()
	debug.SetMemoryLimit(memoryBytes - max(memoryBytes/6, uncounted))
	runtime.MemProfileRate = 8 << 20 // the default costs a busy node 1.5% of its time
	if os.Getenv("GOGC") == "" {
		go sizeHeap(ctx, memoryBytes)
	}
}

func sizeHeap(ctx context.Context, memoryBytes int64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	var allocated int64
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
		if !pace.Sleep(ctx, pause) {
			return
		}
	}
}

// heapIsCrowded reports whether the live heap leaves the collector too little room to keep the process within its limit.
func heapIsCrowded() bool {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/gomemlimit:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64() > samples[1].Value.Uint64()/100*crowdedHeapPercent
}

// collectorPercent returns the GOGC that leaves room for garbage bytes.
func collectorPercent(memoryBytes, live, garbage int64) int {
	room := min(max(garbage, memoryBytes/leastRoomShare, live), memoryBytes/mostRoomShare, memoryBytes/100*usualHeapPercent-live)
	return int(max(100*room/max(live, smallestHeap), 50))
}
