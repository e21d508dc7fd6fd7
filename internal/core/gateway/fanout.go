package gateway

import (
	"time"

	"github.com/shardline/shardline/internal/core/threshold"
)

// fanWidth is how many shards a request asks at once. If every gateway asked a thousand,
// the messages would overflow the network's queues and delay the heartbeats.
var fanWidth = threshold.Of(64, 4)

// fannedPatternBytes bounds the copies of a pattern that are sent at once.
const fannedPatternBytes = 8 << 20

// widthFor is fanWidth for calls that carry a pattern of this size.
func widthFor(patternBytes int) int { return min(fannedPatternBytes/max(patternBytes, 1), fanWidth) }

// fanTimeout is how often a fan-out widens unbidden, so that shards that are down hold up no other.
const fanTimeout = 100 * time.Millisecond

// fanGrowth is how much each answer widens a fan-out that began with one shard.
const fanGrowth = 3

// fanOut asks many shards, a few at a time.
type fanOut struct {
	gateway *Gateway
	ask     func(index int)
	// Of count shards, left have yet to be asked, from index next on.
	count, left, next int
	// spare is how many more may be asked at once than are now.
	spare int
	// width is how many it asks at a time.
	width int
}

// fanOut calls ask with each index below count, unless the fan-out is stopped first.
func (g *Gateway) fanOut(count int, ask func(index int)) *fanOut {
	return g.fanOutPattern(0, count, ask)
}

// fanOutPattern is fanOut for calls that each carry a pattern of this size.
func (g *Gateway) fanOutPattern(patternBytes, count int, ask func(index int)) *fanOut {
	f := &fanOut{gateway: g, ask: ask, count: count, left: count, width: widthFor(patternBytes)}
	if count > f.width {
		f.next = int(g.env.Random() % uint64(count))
	}
	f.widen()
	return f
}

// fanOutBy is fanOut for large answers that are all needed. It never has more than width under way.
func (g *Gateway) fanOutBy(width, count int, ask func(index int)) *fanOut {
	f := &fanOut{gateway: g, ask: ask, count: count, left: count, next: int(g.env.Random() % uint64(count))}
	for range width {
		f.askNext()
	}
	return f
}

// fanOutFrom is fanOut for a search that will probably end at the index first. It asks
// that shard alone, and widens with each answer.
func (g *Gateway) fanOutFrom(first, patternBytes, count int, ask func(index int)) *fanOut {
	width := widthFor(patternBytes)
	f := &fanOut{gateway: g, ask: ask, count: count, left: count, next: first, spare: width - 1, width: width}
	f.askNext()
	g.after(fanTimeout, f.widen)
	return f
}

func (f *fanOut) widen() {
	for range f.width {
		f.askNext()
	}
	if f.left > 0 {
		f.gateway.after(fanTimeout, f.widen)
	}
}

// advance is for when a shard has answered.
func (f *fanOut) advance() {
	more := min(f.spare, fanGrowth)
	f.spare -= more
	for range 1 + more {
		f.askNext()
	}
}

func (f *fanOut) askNext() {
	if f.left > 0 {
		index := f.next
		f.left, f.next = f.left-1, (index+1)%f.count
		f.ask(index)
	}
}

func (f *fanOut) stop() { f.left = 0 }
