package gateway

import (
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// While jobs are plentiful, an open claim needs no reservation: any well-stocked shard
// will do. Leaders say how many matches they have left with each claim that they grant,
// and the gateway sends the next ones where that is cheapest, to the shards that its own
// node leads. A job's claim and finish then cross no link. Other shards get claims when
// they hold far more, so all run low together, and from there on hunts find the rest.
//
// All of this is a guess. A wrong one costs a logged miss.

const (
	// stockLife is how long a shard's word lasts. It is short because an attempt on a
	// shard that has gone down must wait for it.
	stockLife = wire.HintMillis * time.Millisecond
	// A supply with busyUses in surveyEvery also asks shards that its claims do not reach.
	surveyEvery = 40 * time.Millisecond
	busyUses    = 4
	// supplyLinger is how long an unused supply is kept.
	supplyLinger = 5 * time.Second
)

// After one job in rethinkEvery, a worker moves if another shard clearly appeals more.
var rethinkEvery = threshold.Of(8, 2)

// One claim in scoutEvery is left to a hunt, which goes round all the shards, so that
// no job is passed over for ever.
var scoutEvery = threshold.Of(256, 8)

// plenty is the fewest matches for which a shard is tried without a reservation.
var plenty = threshold.Of[uint64](32, 2)

// supply is where one open pattern's matches were lately plentiful.
type supply struct {
	gateway *Gateway
	key     queryKey
	shards  []uint32
	stocks  map[uint32]*stock
	// near has the shards that this node leads, and far the others.
	near, far rota

	// count is nil unless the pattern is a whole keyed bag, which a shard counts at once.
	count    *command.Count
	surveyed int

	claims, finishes, stays int
	// uses counts the requests since the last tick.
	uses   int
	usedAt time.Duration
}

// stock is a shard's last word, less the claims sent there since.
type stock struct {
	shard   uint32
	matches uint64
	heardAt time.Duration
	listed  bool
	asked   *link.Call
}

// rota is stocks that take turns.
type rota struct {
	stocks []*stock
	turn   int
}

// supplyFor returns the supply of an unnamed open claim, or of a finish that makes one.
// It is nil for any other request.
func (g *Gateway) supplyFor(t *task) *supply {
	if !t.claims() || t.pattern == nil || t.directed || t.Name != "" {
		return nil
	}
	s := g.supplies[queryKey{space: t.Space, area: t.Area, pattern: string(t.Pattern)}]
	if s == nil {
		s = &supply{gateway: g, key: t.query(), shards: t.shards, stocks: map[uint32]*stock{}}
		if t.placement.KeyField(t.pattern.Fields) > 0 && !t.pattern.Selective() {
			s.count = &command.Count{Query: t.commandQuery()}
		}
		g.supplies[s.key] = s
		g.after(surveyEvery, s.tick)
	}
	s.uses++
	return s
}

func (s *supply) tick() {
	g, uses := s.gateway, s.uses
	if s.uses = 0; uses > 0 {
		s.usedAt = g.env.Now()
	}
	if uses >= busyUses && s.count != nil && len(s.near.stocks)+len(s.far.stocks) > 0 {
		s.survey()
	}
	if g.env.Now()-s.usedAt < supplyLinger {
		g.after(surveyEvery, s.tick)
		return
	}
	delete(g.supplies, s.key)
	for _, shard := range s.shards {
		if k := s.stocks[shard]; k != nil && k.asked != nil {
			g.links.Withdraw(k.asked, nil)
		}
	}
}

// survey asks the near shards whose word is about to run out, and one more in turn.
func (s *supply) survey() {
	g := s.gateway
	s.surveyed = (s.surveyed + 1) % len(s.shards)
	for i, shard := range s.shards {
		if i != s.surveyed && !g.links.Leads(shard) {
			continue
		}
		if k := s.stock(shard); (k.asked == nil || !k.asked.Waiting()) && g.env.Now()-k.heardAt >= surveyEvery {
			k.asked = g.links.Call(shard, s.count, func(a *command.Answer) { s.hear(shard, a.Outcome.Count) })
		}
	}
}

func (s *supply) stock(shard uint32) *stock {
	k := s.stocks[shard]
	if k == nil {
		k = &stock{shard: shard}
		s.stocks[shard] = k
	}
	return k
}

// hear notes how many free matches a shard's leader says that it has.
func (s *supply) hear(shard uint32, matches uint64) {
	k := s.stock(shard)
	if k.matches, k.heardAt = matches, s.gateway.env.Now(); !k.listed && s.plentiful(k) {
		r := s.rotaOf(shard)
		r.stocks, k.listed = append(r.stocks, k), true
	}
}

func (s *supply) rotaOf(shard uint32) *rota {
	if s.gateway.links.Leads(shard) {
		return &s.near
	}
	return &s.far
}

func (s *supply) plentiful(k *stock) bool {
	return k != nil && k.matches >= plenty && s.gateway.env.Now()-k.heardAt < stockLife
}

// next returns the rota's next plentiful stock, or nil. It drops the others.
func (s *supply) next(r *rota) *stock {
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
func (s *supply) appeal(k *stock) uint64 {
	if s.gateway.links.Leads(k.shard) {
		return 2 * k.matches
	}
	return k.matches
}

// choose returns the stock for a worker that has none, or nil if no shard has plenty.
func (s *supply) choose() *stock {
	near, far := s.next(&s.near), s.next(&s.far)
	if far != nil && (near == nil || s.appeal(far) > s.appeal(near)) {
		return far
	}
	return near
}

// after returns the stock for the next job of a worker on this shard, or nil. Workers
// seldom change shards, because each that they visit must keep a record of them, and
// because they would otherwise all rush to and fro.
func (s *supply) after(shard uint32) *stock {
	here := s.stocks[shard]
	if !s.plentiful(here) {
		return s.choose()
	}
	if s.stays++; s.stays%rethinkEvery == 0 {
		if other := s.choose(); other != nil && 4*s.appeal(other) > 5*s.appeal(here) {
			return other
		}
	}
	return here
}

// spend sets jobs aside for a claim, and reports whether the shard has plenty.
func (s *supply) spend(shard, jobs uint32) bool {
	k := s.stocks[shard]
	if !s.plentiful(k) {
		return false
	}
	k.matches -= min(k.matches, uint64(max(jobs, 1)))
	return true
}

// scouts counts a claim, and reports whether it is one to leave to a hunt.
func (s *supply) scouts() bool {
	s.claims++
	return s.claims%scoutEvery == 0
}

// keepsWorker reports whether a finish should claim the next job on its own shard.
// Otherwise the worker's client asks anew.
func (s *supply) keepsWorker(shard uint32) bool {
	if s.finishes++; s.finishes%scoutEvery == 0 {
		s.claims = scoutEvery - 1 // the next claim is a scout
		return false
	}
	here := s.stocks[shard]
	return !s.plentiful(here) || s.after(shard) == here
}

// redirect returns the hint for a worker that was not kept on a shard. The hint also tells
// the worker that the shard was not searched, and so may have a free job.
func (s *supply) redirect(shard uint32) *wire.Attempt {
	if k := s.choose(); k != nil {
		shard = k.shard
	}
	return &wire.Attempt{Number: 1, Shard: shard}
}
