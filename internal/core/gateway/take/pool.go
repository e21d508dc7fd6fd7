package take

import (
	"container/list"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/gateway/memory"
	"github.com/shardline/shardline/internal/core/gateway/probes"
	"github.com/shardline/shardline/internal/core/gateway/span"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A reservation pool gets reservations for all of one gateway's takers of one open pattern.
//
// Every candidate shard either has an unanswered Reserve from the pool, or waits for
// its first (explore.go), or is listed as stocked because its last one succeeded. So no match goes unnoticed. While
// takers outnumber the fresh asks, stocked shards are asked again. A dry shard keeps
// one ask waiting however many takers there are, which is why one out wakes one.

const (
	// An ask that is late by the measure of AskTimeout no longer stands for a taker, so that
	// a shard that is down holds nobody up.
	AskTimeout = 100 * time.Millisecond
	// A pool keeps what it knows of the shards between one taker and the next. The more shards
	// it would have to ask again, the longer it waits.
	poolLinger, poolLingerPerShard = time.Second, 20 * time.Millisecond
)

var maxWindow = threshold.Of(256, 2)

type reservationPool struct {
	room    *Room
	key     kernel.QueryKey
	reserve command.Command
	span    *span.Follower
	// It asks no shard while it waits for a place. hasMatched is set by the first match since it got one.
	place      memory.Place
	hasMatched bool
	// It asks no new shard while it waits for its turn.
	turn probes.Turn
	// isPopular is set once it has had a worker, or two takers at once.
	isPopular bool

	takers list.List
	// probers are the takers that end if there is no match, and may need a probe.
	probers []*openTake
	// asks are all unanswered Reserves. fresh counts those that stand for a taker.
	asks    list.List
	fresh   int
	stocked []*source
	// sources has the shards that have been asked.
	sources    map[uint32]*source
	collection collection
	unexplored unexplored
	usedAt     time.Duration
	// hurriedAt is when it last asked the shards to serve it first.
	hurriedAt time.Duration
	ticking   bool
	closed    bool
}

// source is one candidate shard.
type source struct {
	shard uint32
	// window is how many asks may be pending: sent, and neither answered nor told Dry.
	pending, window int
	parked          int
	isStocked       bool
	// nearYield is the collection's when a collector last took from this shard.
	nearYield uint64
	restUntil time.Duration
	// hasBacklog is set if a collector's last take from this shard left one.
	hasBacklog bool
}

type ask struct {
	source        *source
	call          *link.Call
	place         *list.Element
	sentAt        time.Duration
	fresh, parked bool
}

func (g *Room) poolFor(t *openTake) *reservationPool {
	key := t.QueryKey()
	key.IsForJobs = t.PassesOverPaused()
	p := g.pools[key]
	if p != nil {
		return p
	}
	p = &reservationPool{room: g, key: key, reserve: &command.Reserve{Query: key.Query()}, sources: map[uint32]*source{}}
	if key.IsForJobs {
		p.reserve = &command.ReserveJob{Query: key.Query()}
	}
	g.pools[key] = p
	p.span = g.Spans.Follow(t.KnownSpan(), p.spanChanged)
	p.place = g.Places.NewPlace(p, memory.FannedBytes(p.span.Len(), len(key.Pattern)))
	switch {
	case !g.Places.Enter(&p.place, g.Env.Now()):
	case t.IsProbe(): // It waits for no match, and so needs no turn.
		p.startExploring()
	default:
		p.inTurn(p.span.Len(), p.startExploring)
	}
	return p
}

// spanChanged has the pool explore the shards that are new, and forget those that have gone.
func (p *reservationPool) spanChanged(before span.Span) {
	p.room.Places.Resize(&p.place, memory.FannedBytes(p.span.Len(), len(p.key.Pattern)))
	if !p.room.Places.Holds(&p.place) {
		return
	}
	for _, shard := range before.Without(p.span.Span) {
		if s := p.sources[shard]; s != nil {
			p.unstock(s)
			delete(p.sources, shard)
		}
	}
	for place := p.asks.Front(); place != nil; {
		a := place.Value.(*ask)
		if place = place.Next(); !p.span.Has(a.source.shard) {
			p.age(a)
			p.asks.Remove(a.place)
			p.room.Links.Withdraw(a.call, nil)
		}
	}
	unasked := slices.DeleteFunc(slices.Clone(p.span.Shards()), func(shard uint32) bool { return p.sources[shard] != nil })
	p.unexplored.shards = nil
	p.inTurn(len(unasked), func() { p.leaveToExplore(unasked) })
	p.pump()
	p.keepTicking()
}

// inTurn calls start once the pool may ask so many new shards.
func (p *reservationPool) inTurn(calls int, start func()) {
	wasQueued := false
	p.room.prober.Crowd.Ask(&p.turn, p.key.Space, p.span.Span, calls, func() {
		if start(); wasQueued {
			p.pump()
			p.keepTicking()
		}
	})
	wasQueued = true
}

func (p *reservationPool) Resume() {
	if p.takers.Len() == 0 {
		p.close()
		return
	}
	p.inTurn(p.span.Len(), p.startExploring)
	p.pump()
}

func (p *reservationPool) Suspend() {
	if p.takers.Len() == 0 {
		p.close()
		return
	}
	p.withdrawAsks()
	p.asks.Init()
	p.fresh, p.stocked, p.sources, p.hasMatched = 0, nil, map[uint32]*source{}, false
	p.collection, p.unexplored = collection{active: p.collection.active}, unexplored{}
	p.room.Places.Requeue(&p.place)
}

func (p *reservationPool) Tenancy() memory.Tenancy {
	t := memory.Tenancy{Idle: p.takers.Len() == 0, Popular: p.isPopular, Restless: p.hasMatched}
	if t.Idle || !p.room.Places.HasQueue() {
		return t
	}
	t.Dry = len(p.sources) == p.span.Len()
	for _, s := range p.sources {
		if s.parked == 0 {
			t.Dry, t.Restless = false, t.Restless || p.room.Links.IsStuck(s.shard)
		}
	}
	return t
}

func (p *reservationPool) join(t *openTake) {
	t.pool, t.place, t.sawMatchAt = p, p.takers.PushBack(t), 0
	p.collection.active = p.collection.active || t.collects()
	if !p.isPopular && (t.Op == wire.OpClaim || p.takers.Len() > 1) {
		p.isPopular = true
		p.room.Places.Hurry(&p.place)
	}
	if t.IsProbe() || t.isOverdue {
		p.addProber(t)
	}
	p.pump()
	p.keepTicking()
}

func (p *reservationPool) addProber(t *openTake) {
	p.probers = append(p.probers, t)
	p.keepTicking()
}

func (p *reservationPool) leave(t *openTake) {
	p.takers.Remove(t.place)
	t.pool, t.place = nil, nil
	p.usedAt = p.room.Env.Now()
	if p.takers.Len() == 0 && !p.closed && (!p.room.Places.Holds(&p.place) || p.turn.IsQueued() && len(p.sources) == 0) {
		p.close()
	}
	p.keepTicking()
}

// pump asks the stocked shards in turn until every taker has an ask that stands for it.
func (p *reservationPool) pump() {
	p.endRests()
	for p.takers.Len() > p.fresh && len(p.stocked)+len(p.collection.near)+len(p.collection.behind) > 0 {
		s := p.nextStocked()
		if s.pending < s.window {
			p.ask(s)
		}
		if s.pending < s.window {
			p.stock(s)
		}
	}
	p.explore(p.unexplored.width() - p.fresh)
	if p.fresh == 0 {
		p.startProbes()
	}
}

// nextStocked takes a shard off one of the lists, which are not all empty.
func (p *reservationPool) nextStocked() *source {
	c, queue := &p.collection, &p.stocked
	c.behindsTurn = !c.behindsTurn
	if len(c.behind) > 0 && (c.behindsTurn || len(p.stocked)+len(c.near) == 0) {
		queue = &c.behind
	} else if c.nearsTurn = !c.nearsTurn; len(p.stocked) == 0 || c.nearsTurn && len(c.near) > 0 {
		queue = &c.near
	}
	s := (*queue)[0]
	*queue, s.isStocked = (*queue)[1:], false
	return s
}

func (p *reservationPool) stock(s *source) {
	switch c := &p.collection; {
	case s.isStocked:
	case s.hasBacklog:
		c.behind = append(c.behind, s)
	case c.active && p.room.Links.Leads(s.shard):
		c.near = append(c.near, s)
	case p.room.Env.Now() < s.restUntil:
		c.resting = append(c.resting, s)
	default:
		p.stocked = append(p.stocked, s)
	}
	s.isStocked = true
}

func (p *reservationPool) unstock(s *source) {
	if !s.isStocked {
		return
	}
	s.isStocked = false
	for _, queue := range [...]*[]*source{&p.stocked, &p.collection.near, &p.collection.behind, &p.collection.resting} {
		*queue = slices.DeleteFunc(*queue, func(other *source) bool { return other == s })
	}
}

func (p *reservationPool) ask(s *source) {
	a := &ask{source: s, sentAt: p.room.Env.Now(), fresh: true}
	s.pending++
	p.fresh++
	a.place = p.asks.PushBack(a)
	a.call = p.room.Links.Call(s.shard, p.reserve, func(answer *command.Answer) { p.answered(a, answer) })
	p.keepTicking()
}

func (p *reservationPool) age(a *ask) {
	if a.fresh {
		a.fresh = false
		p.fresh--
		p.unexplored.headStart = false
	}
}

func (p *reservationPool) answered(a *ask, answer *command.Answer) {
	s := a.source
	p.age(a)
	if a.parked {
		s.parked--
	} else {
		s.pending--
		p.room.prober.Crowd.Heard(&p.turn)
	}
	switch answer.Outcome.Status {
	case command.Dry:
		a.parked, s.parked, s.window = true, s.parked+1, 1
		p.unexplored.misses++
		p.unstock(s)
		if answer.Spared {
			p.tellIfStarved(s.shard)
		}
	case command.Done:
		p.asks.Remove(a.place)
		p.noteMatch()
		if p.hasMatched = true; !p.turn.IsQueued() {
			p.room.prober.Crowd.End(&p.turn) // It may ask no more shards.
		}
		p.unexplored.misses = 0
		if !a.parked {
			s.window = min(s.window+1, maxWindow)
		}
		if s.parked == 0 {
			p.stock(s)
		}
		p.room.offerToTakers(p.key, 1, s.shard, answer.Token)
	default:
		p.close()
		for p.takers.Len() > 0 {
			p.takers.Front().Value.(*openTake).refuse(s.shard, &answer.Outcome)
		}
		return
	}
	p.pump()
}

// startProbes asks, for the takers that do not wait, whether there is any match at all.
func (p *reservationPool) startProbes() {
	if p.expectsMatch() || p.turn.IsQueued() {
		p.probers = slices.DeleteFunc(p.probers, func(t *openTake) bool { return t.pool != p })
		return
	}
	probers := p.probers
	p.probers = nil
	for _, t := range probers {
		if t.pool != p || t.seat.IsTaken() {
			continue
		}
		p.room.prober.Join(&t.seat, probes.ScopeOf(&t.Request), probes.OnlyNone, func(outcome *command.Outcome) {
			switch outcome.Status {
			case command.None:
				t.foundNone()
			case command.Done:
				// The match may be reserved for someone else. The probe can say neither "none"
				// nor wait behind thousands, so it takes the next offer.
				p.takers.MoveToFront(t.place)
				p.hurryIfPassedOver(t)
				t.Later(0, func() { p.addProber(t) })
			default:
				t.refuse(0, outcome)
			}
		})
	}
}

// A prober is passed over once it has seen matches for passedOverAfter, and has been offered none.
const passedOverAfter = 200 * time.Millisecond

// hurryIfPassedOver is for a prober that has seen a match. While other gateways' takers get a steady trickle of tuples,
// one is always on its way to them, so there is never "none". And at each shard, the pool's turn comes only after all theirs.
func (p *reservationPool) hurryIfPassedOver(t *openTake) {
	g, now := p.room, p.room.Env.Now()
	if t.sawMatchAt == 0 {
		t.sawMatchAt = now
	}
	if now-t.sawMatchAt < passedOverAfter || p.hurriedAt > t.sawMatchAt || p.key.IsForJobs {
		return
	}
	p.hurriedAt = now
	for _, shard := range p.span.Shards() {
		if s := p.sources[shard]; s != nil && s.parked > 0 && !g.Links.IsStuck(shard) {
			g.Call(shard, &command.Hurry{Query: p.key.Query()}, nil)
		}
	}
}

func (p *reservationPool) keepTicking() {
	if !p.ticking && !p.closed {
		p.ticking = true
		p.room.Later(0, p.tick)
	}
}

// tick runs until the pool has only to wait for the shards, or has closed.
func (p *reservationPool) tick() {
	p.ticking = false
	now := p.room.Env.Now()
	for place := p.asks.Front(); place != nil && p.fresh > 0; place = place.Next() {
		if a := place.Value.(*ask); a.fresh && p.room.Links.IsLate(a.source.shard, a.sentAt, AskTimeout) {
			p.age(a)
			a.source.window = 1
			p.unexplored.misses++
		}
	}
	if p.closed {
		return
	}
	p.pump()
	p.explore(1) // even takers that the known shards keep busy must reach the others in the end
	p.startProbes()
	switch {
	case p.takers.Len() == 0 && now-p.usedAt >= poolLinger+poolLingerPerShard*time.Duration(len(p.sources)) && !p.awaitsTour():
		p.close()
	case p.takers.Len() == 0 || p.fresh > 0 || len(p.probers)+len(p.collection.resting) > 0:
		p.keepTicking()
	}
}

// awaitsTour reports whether workers are claiming past the pool. It must then remember which shards
// have matches, since in a new pool the nearest shard would answer first at every tour.
func (p *reservationPool) awaitsTour() bool {
	key := p.key
	key.IsForJobs = false
	return p.room.tables.HasWorkers(key)
}

func (p *reservationPool) close() {
	p.closed = true
	p.span.Stop()
	delete(p.room.pools, p.key)
	p.room.Places.Leave(&p.place)
	p.withdrawAsks()
}

func (p *reservationPool) withdrawAsks() {
	g, calls := p.room, make([]*link.Call, 0, p.asks.Len())
	for place := p.asks.Front(); place != nil; place = place.Next() {
		calls = append(calls, place.Value.(*ask).call)
	}
	g.prober.Crowd.End(&p.turn)
	g.prober.Crowd.Withdraw(calls, func(call *link.Call) link.Handler {
		return func(a *command.Answer) { g.declineIfOffered(call.Shard(), a) }
	})
}

// tellIfStarved has a shard end the claims that it spares for silent workers (leader/leases/sparing.go), unless
// another shard may have a job for the pool's takers.
func (p *reservationPool) tellIfStarved(sparing uint32) {
	if p.takers.Len() > 0 && p.isDry() {
		p.room.Links.Call(sparing, &command.Starved{Query: p.key.Query()}, nil)
	}
}

// isDry reports whether every shard that answers has said that it has no free match.
func (p *reservationPool) isDry() bool {
	return !p.span.Any(func(shard uint32) bool {
		s := p.sources[shard]
		return (s == nil || s.parked == 0) && !p.room.Links.IsStuck(shard)
	})
}
