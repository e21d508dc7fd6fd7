package kernel

import (
	"time"

	"github.com/shardline/shardline/internal/core/threshold"
)

// FanWidth is how many shards a request asks at first, and about how many nodes it ever asks at once. If every
// gateway asked a thousand, the messages would overflow the network's queues and delay the heartbeats.
var FanWidth = threshold.Of(64, 4)

// FannedPatternBytes bounds the copies of a pattern that are sent at once.
const FannedPatternBytes = 8 << 20

// WidthFor is FanWidth for calls that carry a pattern of this size.
func WidthFor(patternBytes int) int { return min(FannedPatternBytes/max(patternBytes, 1), FanWidth) }

// Widest is how far answers may widen a fan-out to count shards. The calls to one node travel together,
// so where each has many of the shards, asking only FanWidth of them would just add round trips.
func (g *Gateway) Widest(patternBytes, count int) int {
	width := FanWidth
	if g.members > 0 {
		width = max(FanWidth*count/g.members, FanWidth)
	}
	return min(FannedPatternBytes/max(patternBytes, 1), width)
}

// FanTimeout is how often a fan-out widens unbidden, so that shards that are down hold up no other.
const FanTimeout = 100 * time.Millisecond

// FanGrowth is how much each answer widens a fan-out that is not at its widest.
const FanGrowth = 3

// FanOut asks many shards, a few at a time.
type FanOut struct {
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
	// hasHeadStart is set while one shard is asked alone.
	hasHeadStart bool
}

// FanOutPattern calls ask with each index below count, unless the fan-out is stopped first. Each call carries a pattern of this size.
func (g *Gateway) FanOutPattern(patternBytes, count int, ask func(index int)) *FanOut {
	return g.fanOutWithin(count, patternBytes, count, ask)
}

// fanOutWithin is FanOutPattern for large answers that are all needed. It never has more than most under way.
func (g *Gateway) fanOutWithin(most, patternBytes, count int, ask func(index int)) *FanOut {
	f := &FanOut{gateway: g, ask: ask, count: count, left: count, width: WidthFor(patternBytes), room: most}
	f.spare = g.Widest(patternBytes, count) - f.width
	if count > min(f.width, most) {
		f.next = int(g.Env.Random() % uint64(count))
	}
	f.widen()
	return f
}

// FanOutWide is FanOutPattern that begins at its widest. It is for calls that are all needed, and whose memory is accounted for.
func (g *Gateway) FanOutWide(patternBytes, count int, ask func(index int)) *FanOut {
	f := g.FanOutPattern(patternBytes, count, ask)
	for ; f.spare > 0; f.spare-- {
		f.askNext()
	}
	return f
}

// FanOutFrom is FanOutPattern for a search that will probably end at the index first. It asks that shard
// alone, until it has answered or is late.
func (g *Gateway) FanOutFrom(first int, shards []uint32, patternBytes int, ask func(index int)) *FanOut {
	count, began := len(shards), g.Env.Now()
	f := &FanOut{gateway: g, ask: ask, count: count, left: count, next: first, width: WidthFor(patternBytes), room: count, hasHeadStart: true}
	f.spare = g.Widest(patternBytes, count) - f.width
	f.askNext()
	var look func()
	look = func() {
		switch {
		case !f.hasHeadStart || f.left == 0:
		case g.Links.IsLate(shards[first], began, FanTimeout):
			f.endHeadStart()
		default:
			g.Later(0, look)
		}
	}
	g.Later(FanTimeout, look)
	return f
}

func (f *FanOut) endHeadStart() {
	f.hasHeadStart = false
	f.widen()
}

func (f *FanOut) widen() {
	for range f.width {
		f.askNext()
	}
	if f.left > 0 {
		f.gateway.Later(FanTimeout, f.widen)
	}
}

// Advance is for when a shard has answered.
func (f *FanOut) Advance() {
	if f.hasHeadStart {
		f.endHeadStart()
		return
	}
	more := 0
	if fanned := &f.gateway.fanned; fanned.Used < fanned.Limit {
		more = min(f.spare, FanGrowth)
	}
	f.spare, f.room = f.spare-more, f.room+1
	for range 1 + more {
		f.askNext()
	}
}

func (f *FanOut) askNext() {
	if f.left > 0 && f.room > 0 {
		index := f.next
		f.left, f.room, f.next = f.left-1, f.room-1, (index+1)%f.count
		f.ask(index)
	}
}

// Stop asks no more shards.
func (f *FanOut) Stop() { f.left = 0 }
