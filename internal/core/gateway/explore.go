package gateway

import (
	"slices"

	"github.com/shardline/shardline/internal/core/threshold"
)

// A reservation pool asks a few dozen shards all at once. If it did so with a thousand, a gateway's first
// claim would dial every node, and reserve a job on each shard only to give it back. So it asks a few, near ones
// first, and more of them the longer they have nothing. It asks no new shard while it has no taker.

// firstWidth is how many shards such a pool asks at once while they have matches.
var firstWidth = threshold.Of(4, 1)

// unexplored is the shards that a pool has yet to ask.
type unexplored struct {
	shards []uint32
	// misses counts the asks since the last match that found none, or took too long.
	misses int
}

// width is how many asks should be on their way while some shards are left.
func (u *unexplored) width() int { return min(firstWidth+fanGrowth*u.misses, fanWidth) }

func (p *reservationPool) startExploring(shards []uint32) {
	if len(shards) <= fanWidth {
		p.askFirst(shards)
		return
	}
	// Gateways begin at different shards, so that their takers do not meet.
	first := p.gateway.env.Random() % uint64(len(shards))
	var near, far []uint32
	for _, shard := range slices.Concat(shards[first:], shards[:first]) {
		if p.gateway.links.Leads(shard) {
			near = append(near, shard)
		} else {
			far = append(far, shard)
		}
	}
	p.unexplored.shards = append(near, far...)
}

// explore asks up to count new shards, if there is a taker.
func (p *reservationPool) explore(count int) {
	u := &p.unexplored
	count = min(count, len(u.shards))
	if count > 0 && p.takers.Len() > 0 {
		p.askFirst(u.shards[:count])
		u.shards = u.shards[count:]
	}
}

func (p *reservationPool) askFirst(shards []uint32) {
	for _, shard := range shards {
		s := &source{shard: shard, window: 1}
		p.sources[shard] = s
		p.ask(s)
	}
}
