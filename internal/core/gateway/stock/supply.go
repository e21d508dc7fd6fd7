package stock

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// A stock table keeps a call waiting at each shard, which is answered when the shard's highest priority changes, or its
// number of jobs changes much. That costs little while a deep bag drains, and nothing while none is claimed.

const (
	// reportLife is how long a shard's word of urgent jobs lasts. A leader repeats it more often.
	// It is also the time in which a shard reports any large change.
	reportLife = 250 * time.Millisecond
	// At most watchingTables keep such calls. While workers are busy with long jobs, they last for watchLinger.
	watchingTables, watchLinger = 64, time.Hour
	// takerLinger is watchLinger for a table that only other takes have used.
	takerLinger = 10 * time.Minute
	// watchersPerShard is how many gateways watch a shard on average, where not all do.
	watchersPerShard = 4
	// windowMoves is how many of their windows move at each tick, since each move may need a new connection.
	windowMoves = 8
)

// supply is one table's calls.
type supply struct {
	// watching is set once it makes them. urgentShards counts the shards by priority, apart from 0.
	watching     bool
	urgentShards [limits.Priority + 1]int
	// watched have a call, oldest first, and unwatched get one in this order.
	watched, unwatched []uint32
}

// report is what one shard's call has brought.
type report struct {
	call      *link.Call
	watchedAt time.Duration
	// isCounted is set while the shard says if its jobs are far from counted.
	isCounted bool
	counted   uint64
	urgency   urgency
}

// urgency is the highest priority on a shard, and how many jobs have it, less the claims sent there since.
type urgency struct {
	priority uint8
	jobs     uint64
	// diverted counts the loops that have been sent there since, and recalled those whose stocks have been recalled for them.
	diverted, recalled uint64
	heardAt            time.Duration
}

// startWatching starts the table's calls, if it has none and the gateway has room for them.
func (s *Table) startWatching() {
	g := s.room
	if s.watching || g.watchingTables >= watchingTables || !s.isForWorkers && (!s.isReused || g.watchingTables >= watchingTables/2) {
		return
	}
	s.watching = true
	g.watchingTables++
	shards, first := s.span.Shards(), s.turn%s.span.Len()
	s.unwatched = slices.Concat(shards[first:], shards[:first])
}

// tickSupply goes back to a shard's report where the gateway's own guess has gone unconfirmed.
func (s *Table) tickSupply() {
	for _, shard := range s.watched {
		if k := s.stocks[shard]; k.isCounted && s.room.Env.Now()-k.changedAt >= reportLife && command.IsFarFrom(k.jobs, k.counted) {
			s.setJobs(k, k.counted)
		}
	}
	if len(s.unwatched) > 0 {
		s.moveWatch()
	}
}

// moveWatch has more shards watched. A waiting call must be pinged, so many gateways cannot all watch many shards. Each then
// watches a window that moves round them, and keeps the shards that have urgent jobs or renewed stocks, that its node leads or that it favours.
func (s *Table) moveWatch() {
	g := s.room
	gateways := max(len(g.Cluster.View().Gateways()), 1)
	width, count := max(kernel.FanWidth, watchersPerShard*s.span.Len()/gateways), 1
	keeps := g.Links.Leads
	if led := slices.DeleteFunc(slices.Clone(s.span.Shards()), func(shard uint32) bool { return !keeps(shard) }); len(led) > width {
		keeps = func(uint32) bool { return false } // The window always has some of so many.
	}
	switch near := slices.IndexFunc(s.unwatched, keeps); {
	case width >= s.span.Len():
		count = min(len(s.unwatched), kernel.FannedPatternBytes/len(s.key.Pattern))
	case near >= 0:
		s.unwatched[0], s.unwatched[near] = s.unwatched[near], s.unwatched[0]
	case len(s.watched) >= width && g.Env.Random()%uint64(gateways) >= windowMoves:
		return
	}
	for _, shard := range s.unwatched[:count] {
		k := s.stock(shard)
		k.watchedAt = g.Env.Now()
		s.askSupply(k)
	}
	s.watched, s.unwatched = append(s.watched, s.unwatched[:count]...), s.unwatched[count:]
	calm := slices.IndexFunc(s.watched, func(shard uint32) bool {
		k := s.stocks[shard]
		return k.urgency.priority == 0 && k != s.plan.favourite && k.keepers.order.Len() == 0 && !keeps(shard)
	})
	if calm >= 0 && len(s.watched)-calm > width {
		shard := s.watched[calm]
		s.unwatch(shard)
		s.unwatched = append(s.unwatched, shard)
	}
}

func (s *Table) askSupply(k *Stock) {
	g, u := s.room, &k.urgency
	asked := &command.Supply{Urgency: command.Urgency{Query: s.key.Query(), Known: u.priority}, Jobs: k.counted}
	k.isCounted = true
	k.call = g.Links.Call(k.shard, asked, func(a *command.Answer) {
		s.urgentShards[u.priority]--
		*u = urgency{priority: a.Outcome.Priority, jobs: a.Stock, heardAt: g.Env.Now()}
		s.urgentShards[u.priority]++
		if u.priority == 0 {
			s.hearCount(k, a.Stock)
		}
		if a.Outcome.Status == command.Done {
			s.askSupply(k)
		}
	})
}

// hearCount takes a report. The first says nothing of how long the jobs have been there.
func (s *Table) hearCount(k *Stock, jobs uint64) {
	if now := s.room.Env.Now(); k.counted == 0 && now-k.watchedAt >= reportLife {
		k.since, s.plan.isCurrent = now, false
	}
	k.counted = jobs
	s.setJobs(k, jobs)
}

func (s *Table) stopWatching() {
	if s.watching {
		s.room.watchingTables--
	}
}

func (s *Table) unwatch(shard uint32) {
	if at := slices.Index(s.watched, shard); at >= 0 {
		k := s.stocks[shard]
		s.room.Links.Withdraw(k.call, nil)
		s.urgentShards[k.urgency.priority]--
		s.urgentShards[0]++
		k.report, s.watched = report{}, slices.Delete(s.watched, at, at+1)
	}
	s.unwatched = slices.DeleteFunc(s.unwatched, func(other uint32) bool { return other == shard })
}

// IsAwaited reports whether an unused table is still worth its calls, because a worker may come back from a long job.
func (s *Table) isAwaited() bool {
	unused := s.room.Env.Now() - s.usedAt
	if !s.isForWorkers { // Nothing tells whether a taker is still at work.
		return s.isWholeBag && s.span.Len() > 1 && unused < takerLinger
	}
	return s.watching && unused < watchLinger && (s.AnyAbove(0) || s.room.Leases.HoldsClaims())
}

// AnyAbove reports whether some shard has a job of a higher priority.
func (s *Table) AnyAbove(priority uint8) bool {
	for _, shards := range s.urgentShards[priority+1:] {
		if shards > 0 {
			return true
		}
	}
	return false
}

// priority is the highest that a shard is known to have a job of. k may be nil.
func (s *Table) priority(k *Stock) uint8 {
	if k == nil || k.urgency.jobs == 0 || s.room.Env.Now()-k.urgency.heardAt >= reportLife {
		return 0
	}
	return k.urgency.priority
}

// NoteGranted takes the jobs that a finish or settle has claimed off its shard's urgent ones.
func (s *Table) NoteGranted(shard uint32, granted *command.Outcome) {
	switch u := &s.stock(shard).urgency; {
	case granted.Priority == u.priority:
		u.jobs -= min(u.jobs, granted.Count)
	case granted.Priority < u.priority && granted.Count > 0:
		u.jobs = 0
	}
}
