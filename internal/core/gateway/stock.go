package gateway

import (
	"cmp"
	"time"

	"github.com/shardline/shardline/internal/core/gateway/span"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// While jobs are plentiful, an open claim needs no reservation: any well-stocked shard
// will do. Leaders say how many matches they have left with each claim that they grant,
// and the gateway sends the next ones where that is cheapest, to the shards that its own
// node leads. A job's claim and finish then cross no link. Other shards get claims when
// they hold far more, so all run low together, and from there on reservation pools find the rest.
//
// All of this is a guess. A wrong one costs a logged miss.

const (
	// stockLife is how long a shard's word lasts. It is short because an attempt on a
	// shard that has gone down must wait for it.
	stockLife = wire.HintMillis * time.Millisecond
	// A table with busyUses in surveyEvery also asks shards that its claims do not reach.
	surveyEvery = 40 * time.Millisecond
	busyUses    = 4
	// stockTableLinger is how long an unused table is kept.
	stockTableLinger = 5 * time.Second
)

// After one job in rethinkEvery, a worker moves if another shard clearly appeals more.
var rethinkEvery = threshold.Of(8, 2)

// Now and then a worker is sent round all the shards, so that no job is passed over for ever. That
// costs it two moves, so it takes both tourEvery requests and tourGap since the last time.
var (
	tourEvery = threshold.Of(256, 8)
	tourGap   = threshold.Of(500*time.Millisecond, 0)
)

// plenty is the fewest matches for which a shard is tried without a reservation.
var plenty = threshold.Of[uint64](32, 2)

// stockTable is where the matches of an open pattern, or those in a wide bag, were lately plentiful.
type stockTable struct {
	gateway *Gateway
	key     queryKey
	span    *span.Follower
	stocks  map[uint32]*stock
	// near has the shards that this node leads, and far the others.
	near, far rota
	// favourite is the far shard that gets the claims for which the near ones have too few jobs.
	// On one shard they share commands and packets.
	favourite *stock

	// count is nil unless the pattern is a whole keyed or wide bag, which a shard counts at once.
	count    *command.Count
	surveyed int

	stays int
	// sinceTour counts the requests since touredAt. tourOwed leaves the next claim to the reservation pool.
	sinceTour int
	touredAt  time.Duration
	tourOwed  bool
	loopTour  loopTour
	// uses counts the requests since the last tick.
	uses   int
	usedAt time.Duration

	// watching is set once the shards are asked for their urgency. urgentShards counts them by priority, apart from 0.
	watching     bool
	urgentShards [limits.Priority + 1]int
	// watched have a call for their urgency, oldest first, and unwatched get one in this order.
	watched, unwatched []uint32
}

// stock is a shard's last word, less the claims sent there since.
type stock struct {
	shard   uint32
	matches uint64
	heardAt time.Duration
	listed  bool
	asked   *link.Call
	urgency urgency
}

// rota is stocks that take turns.
type rota struct {
	stocks []*stock
	turn   int
}

// stockTableFor returns the table for a request that claims with its pattern. It is nil unless
// that pattern is open or its bag is wide, the request has no name, and there is room for the table.
func (g *Gateway) stockTableFor(r *Request) *stockTable {
	if r.route == nil || r.Name != "" || r.isNarrow() {
		return nil
	}
	s := g.stockTables[r.queryKey()]
	if s == nil {
		if g.stocked.used >= g.stocked.limit {
			return nil
		}
		s = &stockTable{gateway: g, key: r.queryKey(), stocks: map[uint32]*stock{}}
		s.span = g.spans.Follow(r.knownSpan(), s.spanChanged)
		g.stocked.used += stockTableBytes(s.key, s.span.Len())
		// Gateways begin their rounds at different shards.
		s.surveyed = int(g.env.Random() % uint64(s.span.Len()))
		s.loopTour.turn = s.surveyed
		if (r.keyField > 0 || r.span.IsDirected()) && !r.pattern.Selective() {
			s.count = &command.Count{Query: s.key.query()}
		}
		g.stockTables[s.key] = s
		g.after(surveyEvery, s.tick)
	}
	s.uses++
	return s
}

func stockTableBytes(key queryKey, shards int) int {
	return requestBytes + shards*(entryBytes+shardCopies*len(key.pattern))
}

// spanChanged forgets the shards that have gone, and has those that are new watched.
func (s *stockTable) spanChanged(before span.Span) {
	s.gateway.stocked.used += stockTableBytes(s.key, s.span.Len()) - stockTableBytes(s.key, before.Len())
	for _, shard := range before.Without(s.span.Span) {
		s.forget(shard)
	}
	if s.watching {
		s.unwatched = append(s.span.Without(before), s.unwatched...)
	}
}

func (s *stockTable) forget(shard uint32) {
	s.unwatch(shard)
	if k := s.stocks[shard]; k != nil {
		k.matches = 0
		if k.asked != nil {
			s.gateway.links.Withdraw(k.asked, nil)
		}
	}
}

func (s *stockTable) tick() {
	g, uses := s.gateway, s.uses
	s.uses = 0
	if uses > 0 {
		s.usedAt = g.env.Now()
		s.watchUrgency()
	}
	s.moveWatch()
	if uses >= busyUses && s.count != nil && len(s.near.stocks)+len(s.far.stocks) > 0 {
		s.survey()
	}
	if g.env.Now()-s.usedAt < stockTableLinger || s.isAwaited() {
		g.after(surveyEvery, s.tick)
		return
	}
	delete(g.stockTables, s.key)
	g.stocked.used -= stockTableBytes(s.key, s.span.Len())
	s.span.Stop()
	s.stopWatching()
	s.endTour()
	for _, shard := range s.span.Shards() {
		s.forget(shard)
	}
}

// survey asks the near shards whose word is about to run out, and one more in turn.
func (s *stockTable) survey() {
	g := s.gateway
	s.surveyed = (s.surveyed + 1) % s.span.Len()
	for i, shard := range s.span.Shards() {
		if i != s.surveyed && !g.links.Leads(shard) {
			continue
		}
		if k := s.stock(shard); (k.asked == nil || !k.asked.Waiting()) && g.env.Now()-k.heardAt >= surveyEvery {
			k.asked = g.links.Call(shard, s.count, func(a *command.Answer) { s.hear(shard, a.Outcome.Count) })
		}
	}
}

func (s *stockTable) stock(shard uint32) *stock {
	k := s.stocks[shard]
	if k == nil {
		k = &stock{shard: shard}
		s.stocks[shard] = k
	}
	return k
}

// hear notes how many free matches a shard's leader says that it has.
func (s *stockTable) hear(shard uint32, matches uint64) {
	k := s.stock(shard)
	k.matches, k.heardAt = matches, s.gateway.env.Now()
	if !k.listed && s.plentiful(k) {
		r := s.rotaOf(shard)
		r.stocks, k.listed = append(r.stocks, k), true
	}
}

func (s *stockTable) rotaOf(shard uint32) *rota {
	if s.gateway.links.Leads(shard) {
		return &s.near
	}
	return &s.far
}

func (s *stockTable) plentiful(k *stock) bool {
	return k != nil && k.matches >= plenty && s.gateway.env.Now()-k.heardAt < stockLife
}

// next returns the rota's next plentiful stock, or nil. It drops the others.
func (s *stockTable) next(r *rota) *stock {
	for len(r.stocks) > 0 {
		r.turn = (r.turn + 1) % len(r.stocks)
		k, last := r.stocks[r.turn], len(r.stocks)-1
		if s.plentiful(k) && s.rotaOf(k.shard) == r {
			return k
		}
		r.stocks[r.turn], r.stocks, k.listed = r.stocks[last], r.stocks[:last], false
	}
	return nil
}

// appeal is a stock's matches, doubled if it is near.
func (s *stockTable) appeal(k *stock) uint64 {
	if s.gateway.links.Leads(k.shard) {
		return 2 * k.matches
	}
	return k.matches
}

// choose returns the stock for a worker that has none, or nil if no shard has plenty.
func (s *stockTable) choose() *stock {
	near, far := s.next(&s.near), s.next(&s.far)
	if !s.plentiful(s.favourite) || s.gateway.links.Leads(s.favourite.shard) || s.unseats(far) {
		s.favourite = far
	}
	if s.favourite != nil && (near == nil || s.appeal(s.favourite) > s.appeal(near)) {
		return s.favourite
	}
	return near
}

// chooseUrgent is choose, unless another shard has a higher priority.
func (s *stockTable) chooseUrgent() *stock {
	k := s.choose()
	return cmp.Or(s.moreUrgent(k), k)
}

// In a large cluster most shards are led by no gateway, so most workers are on far ones. Spread over many, each
// would need a commit and a report of its own. So a gateway gathers them on its favourite, and keeps
// that until another has favouriteBonus times its jobs.
const favouriteBonus = 4

func (s *stockTable) gathers() bool { return s.gateway.cluster.View().IsLarge() }

// unseats reports whether a far stock, which may be nil, should become the favourite.
func (s *stockTable) unseats(k *stock) bool {
	if s.gathers() {
		return k != nil && k.matches > favouriteBonus*s.favourite.matches
	}
	return s.outdoes(k, s.favourite)
}

// isAstray reports whether a worker on this stock is apart from the others, for no urgent job.
func (s *stockTable) isAstray(here *stock) bool {
	return s.gathers() && here != s.favourite && !s.gateway.links.Leads(here.shard) && s.priority(here) == 0
}

// outdoes reports whether a stock, which may be nil, clearly appeals more than another.
func (s *stockTable) outdoes(k, other *stock) bool {
	return k != nil && 4*s.appeal(k) > 5*s.appeal(other)
}

// after returns the stock for the next job of a worker on this shard, or nil. Workers
// seldom change shards, because each that they visit must keep a record of them, and
// because they would otherwise all rush to and fro.
func (s *stockTable) after(shard uint32) *stock {
	here := s.stocks[shard]
	if urgent := s.moreUrgent(here); urgent != nil {
		return urgent
	}
	if !s.plentiful(here) && s.priority(here) == 0 {
		return s.choose()
	}
	return s.rethink(here)
}

func (s *stockTable) rethink(here *stock) *stock {
	s.stays++
	if s.stays%rethinkEvery == 0 {
		if other := s.choose(); s.outdoes(other, here) && s.priority(other) >= s.priority(here) || other != nil && s.isAstray(here) {
			return other
		}
	}
	return here
}

// isWorthTrying reports whether a shard has plenty or urgent jobs, and no other has more urgent ones.
func (s *stockTable) isWorthTrying(shard uint32) bool {
	k := s.stocks[shard]
	return (s.plentiful(k) || s.priority(k) > 0) && s.moreUrgent(k) == nil
}

// spend sets jobs aside for a claim on a shard that has plenty, or urgent ones.
func (s *stockTable) spend(shard, jobs uint32) {
	k := s.stocks[shard]
	k.matches -= min(k.matches, uint64(max(jobs, 1)))
	k.urgency.jobs -= min(k.urgency.jobs, uint64(max(jobs, 1)))
}

// tours counts a claim, and reports whether it is one to leave to the reservation pool.
func (s *stockTable) tours() bool {
	owed := s.tourOwed
	s.tourOwed = false
	return owed || s.startsTour()
}

// startsTour counts a request, and reports whether its worker is the next to tour.
func (s *stockTable) startsTour() bool {
	s.sinceTour++
	now := s.gateway.env.Now()
	if s.sinceTour < tourEvery || now-s.touredAt < tourGap {
		return false
	}
	s.sinceTour, s.touredAt = 0, now
	return true
}

// keepsWorker reports whether a finish should claim the next job on its own shard.
// Otherwise the worker's client asks anew.
func (s *stockTable) keepsWorker(shard uint32) bool {
	if tours := s.startsTour(); tours {
		s.tourOwed = true
		return false
	}
	// A lone worker on a far shard has only its own old word to go by. It stays to finish the last few jobs.
	here := s.stocks[shard]
	return s.moreUrgent(here) == nil && (here == nil || here.matches < plenty || s.rethink(here) == here)
}

// redirect returns the hint for a worker that was not kept on a shard. The hint also tells
// the worker that the shard was not searched, and so may have a free job.
func (s *stockTable) redirect(shard uint32) *wire.Attempt {
	if k := s.chooseUrgent(); k != nil {
		shard = k.shard
	}
	return &wire.Attempt{Number: 1, Shard: shard}
}

// hintForLoop returns a better shard for the next claims of a loop that settles on this one, or nil.
func (s *stockTable) hintForLoop(shard uint32) *wire.Attempt {
	next := shard
	if toured, tours := s.tourShard(); tours {
		next = toured
	} else if k := s.after(shard); k != nil {
		if s.isAstray(k) { // a loop moves at no cost, so it need not wait to rethink
			k = cmp.Or(s.choose(), k)
		}
		next = k.shard
	}
	if next == shard {
		return nil
	}
	return &wire.Attempt{Number: 1, Shard: next}
}
