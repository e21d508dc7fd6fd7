package leader

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// A Top searches each bag in bands of values, the best band first, until no value that is left could
// still be among the best. The store says where to cut a band so that it touches few blocks, and the
// cuts change only how long the answer takes: every value is in one band, and each band is searched
// oldest first. The work is done a page at a time, like a scan's, but stays with the leader.

// offerCost is the budget that keeping a tuple among the best uses up.
const offerCost = 16

// The first band is cut as if each block that it touches had bestPerBlock of the best, as when values
// grow with time. Each further band touches bandGrowth times more blocks.
const bestPerBlock, bandGrowth = 64, 4

type topSearch struct {
	*pager
	asked *tuple.Pattern
	best  *tuple.Best

	// In bag, band is being searched and rest is still to be. blocks is what the next band should touch.
	bag        store.BagKey
	band, rest tuple.Interval
	blocks     int
	// inBand is the pattern of what is wanted of band, which is narrowed. The pager's is that of wanted.
	inBand           *tuple.Pattern
	narrowed, wanted tuple.Interval
}

func (l *leader) top(c *call, asked *command.Top) {
	p, ranking := l.newPager(c, nil), asked.Ranking()
	l.searchTop(c, &topSearch{pager: p, asked: p.pattern, best: tuple.NewBest(ranking, p.pattern.Fields[ranking.Field].Kind)})
}

func (l *leader) searchTop(c *call, t *topSearch) {
	t.budget = stepBudget
	l.fillPage(c, t.pager, l.queueSearch, t.search, func() {
		if t.ended || t.isTooLarge() {
			l.answerPage(c, &command.Answer{Outcome: command.BestOutcome(t.best)})
		} else {
			l.searchTop(c, t)
		}
	})
}

func (t *topSearch) isTooLarge() bool { return t.best.Bytes() > limits.TopBytes }

func (t *topSearch) search() {
	for t.narrow(); !t.isTooLarge() && t.more(); t.narrow() {
		if t.at.bag != t.bag {
			isLarge := t.best.Field > 0 && t.reader.IsLarge(t.shard, t.at.bag)
			if t.reader.Waiting() {
				return
			}
			t.beginBag(isLarge)
		}
		t.narrow()
		t.at.from, t.passed = t.reader.Find(t.shard, t.bag, t.inBand, t.at.from, &t.budget, t.offer)
		if t.passed && !t.rest.Intersect(t.best.Wanted()).IsEmpty() {
			t.nextBand()
		}
	}
}

func (t *topSearch) offer(_ uint64, match []byte) bool {
	if t.best.Offer(match) {
		t.budget -= offerCost
	}
	return t.budget > 0 && !t.isTooLarge()
}

// beginBag starts a large bag with an empty band. That finds nothing, but has the store learn where the values are.
func (t *topSearch) beginBag(isLarge bool) {
	t.bag, t.band, t.rest, t.blocks = t.at.bag, tuple.NoNumber, t.best.Wanted(), 1+t.best.Most/bestPerBlock
	for _, r := range t.asked.Ranges {
		if r.Field == t.best.Field {
			t.rest = t.rest.Intersect(r.Interval)
		}
	}
	if !isLarge {
		t.band, t.rest = t.rest, tuple.NoNumber
	}
}

func (t *topSearch) nextBand() {
	t.rest = t.rest.Intersect(t.best.Wanted())
	t.band, t.rest = t.shard.CutBand(t.bag, tuple.Ranking{Field: t.best.Field, Most: t.blocks, Lowest: t.best.Lowest}, t.rest, &t.budget)
	t.at.from, t.passed, t.blocks = 0, false, bandGrowth*t.blocks
}

// narrow keeps the patterns to the values that are still wanted.
func (t *topSearch) narrow() {
	wanted := t.best.Wanted()
	if wanted != t.wanted {
		t.pattern, t.wanted = t.asked.Within(t.best.Field, wanted), wanted
	}
	if narrowed := t.band.Intersect(wanted); t.inBand == nil || narrowed != t.narrowed {
		t.inBand, t.narrowed = t.asked.Within(t.best.Field, narrowed), narrowed
	}
}
