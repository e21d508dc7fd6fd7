// Package stock estimates how many jobs each shard has, and chooses the shard on which a worker claims next, and recalls unstarted jobs.
package stock

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/gateway/memory"
	"github.com/shardline/shardline/internal/core/gateway/span"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// While jobs are plentiful, an open claim needs no reservation: any well-stocked shard will do. Leaders say how many
// matches they have left with each claim that they grant, and whenever that has changed much (supply.go).
// The gateway keeps those numbers in a table for each pattern, and chooses by them (choice.go).
//
// All of this is a guess. A wrong one costs a logged miss.

const (
	// stockLife is how long a shard counts as answering. It is short because an attempt on a
	// shard that has gone down must wait for it.
	stockLife = wire.HintMillis * time.Millisecond
	StockTick = 40 * time.Millisecond
	// stockTableLinger is how long an unused table is kept.
	stockTableLinger = 5 * time.Second
)

// plenty is the fewest matches for which a shard is tried without a reservation.
var plenty = threshold.Of[uint64](32, 2)

// Room has the tables of one gateway.
type Room struct {
	*kernel.Gateway
	stockTables map[kernel.QueryKey]*Table
	// stocked is their memory.
	stocked memory.Account
	// watchingTables counts those that watch for urgent jobs.
	watchingTables int
}

// New returns the room of one gateway.
func New(g *kernel.Gateway) *Room {
	room := &Room{Gateway: g, stockTables: map[kernel.QueryKey]*Table{}}
	g.ShareMemory(&room.stocked, 16)
	return room
}

// HasWorkers reports whether workers claim by the table of a query.
func (g *Room) HasWorkers(key kernel.QueryKey) bool {
	s := g.stockTables[key]
	return s != nil && s.isForWorkers
}

// Table is where the matches of an open pattern, or those in a wide bag, were lately plentiful. A narrow bag has one only for renewals.
type Table struct {
	room *Room
	key  kernel.QueryKey
	span *span.Follower
	// known has the same stocks as a list.
	stocks map[uint32]*Stock
	known  []*Stock
	plan   plan
	// signature is nil if the pattern matches many bags. requiredTag is what those require, since tagChangedAt.
	signature    tuple.Signature
	requiredTag  string
	tagChangedAt time.Duration
	// isWholeBag says that a shard counts the pattern's matches at once.
	isWholeBag bool
	// isForWorkers is set once an unnamed claim has used it, and isReused once a second request has. A lone take is not worth a call to every shard.
	isForWorkers, isReused bool
	// seed makes gateways choose differently.
	seed uint64
	// stays counts the requests of workers that had no need to move.
	stays int
	tours
	supply
	// uses counts the requests since the last tick.
	uses           int
	madeAt, usedAt time.Duration
}

// Stock is what a table knows of one shard.
type Stock struct {
	shard uint32
	// jobs is the number that the shard last reported, less the claims sent there since. changedAt is when it was last set.
	jobs      uint64
	changedAt time.Duration
	// since is when it last had no job, or when the table was made.
	since time.Duration
	// answeredAt is when it last showed that it has its majority. poked asks it to.
	answeredAt time.Duration
	poked      *link.Call
	report
	keepers keepers
	// These are as of the plan.
	weight float64
	isNear bool
}

// Shard is the one that the stock is on.
func (k *Stock) Shard() uint32 { return k.shard }

// TableFor returns the table for a request that claims with its pattern. It is nil unless
// that pattern is open or its bag is wide, the request has no name, and there is room for the table.
func (g *Room) TableFor(r *kernel.Request) *Table {
	if r.Name != "" {
		return nil
	}
	s := g.stockTableWithin(r, g.stocked.Limit)
	if s != nil {
		s.isForWorkers = true
	}
	return s
}

// UrgencyTableFor returns the table for any other take, which goes by it only to urgent tuples. Such tables leave half the room to workers.
func (g *Room) UrgencyTableFor(r *kernel.Request) *Table {
	if r.Area != wire.Waiting || r.Op != wire.OpIn && r.Op != wire.OpInp && r.Op != wire.OpClaim {
		return nil
	}
	return g.stockTableWithin(r, g.stocked.Limit/2)
}

func (g *Room) stockTableWithin(r *kernel.Request, limit int) *Table {
	if r.Route == nil || r.IsNarrow() {
		return nil
	}
	return g.tableWithin(r, limit)
}

func (g *Room) tableWithin(r *kernel.Request, limit int) *Table {
	s := g.stockTables[r.QueryKey()]
	if s == nil {
		if g.stocked.Used >= limit {
			return nil
		}
		s = &Table{room: g, key: r.QueryKey(), stocks: map[uint32]*Stock{}, seed: g.Env.Random(), madeAt: g.Env.Now()}
		s.span = g.Spans.Follow(r.KnownSpan(), s.spanChanged)
		g.stocked.Used += stockTableBytes(s.key, s.span.Len())
		s.isWholeBag = r.Signature != nil && !r.Parsed.Selective()
		s.signature = slices.Clone(r.Signature)
		s.followTag()
		s.turn = int(s.seed % uint64(s.span.Len()))
		g.stockTables[s.key] = s
		g.Later(StockTick, s.tick)
	} else {
		s.isReused = true
	}
	s.uses++
	return s
}

func stockTableBytes(key kernel.QueryKey, shards int) int {
	return memory.RequestBytes + shards*(memory.EntryBytes+memory.ShardCopies*len(key.Pattern))
}

// spanChanged forgets the shards that have gone, and has those that are new watched.
func (s *Table) spanChanged(before span.Span) {
	s.room.stocked.Used += stockTableBytes(s.key, s.span.Len()) - stockTableBytes(s.key, before.Len())
	for _, shard := range before.Without(s.span.Span) {
		s.forget(shard)
	}
	if s.watching {
		s.unwatched = append(s.span.Without(before), s.unwatched...)
	}
}

func (s *Table) forget(shard uint32) {
	s.unwatch(shard)
	if k := s.stocks[shard]; k != nil {
		s.setJobs(k, 0)
		if k.poked != nil {
			s.room.Links.Withdraw(k.poked, nil)
		}
	}
}

func (s *Table) tick() {
	g := s.room
	if s.uses > 0 {
		s.uses, s.usedAt = 0, g.Env.Now()
		s.startWatching()
	}
	s.tickSupply()
	s.tickKeepers()
	s.plan.isCurrent = false
	if g.Env.Now()-s.usedAt < stockTableLinger || s.isAwaited() {
		g.Later(StockTick, s.tick)
		return
	}
	delete(g.stockTables, s.key)
	g.stocked.Used -= stockTableBytes(s.key, s.span.Len())
	s.span.Stop()
	s.stopWatching()
	s.endTour()
	for _, k := range s.known {
		s.forget(k.shard)
	}
}

func (s *Table) stock(shard uint32) *Stock {
	k := s.stocks[shard]
	if k == nil {
		k = &Stock{shard: shard, since: s.madeAt}
		s.stocks[shard], s.known, s.plan.isCurrent = k, append(s.known, k), false
	}
	return k
}

// Hear notes how many free matches a shard's leader has left after a claim.
func (s *Table) Hear(shard uint32, jobs uint64) {
	k := s.stock(shard)
	s.plan.isCurrent = s.plan.isCurrent && (k.isCounted || s.isAnswering(k))
	s.setJobs(k, jobs)
	k.answeredAt = k.changedAt
}

func (s *Table) setJobs(k *Stock, jobs uint64) {
	if (jobs >= plenty) != (k.jobs >= plenty) || (jobs > 0) != (k.jobs > 0) {
		s.plan.isCurrent = false
	}
	k.jobs, k.changedAt = jobs, s.room.Env.Now()
}

// Spend sets jobs aside for a claim on a shard that has plenty, or urgent ones.
func (s *Table) Spend(shard, jobs uint32) {
	k := s.stocks[shard]
	s.setJobs(k, k.jobs-min(k.jobs, uint64(max(jobs, 1))))
	k.urgency.jobs -= min(k.urgency.jobs, uint64(max(jobs, 1)))
}

func (s *Table) isAnswering(k *Stock) bool { return s.room.Env.Now()-k.answeredAt < stockLife }

// hasJobs reports whether a shard probably has a free job, and is up.
func (s *Table) hasJobs(k *Stock) bool {
	return k.jobs > 0 && (s.isAnswering(k) || k.isCounted && s.room.Links.Silence(k.shard) < stockLife)
}

// poke asks a shard to show that it is answering.
func (s *Table) poke(k *Stock) {
	if k.poked == nil || !k.poked.Waiting() {
		k.poked = s.room.Links.Call(k.shard, &command.CheckLeader{}, func(*command.Answer) { k.answeredAt = s.room.Env.Now() })
	}
}
