package stock

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// This file says where a worker claims next. The highest priority comes first, and then jobs that have waited far longer
// than the others. Otherwise each shard has a weight, and gets workers in proportion to it:
//
//   - A shard that this node leads weighs what it holds, so that all run low together. A job's claim and finish then cross no link.
//   - A far shard weighs only what it holds beyond twice the near ones' mean, since its own node's workers should drain it.
//
// Each worker has a fixed, random liking for each shard, and belongs where weight times liking is highest. That is
// rendezvous hashing: the shares are in proportion, and few workers move when a weight changes. Once no shard has
// plenty, reservation pools find the rest. journal/wide/wide-routing.md has the measurements.

// After one request in rethinkEvery, a worker moves if another shard is clearly better.
var rethinkEvery = threshold.Of(8, 2)

const (
	// A shard's jobs are overdue once they have waited twice as long as another's, and overdueAfter more.
	overdueAfter = 500 * time.Millisecond
	// A worker keeps its shard until another scores stayBonus times as much. In a large cluster most shards are led by no
	// gateway. Spread over many, each far worker would need a commit and a report of its own. So a gateway
	// gathers them on one favourite, which has favouriteBonus.
	stayBonus, favouriteBonus = 1.25, 4
)

// plan is the shards that workers may be sent to. It is made anew at each tick, and when a shard fills or runs low.
type plan struct {
	isCurrent bool
	// weighted are the stocks whose weight is not 0.
	weighted []*Stock
	// oldest has had jobs for longest, however few. It is nil if none has any.
	oldest    *Stock
	favourite *Stock
}

func (s *Table) currentPlan() *plan {
	p := &s.plan
	if p.isCurrent {
		return p
	}
	p.isCurrent, p.oldest, p.weighted = true, nil, p.weighted[:0]
	var oldestPlenty *Stock
	for _, k := range s.known {
		if k.weight = 0; s.hasJobs(k) {
			if p.oldest = older(p.oldest, k); k.jobs >= plenty {
				oldestPlenty, p.weighted = older(oldestPlenty, k), append(p.weighted, k)
			}
		}
	}
	p.weighted = slices.DeleteFunc(p.weighted, func(k *Stock) bool { return s.isOverdue(oldestPlenty, k) })
	for _, k := range p.weighted {
		k.isNear = s.room.Links.Leads(k.shard)
	}
	weigh(p.weighted)
	if s.room.Cluster.View().IsLarge() {
		s.gatherFar()
	}
	p.weighted = slices.DeleteFunc(p.weighted, func(k *Stock) bool { return k.weight == 0 })
	return p
}

// weigh shares out the stocks' jobs as weights. What the far ones do not get of theirs goes to the near ones.
func weigh(stocks []*Stock) {
	var all, near, nearShards, excess float64
	for _, k := range stocks {
		if all += float64(k.jobs); k.isNear {
			near, nearShards = near+float64(k.jobs), nearShards+1
		}
	}
	for _, k := range stocks {
		if !k.isNear {
			k.weight = max(0, float64(k.jobs)-2*near/max(nearShards, 1))
			excess += k.weight
		}
	}
	for _, k := range stocks {
		if k.isNear {
			k.weight = float64(k.jobs) / near * (all - excess)
		}
	}
}

// gatherFar gives the favourite the weight of all the far stocks.
func (s *Table) gatherFar() {
	p, total := &s.plan, 0.0
	isFar := func(k *Stock) bool { return !k.isNear }
	p.favourite = best(s.seed, p.weighted, isFar, p.favourite, favouriteBonus)
	for _, k := range p.weighted {
		if isFar(k) {
			total, k.weight = total+k.weight, 0
		}
	}
	if p.favourite != nil {
		p.favourite.weight = total
	}
}

// best returns the admitted stock that scores highest for a chooser, or nil. The incumbent, which may be nil, has a bonus.
func best(chooser uint64, stocks []*Stock, admits func(*Stock) bool, incumbent *Stock, bonus float64) (chosen *Stock) {
	highest := 0.0
	for _, k := range stocks {
		if !admits(k) {
			continue
		}
		score := k.weight * liking(chooser, k.shard)
		if k == incumbent {
			score *= bonus
		}
		if score > highest {
			chosen, highest = k, score
		}
	}
	return chosen
}

// liking is the inverse of an exponential variate, so a shard scores highest for a share of choosers that is its share of the weight.
func liking(chooser uint64, shard uint32) float64 {
	var key [12]byte
	hash := xxhash.Sum64(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(key[:0], chooser), shard))
	return -1 / math.Log((float64(hash>>12)+0.5)/(1<<52))
}

// older returns the stock that has had jobs for longer. The first may be nil.
func older(k, other *Stock) *Stock {
	if k == nil || other.since < k.since {
		return other
	}
	return k
}

// isOverdue reports whether one stock's jobs have waited far longer than another's.
func (s *Table) isOverdue(k, other *Stock) bool {
	now := s.room.Env.Now()
	return now-k.since > 2*(now-other.since)+overdueAfter
}

// Claimant is a client that wants jobs.
type Claimant struct {
	client uint64
	// isLoop says that it goes elsewhere if a shard does not answer. Any other would wait for as long as that is down.
	isLoop bool
}

// ClaimantOf returns the client of a request for jobs.
func ClaimantOf(r *kernel.Request) Claimant { return Claimant{r.Client.ID(), r.Op == wire.OpSettle} }

// choose returns the stock for a worker that is on here, which may be nil. It returns nil if no shard has plenty.
// A worker that is no loop gets only a shard that has just answered. A better one is asked to, for the next.
func (s *Table) choose(c Claimant, here *Stock) *Stock {
	p := s.currentPlan()
	k := best(c.client, p.weighted, func(*Stock) bool { return true }, here, stayBonus)
	switch {
	case k == nil:
		return nil
	case here != nil && here.jobs > 0 && s.isOverdue(here, k):
		return here
	case s.isOverdue(p.oldest, k):
		k = p.oldest
	}
	if c.isLoop || k == here || s.isAnswering(k) {
		return k
	}
	s.poke(k)
	return best(c.client, p.weighted, func(k *Stock) bool { return k == here || s.isAnswering(k) }, here, stayBonus)
}

// ChooseUrgent is choose for a worker that has no shard, unless another has a higher priority.
func (s *Table) ChooseUrgent(c Claimant) *Stock {
	k := s.choose(c, nil)
	return cmp.Or(s.MoreUrgent(k), k)
}

// MoreUrgent returns the stock with the highest priority if that is above here's, and otherwise nil.
// Among equals it takes the one with the most such jobs. here may be nil.
func (s *Table) MoreUrgent(here *Stock) (best *Stock) {
	least := s.priority(here)
	if !s.AnyAbove(least) {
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

// HasMoreUrgentThan reports whether another shard has a higher priority than this one.
func (s *Table) HasMoreUrgentThan(shard uint32) bool {
	return s.MoreUrgent(s.stocks[shard]) != nil
}

// After returns the stock for the next job of a worker on this shard, or nil. Workers
// seldom change shards, because each that they visit must keep a record of them, and
// because they would otherwise all rush to and fro.
func (s *Table) After(c Claimant, shard uint32) *Stock {
	here := s.stocks[shard]
	if urgent := s.MoreUrgent(here); urgent != nil {
		return urgent
	}
	if here == nil || here.jobs < plenty && s.priority(here) == 0 {
		return s.choose(c, here)
	}
	return s.rethink(c, here)
}

func (s *Table) rethink(c Claimant, here *Stock) *Stock {
	s.stays++
	if s.stays%rethinkEvery == 0 || c.isLoop && here.weight == 0 { // A loop moves at no cost, so one that is astray need not wait.
		if other := s.choose(c, here); other != nil && s.priority(other) >= s.priority(here) {
			return other
		}
	}
	return here
}

// IsWorthTrying reports whether a claim should follow its hint: the shard has plenty, overdue or urgent jobs, and no other has more urgent ones.
func (s *Table) IsWorthTrying(shard uint32) bool {
	k := s.stocks[shard]
	if k == nil || s.MoreUrgent(k) != nil {
		return false
	}
	return s.priority(k) > 0 || s.isAnswering(k) && (k.jobs >= plenty || k == s.currentPlan().oldest && len(s.plan.weighted) > 0)
}

// KeepsWorker reports whether a finish should claim the next job on its own shard.
// Otherwise the worker's client asks anew.
func (s *Table) KeepsWorker(c Claimant, shard uint32) bool {
	if tours := s.startsTour(); tours {
		s.tourOwed = true
		return false
	}
	// A lone worker on a far shard may have only its own old word to go by. It stays to finish the last few jobs.
	here := s.stocks[shard]
	return s.MoreUrgent(here) == nil && (here == nil || here.jobs < plenty || s.rethink(c, here) == here)
}

// Redirect returns the hint for a worker that was not kept on a shard. The hint also tells
// the worker that the shard was not searched, and so may have a free job.
func (s *Table) Redirect(c Claimant, shard uint32) *wire.Attempt {
	if k := s.ChooseUrgent(c); k != nil {
		shard = k.shard
	}
	return &wire.Attempt{Number: 1, Shard: shard}
}

// DivertsLoop reports whether a loop on this shard should get no jobs here, because its hint leads to more urgent
// ones, which would wait behind them. Only as many loops are diverted as there are such jobs.
func (s *Table) DivertsLoop(shard uint32) bool {
	k := s.MoreUrgent(s.stocks[shard])
	if k == nil || k.urgency.diverted >= k.urgency.jobs {
		return false
	}
	k.urgency.diverted++
	return true
}

// HintForLoop returns a better shard for the next claims of a loop that has asked for so many jobs on this one, or nil.
func (s *Table) HintForLoop(c Claimant, shard, jobs uint32) *wire.Attempt {
	next := shard
	if toured, tours := s.tourShard(); tours {
		next = toured
	} else if k := s.After(c, shard); k != nil && k.shard != shard {
		next = k.shard
		s.setJobs(k, k.jobs-min(k.jobs, uint64(jobs)))
	}
	if next == shard {
		return nil
	}
	return &wire.Attempt{Number: 1, Shard: next}
}
