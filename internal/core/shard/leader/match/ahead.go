package match

import (
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/search"
	"github.com/shardline/shardline/internal/core/store"
)

// A worker may claim jobs that it cannot start yet only while free jobs outnumber those that other workers will soon want.
// That is one for each claimed job, or if it is less, as many as the shard has lately handed out in a second. A fleet that
// gets nothing ahead needs a request for each job, so it must not be left like that for a whole round of long jobs.
// A taker blocks only when no match is free, so this never keeps a job from one that waits.
// Only the free jobs of the highest priority count, so that a few urgent ones go to workers that are free.
// Where the leader cannot count cheaply, it counts too few free jobs or too many claimed ones.

// recountEvery is how often a census that has reached the end of its bag may start again.
const recountEvery = 100 * time.Millisecond

// However slowly jobs are claimed, leastWanted are kept for other workers, if so many hold one.
const leastWanted, demandPeriod = 64, time.Second

// demand counts the jobs that a shard has handed out in the present period, and in the one before.
type demand struct {
	period          time.Duration
	current, before int
}

func (d *demand) note(jobs int, now time.Duration) {
	switch period := now / demandPeriod; period - d.period {
	case 0:
		d.current += jobs
	case 1:
		*d = demand{period: period, current: jobs, before: d.current}
	default:
		*d = demand{period: period, current: jobs}
	}
}

// soon returns the most jobs that workers are expected to want within a period.
func (d *demand) soon(now time.Duration) int {
	d.note(0, now)
	return max(d.current, d.before, leastWanted)
}

// census is a lower bound on the matches of a selective pattern in one bag.
type census struct {
	bag store.BagKey
	// At least `matches` lay before number `next` when the bag had this version.
	matches int
	next    uint64
	version command.BagVersion

	ended     bool
	startedAt time.Duration
	reader    store.Reader
}

func (c *Call) isAhead() bool { return c.Kind == command.KindSettle && c.Lease.Ahead }

// allowance is how many tuples of g a taker may have now.
func (l *Leader) allowance(c *Call, g *group, budget *int) int {
	if !c.isAhead() {
		return c.want
	}
	if !l.needs.HasRoomForStock() || l.isPaced(g) { // A rate is for starts, so its jobs go only to idle slots.
		return 0
	}
	bag, claimed := g.Bag, l.Machine.ClaimCount()
	if bag != "" {
		claimed = l.Machine.Claimed(bag)
	}
	if bag == "" || g.Priorities().AnyAbove(0) {
		at := l.firstStocked(g, budget)
		if at == nil {
			return 0
		}
		bag = at.Bag
	}
	reserved := l.reservations.bags[bag].count()
	claimed += reserved
	soon := l.demand.soon(l.Now())
	free := l.countMatches(g, bag, min(claimed, soon)+reserved+2*c.want, budget) - reserved
	if free-min(claimed, soon) < 2*c.want {
		claimed -= l.countInForce(c.settle().Claims, bag) // c ends these before it claims
	}
	if bag.Priority() > 0 && l.IsSpread(bag.Plain()) {
		claimed = max(claimed, 1) // The worker is busy with a job of some shard.
	}
	claimed = min(claimed, soon)
	// Each job that is granted narrows the lead by two.
	return min(c.want, max(0, free-claimed+1)/2)
}

// firstStocked returns the place that g's next taker would look at, passing over empty bags.
func (l *Leader) firstStocked(g *group, budget *int) *search.Lead {
	for {
		at := g.free.Current(&g.Query, l.Store, budget)
		if at == nil || l.Store.Bag(at.Bag).Live > 0 {
			return at
		}
		g.free.DropCurrent()
	}
}

func (l *Leader) countInForce(secrets []uint64, bag store.BagKey) (count int) {
	for _, secret := range secrets {
		if claim := l.Machine.Claim(secret); claim != nil && claim.Bag().Plain() == bag.Plain() {
			count++
		}
	}
	return count
}

// countMatches returns at most the number of g's matches in a bag. It may stop at enough.
func (l *Leader) countMatches(g *group, bag store.BagKey, enough int, budget *int) int {
	info := l.Store.Bag(bag)
	now := command.BagVersion{Tail: info.Tail, Live: info.Live}
	if !g.Pattern.Selective() {
		return int(now.Live)
	}
	if g.census == nil {
		g.census = new(census)
	}
	s := g.census
	// Any of the tuples that have left since may have been a match.
	left := int(now.Tail-s.version.Tail) - int(now.Live-s.version.Live)
	s.matches, s.version = max(0, s.matches-left), now
	if s.bag != bag || s.matches < enough && s.ended && l.Now()-s.startedAt >= recountEvery {
		s.bag, s.matches, s.next, s.startedAt = bag, 0, 0, l.Now()
	}
	if s.matches < enough && !s.reader.Waiting() {
		slice := *budget / 2
		*budget -= slice
		s.next, s.ended = s.reader.Find(l.Store, bag, g.Pattern, s.next, &slice, func(uint64, []byte) bool {
			s.matches++
			return true
		})
	}
	return s.matches
}
