package walks

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/scanview"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// A Top searches each bag in bands of values, the best band first, until no value that is left could
// still be among the best. The store's index says where to cut a band so that it has about as many
// tuples as are asked for. The cuts change only how long the answer takes: every value is in one band, and each band is searched
// oldest first. The work is done a page at a time, like a scan's, but stays with the leader.
//
// It ranks only the tuples that were there at its first step. One that is replaced before the search has reached it
// is offered at that moment. So each tuple that stays is offered once.

// offerCost is the budget that keeping a tuple among the best uses up.
const offerCost = 16

// If a band has too few matches, the next has bandGrowth times as many tuples.
const bandGrowth = 8

// A bag of up to readWholeFactor times the tuples that are asked for, as a capped one usually is, has some of the best
// in nearly every block. So it is read once, in order.
const readWholeFactor = 4

// mostChangesRead bounds the tuples of one change that a top reads to stay current.
const mostChangesRead = 4096

type topSearch struct {
	*pager
	leader *Leader
	best   *tuple.Best
	tails  scanview.Tails

	// In bag, band is being searched and rest is still to be. bandTuples is the size of the next band.
	bag        store.BagKey
	band, rest tuple.Interval
	bandTuples int
	readsWhole bool
	// inBand is the pattern of what is wanted of band, which is narrowed. The pager's is that of wanted.
	inBand           *tuple.Pattern
	narrowed, wanted tuple.Interval
	// isOutdated is set once a tuple has come or gone that a later call's answer would have to heed.
	isOutdated bool
	// outcome is set by the first answer, which uses best up.
	outcome *command.Outcome
}

func (l *Leader) top(c *kernel.Call, asked *command.Top) {
	l.runWalk(c, l.QueueSearch, func() (walk, *pager) {
		t := l.newTopSearch(l.newPager(c, nil), asked.Ranking())
		return t, t.pager
	})
}

func (l *Leader) newTopSearch(p *pager, ranking tuple.Ranking) *topSearch {
	p.stepBudget = kernel.StepBudget
	return &topSearch{pager: p, leader: l, best: tuple.NewBest(ranking, p.Pattern.Fields[ranking.Field].Kind), tails: scanview.Tails{Horizon: l.Store.Horizon()}}
}

func (t *topSearch) step() (ended bool) {
	t.search()
	return t.ended
}

func (t *topSearch) answer() *command.Answer {
	if t.outcome == nil {
		t.outcome = new(command.BestOutcome(t.best))
		t.leader.Spend(offerCost * int(t.outcome.Count)) // for sorting them
	}
	outcome := *t.outcome
	outcome.BestDiscarded = t.bestDiscarded()
	return &command.Answer{Outcome: outcome}
}

func (t *topSearch) bestDiscarded() []byte {
	return t.leader.Machine.Caps.BestDiscarded(t.Space, t.Pattern, t.best.Ranking)
}

func (t *topSearch) stop() {}

func (t *topSearch) isCurrent() bool { return !t.isOutdated }

// noteChange is for tuples that have come or are about to go. Many at once probably matter, and are not worth reading.
func (t *topSearch) noteChange(bag store.BagKey, span command.Span) {
	switch {
	case t.isOutdated || bag.Area() != t.Area:
	case span.End-span.First > mostChangesRead:
		t.isOutdated = true
	default:
		t.eachMatchIn(bag, span, func(_ uint64, match []byte) {
			t.isOutdated = t.isOutdated || t.best.Rivals(tuple.OrdinalAt(match, t.best.Field))
		})
	}
}

func (t *topSearch) inserted(bag store.BagKey, first uint64, count int) {
	t.noteChange(bag, command.Span{First: first, End: first + uint64(count)})
	if bag.Area() == t.Area && !t.hasLeft(bag) {
		t.tails.Note(bag, first)
	}
}

// removing offers the replaced matches that the search has yet to reach.
func (t *topSearch) removing(bag store.BagKey, span command.Span, areReplaced bool) {
	t.noteChange(bag, span)
	if !areReplaced || bag.Area() != t.Area || t.hasLeft(bag) {
		return
	}
	span.End = min(span.End, t.tails.Of(bag))
	t.eachMatchIn(bag, span, func(seq uint64, match []byte) {
		if value := tuple.OrdinalAt(match, t.best.Field); bag != t.bag || t.rest.Has(value) || t.band.Has(value) && seq >= t.at.From {
			t.best.Offer(match)
		}
	})
}

func (t *topSearch) search() {
	for t.narrow(); t.more(); t.narrow() {
		if t.at.Bag != t.bag {
			t.beginBag()
		}
		if t.band.IsEmpty() && !t.cutBand() {
			return
		}
		if t.passed = t.band.IsEmpty(); t.passed {
			continue
		}
		t.narrow()
		find := t.reader.Find
		if t.readsWhole {
			find = t.reader.FindInOrder
		}
		t.at.From, t.passed = find(t.shard, t.bag, t.inBand, t.at.From, &t.budget, t.offer)
		t.passed = t.passed || t.at.From >= t.tails.Of(t.bag)
		if t.passed && !t.rest.Intersect(t.best.Wanted()).IsEmpty() {
			t.band, t.at.From, t.passed = tuple.NoNumber, 0, false
		}
	}
}

func (t *topSearch) offer(seq uint64, match []byte) bool {
	if seq >= t.tails.Of(t.bag) {
		return false
	}
	if t.best.Offer(match) {
		t.budget -= offerCost
	}
	return t.budget > 0
}

// beginBag leaves all the values to later bands.
func (t *topSearch) beginBag() {
	t.bag, t.band, t.rest, t.bandTuples = t.at.Bag, tuple.NoNumber, t.best.Wanted(), t.best.Most
	for _, r := range t.asked.Ranges {
		if r.Field == t.best.Field {
			t.rest = t.rest.Intersect(r.Interval)
		}
	}
}

// cutBand takes the next band from rest, and reports false if the reader has to wait first.
func (t *topSearch) cutBand() bool {
	live := t.reader.Bag(t.shard, t.bag).Live
	if t.reader.Waiting() {
		return false
	}
	band, rest := t.rest.Intersect(t.best.Wanted()), tuple.NoNumber
	if t.readsWhole = live <= uint64(readWholeFactor*t.best.Most); t.best.Field > 0 && !t.readsWhole {
		size := tuple.Ranking{Field: t.best.Field, Most: t.bandTuples, Lowest: t.best.Lowest}
		if band, rest = t.reader.CutBand(t.shard, t.bag, size, band, t.tails.Of(t.bag), &t.budget); t.reader.Waiting() {
			return false
		}
	}
	t.band, t.rest, t.bandTuples = band, rest, bandGrowth*min(t.bandTuples, int(live))
	return true
}

// narrow keeps the patterns to the values that are still wanted.
func (t *topSearch) narrow() {
	wanted := t.best.Wanted()
	if wanted != t.wanted {
		t.Pattern, t.wanted = t.asked.Within(t.best.Field, wanted), wanted
	}
	if narrowed := t.band.Intersect(wanted); t.inBand == nil || narrowed != t.narrowed {
		t.inBand, t.narrowed = t.asked.Within(t.best.Field, narrowed), narrowed
	}
}
