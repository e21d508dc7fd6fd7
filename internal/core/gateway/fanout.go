package gateway

import (
	"time"

	"github.com/shardline/shardline/internal/core/threshold"
)

// fanWidth is how many shards a request asks at once. If every gateway asked a thousand,
// the messages would overflow the network's queues and delay the heartbeats.
var fanWidth = threshold.Of(64, 4)

// fanPatience is how often a fan-out widens unbidden, so that shards that are down hold up no other.
const fanPatience = 100 * time.Millisecond

// fanOut asks many shards, a few at a time.
type fanOut struct {
	gateway *Gateway
	ask     func(index int)
	// Of count shards, left have yet to be asked, from index next on.
	count, left, next int
}

// fanOut calls ask with each index below count, unless the fan-out is stopped first.
func (g *Gateway) fanOut(count int, ask func(index int)) *fanOut {
	f := &fanOut{gateway: g, ask: ask, count: count, left: count}
	if count > fanWidth {
		f.next = int(g.env.Random() % uint64(count))
	}
	f.widen()
	return f
}

func (f *fanOut) widen() {
	for range fanWidth {
		f.advance()
	}
	if f.left > 0 {
		f.gateway.after(fanPatience, f.widen)
	}
}

// advance asks one more shard. It is for when one has answered.
func (f *fanOut) advance() {
	if f.left > 0 {
		index := f.next
		f.left, f.next = f.left-1, (index+1)%f.count
		f.ask(index)
	}
}

func (f *fanOut) stop() { f.left = 0 }
