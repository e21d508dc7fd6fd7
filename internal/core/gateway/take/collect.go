package take

import (
	"time"

	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Collectors take batches from a keyed bag that fills on every shard at once. If each gateway went
// round all the shards for them, every result would cross a link, in ever smaller batches. So a pool that
// serves collectors gives every other turn to the shards that its own node leads. Those show how fast
// a shard fills. A far shard that yields much less has collectors of its own, and rests.
//
// A take gets one batch from one shard, and some shards may fill far faster than the others. If all had equal turns, those
// would fall behind for as long as the others have a trickle. So every other turn goes to the shards that have a backlog.
//
// The rest holds only while matches keep coming. Otherwise the pool asks every shard as usual.

const (
	// Matches keep coming while no gap between them is longer than flowGap.
	flowGap  = 40 * time.Millisecond
	restTime = time.Second
	// A far shard rests if it yields less than one in restShare of what a near one did meanwhile.
	restShare = 4
)

var (
	// leastEvidence is the fewest tuples from a near shard by which a far one is judged.
	leastEvidence = threshold.Of[uint64](256, 2)
	// After steadyFlow matches with no gap, the next is likely to come before a probe could end.
	steadyFlow = threshold.Of(32, 2)
)

// collection is what a reservation pool knows for the sake of its collectors.
type collection struct {
	// active is set once a collector has joined.
	active bool
	// near are the stocked shards that this node leads, and nearsTurn says that one of them is next.
	near      []*source
	nearsTurn bool
	// behind are the stocked shards that have a backlog, and take their turns before those.
	behind      []*source
	behindsTurn bool
	// resting are stocked too, in about the order of their source.restUntil.
	resting []*source
	// nearYield counts the tuples taken from near shards, the last of them at nearAt.
	nearYield uint64
	nearAt    time.Duration
	// flow counts the matches since the last gap, the last of them at flowAt.
	flow   int
	flowAt time.Duration
}

func (t *openTake) collects() bool { return t.Max > 1 && (t.Op == wire.OpIn || t.Op == wire.OpInp) }

func (p *reservationPool) keepsComing(last time.Duration) bool {
	return p.room.Env.Now()-last < flowGap*p.room.Cluster.View().TimeoutScale()
}

func (p *reservationPool) noteMatch() {
	c := &p.collection
	if !c.active || !p.keepsComing(c.flowAt) {
		c.flow = 0
	}
	c.flow, c.flowAt = c.flow+1, p.room.Env.Now()
}

// expectsMatch reports whether a probe of every shard would probably be wasted.
func (p *reservationPool) expectsMatch() bool {
	return p.collection.flow >= steadyFlow && p.keepsComing(p.collection.flowAt)
}

// leavesBacklog reports whether a take has left its shard with another such batch, and one that is worth a request.
func leavesBacklog(taken, left uint64) bool { return left >= max(taken, leastEvidence) }

// noteYield tells a collector's pool how many tuples it took from a shard, and how many it left.
func (t *openTake) noteYield(shard uint32, taken, left uint64) {
	if !t.collects() {
		return
	}
	p := t.room.pools[t.QueryKey()]
	if p == nil || p.sources[shard] == nil {
		return
	}
	c, s, now := &p.collection, p.sources[shard], t.Gateway.Env.Now()
	if s.hasBacklog != leavesBacklog(taken, left) {
		s.hasBacklog = !s.hasBacklog
		p.restock(s)
	}
	if t.Gateway.Links.Leads(shard) {
		c.nearYield, c.nearAt = c.nearYield+taken, now
		return
	}
	expected := (c.nearYield - s.nearYield) / max(p.countNear(), 1)
	s.nearYield = c.nearYield
	if expected >= leastEvidence && (taken+left)*restShare < expected {
		s.restUntil = now + restTime
		p.restock(s)
	}
}

// restock moves a stocked shard to the list that it now belongs on.
func (p *reservationPool) restock(s *source) {
	if s.isStocked {
		p.unstock(s)
		p.stock(s)
	}
}

func (p *reservationPool) countNear() (near uint64) {
	for shard := range p.sources {
		if p.room.Links.Leads(shard) {
			near++
		}
	}
	return near
}

// endRests stocks the shards that have rested for long enough, or all if the near ones have run dry.
func (p *reservationPool) endRests() {
	c := &p.collection
	for len(c.resting) > 0 && (p.room.Env.Now() >= c.resting[0].restUntil || !p.keepsComing(c.nearAt)) {
		p.stocked, c.resting = append(p.stocked, c.resting[0]), c.resting[1:]
	}
}
