package gateway

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
)

// Priorities order the jobs of one shard. The workers of an open pattern stay on their shards while
// those have plenty, so a stock table also learns the highest priority on each, and sends workers there
// first. For that it keeps an Urgency call at each shard, which costs nothing while no job has a priority.

const (
	// urgencyLife is how long a shard's word lasts. A leader repeats it more often.
	urgencyLife = 250 * time.Millisecond
	// At most watchingTables keep such calls. While workers are busy with long jobs, they last for watchLinger.
	watchingTables, watchLinger = 64, time.Hour
	// watchersPerShard is how many gateways watch a shard on average, where not all do.
	watchersPerShard = 4
	// windowMoves is how many of their windows move at each tick, since each move may need a new connection.
	windowMoves = 8
)

// urgency is the highest priority on a shard, and how many jobs have it, less the claims sent there since.
type urgency struct {
	priority uint8
	jobs     uint64
	// diverted counts the loops that have been sent there since.
	diverted uint64
	heardAt  time.Duration
	call     *link.Call
}

// watchUrgency starts the table's calls, if it has none and the gateway has room for them.
func (s *stockTable) watchUrgency() {
	g := s.gateway
	if s.watching || g.watchingTables >= watchingTables {
		return
	}
	s.watching = true
	g.watchingTables++
	shards, first := s.span.Shards(), s.surveyed%s.span.Len()
	s.unwatched = slices.Concat(shards[first:], shards[:first])
}

// moveWatch is called at each of the table's ticks. A waiting call must be pinged, so many gateways cannot all
// watch many shards. Each then watches a window that moves round them, and keeps those that have urgent jobs.
func (s *stockTable) moveWatch() {
	if len(s.unwatched) == 0 {
		return
	}
	gateways := max(len(s.gateway.cluster.View().Gateways()), 1)
	width, count := max(fanWidth, watchersPerShard*s.span.Len()/gateways), 1
	switch {
	case width >= s.span.Len():
		count = min(len(s.unwatched), fannedPatternBytes/len(s.key.pattern))
	case len(s.watched) >= width && s.gateway.env.Random()%uint64(gateways) >= windowMoves:
		return
	}
	for _, shard := range s.unwatched[:count] {
		s.askUrgency(s.stock(shard))
	}
	s.watched, s.unwatched = append(s.watched, s.unwatched[:count]...), s.unwatched[count:]
	calm := slices.IndexFunc(s.watched, func(shard uint32) bool { return s.stocks[shard].urgency.priority == 0 })
	if calm >= 0 && len(s.watched)-calm > width {
		shard := s.watched[calm]
		s.gateway.links.Withdraw(s.stocks[shard].urgency.call, nil)
		s.unwatched, s.watched = append(s.unwatched, shard), slices.Delete(s.watched, calm, calm+1)
	}
}

func (s *stockTable) askUrgency(k *stock) {
	u := &k.urgency
	u.call = s.gateway.links.Call(k.shard, &command.Urgency{Query: s.key.query(), Known: u.priority}, func(a *command.Answer) {
		s.urgentShards[u.priority]--
		u.priority, u.jobs, u.diverted, u.heardAt = a.Outcome.Priority, a.Stock, 0, s.gateway.env.Now()
		s.urgentShards[u.priority]++
		if a.Outcome.Status == command.Done {
			s.askUrgency(k)
		}
	})
}

func (s *stockTable) stopWatching() {
	if !s.watching {
		return
	}
	s.gateway.watchingTables--
	for _, shard := range s.watched {
		s.gateway.links.Withdraw(s.stocks[shard].urgency.call, nil)
	}
	s.watched, s.unwatched = nil, nil
}

// unwatch is for a shard that has left the span.
func (s *stockTable) unwatch(shard uint32) {
	if at := slices.Index(s.watched, shard); at >= 0 {
		u := &s.stocks[shard].urgency
		s.gateway.links.Withdraw(u.call, nil)
		s.urgentShards[u.priority]--
		s.urgentShards[0]++
		*u, s.watched = urgency{}, slices.Delete(s.watched, at, at+1)
	}
	s.unwatched = slices.DeleteFunc(s.unwatched, func(other uint32) bool { return other == shard })
}

// isAwaited reports whether an unused table is still worth its calls, because a worker may come back from a long job.
func (s *stockTable) isAwaited() bool {
	return s.watching && s.gateway.env.Now()-s.usedAt < watchLinger && (s.anyAbove(0) || s.gateway.holdsClaims())
}

func (s *stockTable) anyAbove(priority uint8) bool {
	for _, shards := range s.urgentShards[priority+1:] {
		if shards > 0 {
			return true
		}
	}
	return false
}

// priority is the highest that a shard is known to have a job of. k may be nil.
func (s *stockTable) priority(k *stock) uint8 {
	if k == nil || k.urgency.jobs == 0 || s.gateway.env.Now()-k.urgency.heardAt >= urgencyLife {
		return 0
	}
	return k.urgency.priority
}

// moreUrgent returns the stock with the highest priority if that is above here's, and otherwise nil.
// Among equals it takes the one with the most such jobs. here may be nil.
func (s *stockTable) moreUrgent(here *stock) (best *stock) {
	least := s.priority(here)
	if !s.anyAbove(least) {
		return nil
	}
	for _, shard := range s.watched {
		k := s.stocks[shard]
		if p := s.priority(k); p > least || p == least && best != nil && k.urgency.jobs > best.urgency.jobs {
			best, least = k, p
		}
	}
	return best
}

// divertsLoop reports whether a loop on this shard should get no jobs here, because its hint leads to more urgent
// ones, which would wait behind them. Only as many loops are diverted as there are such jobs.
func (s *stockTable) divertsLoop(shard uint32) bool {
	k := s.moreUrgent(s.stocks[shard])
	if k == nil || k.urgency.diverted >= k.urgency.jobs {
		return false
	}
	k.urgency.diverted++
	return true
}

// noteGranted takes the jobs that a finish or settle has claimed off its shard's urgent ones.
func (s *stockTable) noteGranted(shard uint32, granted *command.Outcome) {
	switch u := &s.stock(shard).urgency; {
	case granted.Priority == u.priority:
		u.jobs -= min(u.jobs, granted.Count)
	case granted.Priority < u.priority && granted.Count > 0:
		u.jobs = 0
	}
}
