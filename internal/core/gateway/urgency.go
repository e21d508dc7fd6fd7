package gateway

import (
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Priorities order the jobs of one shard. The workers of an open pattern stay on their shards while
// those have plenty, so a stock table also learns the highest priority on each, and sends workers there
// first. For that it keeps an Urgency call at each shard, which costs nothing while no job has a priority.

const (
	// urgencyLife is how long a shard's word lasts. A leader repeats it more often.
	urgencyLife = 250 * time.Millisecond
	// At most watchingTables keep such calls. While workers are busy with long jobs, they last for watchLinger.
	watchingTables, watchLinger = 64, time.Hour
)

// urgency is the highest priority on a shard, and how many jobs have it, less the claims sent there since.
type urgency struct {
	priority uint8
	jobs     uint64
	heardAt  time.Duration
	call     *link.Call
}

// watchUrgency starts the table's calls, if it has none and the gateway has room for them.
func (s *stockTable) watchUrgency() {
	g := s.gateway
	if s.watching || g.watchingTables >= watchingTables || g.clusterVersion() < wire.Version2 {
		return
	}
	s.watching = true
	g.watchingTables++
	for _, shard := range s.shards {
		s.askUrgency(s.stock(shard))
	}
}

func (s *stockTable) askUrgency(k *stock) {
	u := &k.urgency
	u.call = s.gateway.links.Call(k.shard, &command.Urgency{Query: s.key.query(), Known: u.priority}, func(a *command.Answer) {
		s.urgentShards[u.priority]--
		u.priority, u.jobs, u.heardAt = a.Outcome.Priority, a.Stock, s.gateway.env.Now()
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
	for _, shard := range s.shards {
		s.gateway.links.Withdraw(s.stocks[shard].urgency.call, nil)
	}
}

// isAwaited reports whether an unused table is still worth its calls, because a worker may come back from a long job.
func (s *stockTable) isAwaited() bool {
	return s.watching && s.gateway.env.Now()-s.usedAt < watchLinger && (s.anyAbove(0) || s.gateway.holds.any())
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
	for _, shard := range s.shards {
		k := s.stocks[shard]
		if p := s.priority(k); p > least || p == least && best != nil && k.urgency.jobs > best.urgency.jobs {
			best, least = k, p
		}
	}
	return best
}
