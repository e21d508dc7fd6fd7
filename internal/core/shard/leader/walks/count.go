package walks

import (
	"math"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/leader/search"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/core/shard/machine/replacements"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A count keeps its sums true of all that it has passed, by adding what is stored there and subtracting what is
// removed. When it has passed everything the sums stand still, and it adds the claims of that instant, so its answer is that of the shard then.

// tallyCost is the budget that counting one run of bags uses up.
var tallyCost = threshold.Of(8192, 8)

type counting struct {
	*pager
	leader *Leader
	// areas are counted in this order, and the pager is in the one at index `stage`.
	areas []wire.Area
	stage int
	sums  [wire.Timers]uint64
	// A search of the bag `searched` stops at tail. Later tuples count as passed, so writers cannot keep it from ending.
	searched store.BagKey
	tail     uint64
	// claimWalk is nil unless there were too many claims to count at once. It does not begin in the first step.
	claimWalk  *machine.ClaimWalk
	claimed    int
	hasStepped bool
}

var areasOfJobs = []wire.Area{wire.Delayed, wire.Waiting, wire.Parked}

func (l *Leader) count(c *kernel.Call) {
	queue := l.QueueSearch
	if q := search.NewQuery(l.Machine, c.Space, c.Area, c.Pattern); q.Bag != "" && !q.Pattern.Selective() {
		queue = l.AtOnce // a whole bag needs no search
	}
	l.runWalk(c, queue, func() (walk, *pager) {
		n := &counting{pager: l.newPager(c, nil), leader: l, areas: []wire.Area{c.Area}}
		if c.Area == wire.Waiting {
			n.areas = areasOfJobs
			if l.Machine.Delays.HasDelayed(c.Space) {
				n.enter(wire.Delayed)
			}
			n.stage = n.stageOf(n.Area)
		}
		return n, n.pager
	})
}

// stageOf returns the index of an area, or the number of areas if it is not counted.
func (n *counting) stageOf(area wire.Area) (stage int) {
	for stage < len(n.areas) && n.areas[stage] != area {
		stage++
	}
	return stage
}

func (n *counting) enter(area wire.Area) {
	n.start(search.NewQuery(n.leader.Machine, n.Space, area, n.asked.Encoded))
}

func (n *counting) step() (ended bool) {
	isFirst := !n.hasStepped
	n.hasStepped = true
	if n.claimWalk != nil {
		return n.claimWalk.Step(&n.budget)
	}
	if ended = n.countStored(); !ended || len(n.areas) == 1 {
		return ended
	}
	n.claimed, ended = n.Machine.CountClaimed(n.Space, n.asked, &n.budget)
	if !ended && !isFirst {
		n.claimWalk = n.Machine.WalkMatches(n.Space, n.asked, func(*machine.Claim) { n.claimed++ })
	}
	return ended
}

// isCurrent is false once the sums stand still.
func (n *counting) isCurrent() bool { return n.claimWalk == nil }

func (n *counting) stop() { n.claimWalk.Stop() }

func (n *counting) countStored() (ended bool) {
	for {
		for n.more() {
			n.sums[n.Area] += n.countSome()
		}
		if !n.ended || n.stage+1 >= len(n.areas) {
			return n.ended
		}
		n.stage++
		n.enter(n.areas[n.stage])
	}
}

func (n *counting) countSome() (count uint64) {
	switch bag := n.at.Bag; {
	case n.Pattern.Selective():
		return n.search()
	case !n.Pattern.Fields[0].Wild:
		// This does not wait, so that a whole bag is counted in one step.
		count, n.passed = n.shard.Bag(bag).Live, true
	default:
		if live, last := n.reader.Tally(n.shard, bag, n.Pattern); !n.reader.Waiting() {
			count, n.at.Bag, n.passed, n.budget = live, last, true, n.budget-tallyCost
		}
	}
	return count
}

func (n *counting) search() (count uint64) {
	if n.searched != n.at.Bag {
		n.searched, n.tail = n.at.Bag, math.MaxUint64
	}
	n.find(func(seq uint64, _ []byte) bool {
		if seq < n.tail {
			count++
		}
		return seq < n.tail
	})
	if n.tail == math.MaxUint64 && !n.passed && !n.reader.Waiting() { // the bag is in memory now
		n.tail = n.shard.Bag(n.at.Bag).Tail
	}
	n.passed = n.passed || n.at.From >= n.tail
	return count
}

// passedIn counts the matches of a span that the count has passed.
func (n *counting) passedIn(bag store.BagKey, span command.Span) (count uint64) {
	if n.claimWalk != nil {
		return 0
	}
	stage := n.stageOf(bag.Area())
	isLeft := stage < n.stage || stage == n.stage && n.hasLeft(bag)
	if isLeft || bag == n.at.Bag {
		n.eachMatchIn(bag, span, func(seq uint64, _ []byte) {
			if isLeft || seq < n.at.From || bag == n.searched && seq >= n.tail {
				count++
			}
		})
	}
	return count
}

func (n *counting) inserted(bag store.BagKey, first uint64, count int) {
	if passed := n.passedIn(bag, command.Span{First: first, End: first + uint64(count)}); passed > 0 {
		n.sums[bag.Area()] += passed
	}
}

func (n *counting) removing(bag store.BagKey, span command.Span, _ bool) {
	if passed := n.passedIn(bag, span); passed > 0 {
		n.sums[bag.Area()] -= min(passed, n.sums[bag.Area()])
	}
}

func (n *counting) answer() *command.Answer {
	answer := &command.Answer{
		Outcome: command.Outcome{Status: command.Done, Count: n.sums[wire.Waiting] + n.sums[wire.Loading]},
		Delayed: n.sums[wire.Delayed], Parked: n.sums[wire.Parked],
	}
	answer.Outcome.Changed = n.Machine.Replacements.Count(n.Space, wire.Waiting, n.asked) > replacements.None
	if len(n.areas) > 1 {
		answer.Claimed = uint64(n.claimed)
		n.leader.addPast(answer, n.Space, n.asked)
	}
	return answer
}

// addPast completes the last answer of a count, if that has no match. A count does not ask the shards that a bag has left.
func (l *Leader) addPast(answer *command.Answer, space uint64, pattern *tuple.Pattern) {
	if answer.Outcome.Count+answer.Claimed+answer.Delayed+answer.Parked > 0 {
		return
	}
	if answer.Past = l.Machine.Past(space, pattern); l.Machine.Spans.HasShrunk(space, pattern) {
		answer.Past = max(answer.Past, wire.PastUnknown)
	}
}
