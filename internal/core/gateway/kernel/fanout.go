package gateway

import (
	"time"

	"github.com/shardline/shardline/internal/core/threshold"
)

// fanWidth is how many shards a request asks at first, and about how many nodes it ever asks at once. If every
// gateway asked a thousand, the messages would overflow the network's queues and delay the heartbeats.
var fanWidth = threshold.Of(64, 4)

// fannedPatternBytes bounds the copies of a pattern that are sent at once.
const fannedPatternBytes = 8 << 20

// widthFor is fanWidth for calls that carry a pattern of this size.
func widthFor(patternBytes int) int { return min(fannedPatternBytes/max(patternBytes, 1), fanWidth) }

// widest is how far answers may widen a fan-out to count shards. The calls to one node travel together,
// so where each has many of the shards, asking only fanWidth of them would just add round trips.
func (g *Gateway) widest(patternBytes, count int) int {
	width := fanWidth
	if g.members > 0 {
		width = max(fanWidth*count/g.members, fanWidth)
	}
	return min(fannedPatternBytes/max(patternBytes, 1), width)
}

// fanTimeout is how often a fan-out widens unbidden, so that shards that are down hold up no other.
const fanTimeout = 100 * time.Millisecond

// fanGrowth is how much each answer widens a fan-out that is not at its widest.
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
	// room is how many more may be under way at once.
	room int
}

// fanOutPattern calls ask with each index below count, unless the fan-out is stopped first. Each call carries a pattern of this size.
func (g *Gateway) fanOutPattern(patternBytes, count int, ask func(index int)) *fanOut {
	return g.fanOutWithin(count, patternBytes, count, ask)
}

// fanOutWithin is fanOutPattern for large answers that are all needed. It never has more than most under way.
func (g *Gateway) fanOutWithin(most, patternBytes, count int, ask func(index int)) *fanOut {
	f := &fanOut{gateway: g, ask: ask, count: count, left: count, width: widthFor(patternBytes), room: most}
	f.spare = g.widest(patternBytes, count) - f.width
	if count > min(f.width, most) {
		f.next = int(g.env.Random() % uint64(count))
	}
	f.widen()
	return f
}

// fanOutWide is fanOutPattern that begins at its widest. It is for calls that are all needed, and whose memory is accounted for.
func (g *Gateway) fanOutWide(patternBytes, count int, ask func(index int)) *fanOut {
	f := g.fanOutPattern(patternBytes, count, ask)
	for ; f.spare > 0; f.spare-- {
		f.askNext()
	}
	return f
}

// fanOutFrom is fanOutPattern for a search that will probably end at the index first. It asks
// that shard alone, and widens with each answer.
func (g *Gateway) fanOutFrom(first, patternBytes, count int, ask func(index int)) *fanOut {
	f := &fanOut{gateway: g, ask: ask, count: count, left: count, next: first, width: widthFor(patternBytes), room: count}
	f.spare = g.widest(patternBytes, count) - 1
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

// Advance is for when a shard has answered.
func (f *fanOut) Advance() {
	more := 0
	if fanned := &f.gateway.fanned; fanned.used < fanned.limit {
		more = min(f.spare, fanGrowth)
	}
	f.spare, f.room = f.spare-more, f.room+1
	for range 1 + more {
		f.askNext()
	}
}

func (f *fanOut) askNext() {
	if f.left > 0 && f.room > 0 {
		index := f.next
		f.left, f.room, f.next = f.left-1, f.room-1, (index+1)%f.count
		f.ask(index)
	}
}

// Stop asks no more shards.
func (f *fanOut) Stop() { f.left = 0 }
