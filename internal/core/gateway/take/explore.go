package take

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/threshold"
)

// A reservation pool asks a few dozen shards all at once. If it did so with a thousand, a gateway's first
// claim would dial every node, and reserve a job on each shard only to give it back. So it asks a few, near ones
// first, and more of them the longer they have nothing. It asks no new shard while it has no taker.
//
// Of shards that are asked together, the nearest answers first. A taker that always meets a new pool would so never
// reach the others. From a pattern's second pool on, each shard in turn therefore has a head start: it is asked alone.

// FirstWidth is how many shards such a pool asks at once while they have matches.
var FirstWidth = threshold.Of(4, 1)

// unexplored is the shards that a pool has yet to ask.
type unexplored struct {
	shards []uint32
	// misses counts the asks since the last match that found none, or took too long.
	misses int
	// widest is how many may be asked at once.
	widest int
	// headStart is set until the first ask is answered or has taken too long. If asksAll is set, all the others follow at once.
	headStart, asksAll bool
}

// headStarts has a turn for each bucket of patterns that has had a pool, and 0 for the others.
type headStarts [4096]uint32

// Now and then a turn is skipped, lest the patterns of one bucket share out the shards among them.
const skipTurnOneIn = 64

// nextHeadStart returns the index of the shard that a new pool asks alone, if there is one.
func (g *Room) nextHeadStart(key kernel.QueryKey, shards []uint32) (index int, ok bool) {
	turn := &g.headStarts[(xxhash.Sum64String(key.Pattern)+key.Space)%uint64(len(g.headStarts))]
	random := g.Env.Random()
	if *turn == 0 {
		*turn = uint32(random) | 1
		return 0, false
	}
	*turn++
	if random%skipTurnOneIn == 0 {
		*turn++
	}
	index = int(*turn % uint32(len(shards)))
	return index, !g.Links.IsStuck(shards[index])
}

// width is how many asks should be on their way while some shards are left.
func (u *unexplored) width() int { return min(FirstWidth+kernel.FanGrowth*u.misses, u.widest) }

func (p *reservationPool) startExploring() {
	u, shards := &p.unexplored, p.span.Shards()
	if i, ok := p.room.nextHeadStart(p.key, shards); ok {
		p.askFirst(shards[i : i+1])
		u.headStart, shards = true, slices.Concat(shards[:i], shards[i+1:])
	}
	if p.leaveToExplore(shards); u.asksAll && !u.headStart {
		p.askFirst(u.shards)
		u.shards = nil
	}
}

// leaveToExplore sets the shards that the pool has yet to ask.
func (p *reservationPool) leaveToExplore(shards []uint32) {
	u := &p.unexplored
	u.widest = p.room.Widest(len(p.key.Pattern), p.span.Len())
	u.asksAll = p.span.Len() <= kernel.WidthFor(len(p.key.Pattern))
	if u.asksAll || len(shards) == 0 {
		u.shards = shards
		return
	}
	// Gateways begin at different shards, so that their takers do not meet.
	first := p.room.Env.Random() % uint64(len(shards))
	var near, far []uint32
	for _, shard := range slices.Concat(shards[first:], shards[:first]) {
		if p.room.Links.Leads(shard) {
			near = append(near, shard)
		} else {
			far = append(far, shard)
		}
	}
	u.shards = append(near, far...)
}

// explore asks up to count new shards, if there is a taker.
func (p *reservationPool) explore(count int) {
	u := &p.unexplored
	if count > len(u.shards) || u.asksAll {
		count = len(u.shards)
	}
	if count > 0 && !u.headStart && p.takers.Len() > 0 {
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
