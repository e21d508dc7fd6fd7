package store

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/protocol/tuple"
)

// marksPerRun is about how finely CutBand samples each run.
const marksPerRun = 64

// mark stands for some entries of a run, the worst of which has this rank.
type mark struct {
	rank   tuple.Ordinal
	tuples int
}

// CutBand splits values into a band of the best, which about best.Most of a bag's tuples are in, and the rest. It waits
// for the order of the field to cover the numbers before end, and the result is void if r is Waiting. Where
// no order is to be had, the band is all of values.
func (r *Reader) CutBand(s *Shard, k BagKey, best tuple.Ranking, values tuple.Interval, end uint64, budget *int) (band, rest tuple.Interval) {
	if !r.hasBag(s, k) {
		return values, tuple.NoNumber
	}
	defer r.endCall()
	x := r.orderFor(s.liveBag(k), best.Field, end, budget)
	if x == nil {
		return values, tuple.NoNumber
	}
	var marks []mark
	var missing []pageOf
	for _, run := range x.runs[x.place(x.bag.head):] {
		marks, missing = run.appendMarks(marks, missing, best, values)
	}
	if r.hasAwaitedMarks = len(missing) > 0 && !r.hasAwaitedMarks; r.hasAwaitedMarks {
		r.await(s.engine, k, 0, x.readPages(missing, x.diskKey(kindPage)))
		return values, tuple.NoNumber
	}
	*budget -= len(marks)
	slices.SortFunc(marks, func(a, b mark) int { return cmp.Compare(a.rank, b.rank) })
	lacking := best.Most
	for _, m := range marks {
		if lacking -= m.tuples; lacking > 0 {
			continue
		}
		last := best.Rank(m.rank)
		if best.Lowest {
			return tuple.Interval{Low: values.Low, High: last}, values.Above(last)
		}
		return tuple.Interval{Low: last, High: values.High}, values.Below(last)
	}
	return values, tuple.NoNumber
}

// orderFor returns the order of a field if that leaves little to scan before end. A top always reads a whole
// bag that has none, so a large one earns it at once.
func (r *Reader) orderFor(b *bag, field int, end uint64, budget *int) *index {
	if b == nil || b.weight() <= b.shard().engine.tuning.shortScan/16 {
		return nil
	}
	x, shortScan := b.useIndex(orderOf(field)), b.shard().engine.tuning.shortScan
	if x.outgrown() {
		x.clear()
	}
	if !x.built() {
		if x.earn(b.weight(), min(2*b.live, 2*shortScan)); !x.built() {
			return nil
		}
	}
	x.noteSearch()
	if x.catchesUpOnLoop(r) {
		f := search{reader: r, bag: b, budget: *budget}
		x.catchUp(&f)
		*budget = f.budget
	}
	if !r.Waiting() && (max(min(end, b.sealedEnd()), x.covered)-x.covered)*b.scanCost() > shortScan {
		x.await(r)
		return nil
	}
	return x
}

// appendMarks describes the best.Most best entries among values. A page has just one mark if
// that is fine enough, or if it is missing from memory.
func (r *run) appendMarks(marks []mark, missing []pageOf, best tuple.Ranking, values tuple.Interval) ([]mark, []pageOf) {
	first, stop := r.pagesOf(values)
	step, lacking := 1+best.Most/marksPerRun, best.Most
	add := func(key tuple.Ordinal, tuples int) {
		marks, lacking = append(marks, mark{best.Rank(key), tuples}), lacking-tuples
	}
	for n := 0; n < stop-first && lacking > 0; n++ {
		p := bestFirst(best, first, stop, n)
		page, keys := r.page(p), r.fences[p].keys
		if r.isDead(p) {
			continue
		}
		if isFineEnough := 4*step > r.pageSize; page == nil || isFineEnough {
			if !isFineEnough {
				missing = append(missing, pageOf{r, p})
			}
			if keys.Intersect(values) == keys {
				add(best.Rank(max(best.Rank(keys.Low), best.Rank(keys.High))), r.liveIn(p))
			}
			continue
		}
		from, end := within(page, values)
		var last tuple.Ordinal
		tuples := 0
		for m := 0; m < end-from && lacking > 0; m++ {
			if i := bestFirst(best, from, end, m); !r.dead.has(p*r.pageSize + i) {
				last, tuples = page[i].key, tuples+int(page[i].span)
			}
			if tuples >= min(step, lacking) || tuples > 0 && m == end-from-1 {
				add(last, tuples)
				tuples = 0
			}
		}
	}
	return marks, missing
}

// bestFirst returns the nth best of the places [first, stop), which are in order of value.
func bestFirst(best tuple.Ranking, first, stop, n int) int {
	if best.Lowest {
		return first + n
	}
	return stop - 1 - n
}

// liveIn counts the entries of a page that are not known to be dead.
func (r *run) liveIn(p int) (live int) {
	first, stop := r.bounds(p)
	for from, end := r.dead.liveRun(first, stop); from < end; from, end = r.dead.liveRun(end, stop) {
		live += end - from
	}
	return live
}
