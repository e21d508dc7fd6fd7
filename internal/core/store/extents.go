package store

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"
	"unsafe"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// extent is the minimum and maximum of one field in a sealed stretch of a bag, which is usually a
// block. It leaves out NaN. Such a stretch only ever loses tuples, so an extent stays true.
type extent struct {
	stretch
	values tuple.Interval
}

// stretch is the sequence numbers in [from, end).
type stretch struct{ from, end uint64 }

const extentBytes = int64(unsafe.Sizeof(extent{}))

// extents are those that sifting has found for one field of a bag. They are in order and do not overlap.
// Where there is none, any value may be. Like an index they are local, and they never reach the disk.
type extents struct {
	bag      *bag
	field    int
	list     []extent
	lastUsed time.Duration
	charge   charge
}

// extentsOf returns nil if the field has none.
func (b *bag) extentsOf(field int) *extents {
	for _, x := range b.extents {
		if x.field == field {
			x.lastUsed = b.shard().engine.env.Now()
			return x
		}
	}
	return nil
}

// after returns the place of the first extent that ends after seq.
func (x *extents) after(seq uint64) int {
	return sort.Search(len(x.list), func(i int) bool { return x.list[i].end > seq })
}

// extentsPerCost is how many extents can be passed for one unit of budget.
const extentsPerCost = 16

// next returns the first stretch at or after seq that may hold a wanted value.
func (x *extents) next(seq uint64, wanted tuple.Interval, budget *int) stretch {
	first := x.after(seq)
	i := first
	for ; i < len(x.list) && x.list[i].from <= seq && x.list[i].values.Intersect(wanted).IsEmpty(); i++ {
		seq = x.list[i].end
	}
	*budget -= (i - first) / extentsPerCost
	switch {
	case i == len(x.list):
		return stretch{seq, math.MaxUint64}
	case x.list[i].from > seq:
		return stretch{seq, x.list[i].from}
	}
	return stretch{seq, x.list[i].end}
}

// nextStretch returns the first stretch at or after seq that the extents do not rule out for p.
func (b *bag) nextStretch(p *tuple.Pattern, seq uint64, budget *int) stretch {
	ranges, agreed := p.LaterRanges(), 0
	found := stretch{seq, math.MaxUint64}
	for i := 0; agreed < len(ranges); i, agreed = (i+1)%len(ranges), agreed+1 {
		x := b.extentsOf(ranges[i].Field)
		if x == nil {
			continue
		}
		if next := x.next(found.from, ranges[i].Interval, budget); next.from > found.from {
			found, agreed = next, 0
		} else {
			found.end = min(found.end, next.end)
		}
	}
	return found
}

// addExtents puts fresh extents of a field, which are in order, in the place of what was known there.
func (b *bag) addExtents(field int, fresh []extent) {
	e, x := b.shard().engine, b.extentsOf(field)
	if x == nil {
		x = &extents{bag: b, field: field, lastUsed: e.env.Now()}
		b.extents, e.extents = append(b.extents, x), append(e.extents, x)
	}
	for len(fresh) > 0 {
		joined := 1
		for joined < len(fresh) && fresh[joined].from == fresh[joined-1].end {
			joined++
		}
		x.replace(fresh[:joined:joined])
		fresh = fresh[joined:]
	}
	if drained := x.after(b.head); drained > len(x.list)/2 {
		x.list = slices.Clone(x.list[drained:])
	}
	if int64(len(x.list)) > max(e.tuning.cacheBytes/4/extentBytes, fewestExtents) {
		x.coarsen()
	}
	x.account()
}

func (x *extents) account() {
	x.bag.shard().recharge(&x.charge, indexOverhead+extentBytes*int64(cap(x.list)), false)
}

// fewestExtents is how many a field may have however small the cache is.
const fewestExtents = 64

// replace takes extents with no holes between them.
func (x *extents) replace(run []extent) {
	from, end := run[0].from, run[len(run)-1].end
	first, stop := x.after(from), x.after(end)
	if stop < len(x.list) && x.list[stop].from < end {
		run = append(run, extent{stretch{end, x.list[stop].end}, x.list[stop].values})
		stop++
	}
	if first < stop && x.list[first].from < from {
		run = slices.Insert(run, 0, extent{stretch{x.list[first].from, from}, x.list[first].values})
	}
	x.list = slices.Replace(x.list, first, stop, run...)
}

// coarsen halves the list by joining neighbours. One that has a hole before it is forgotten.
func (x *extents) coarsen() {
	halved := make([]extent, 0, len(x.list)/2+1)
	for pair := range slices.Chunk(x.list, 2) {
		joined, last := pair[0], pair[len(pair)-1]
		if last.from == joined.end {
			joined.end, joined.values = last.end, joined.values.Including(last.values)
		}
		halved = append(halved, joined)
	}
	x.list = halved
}

func (x *extents) release() {
	x.bag.shard().recharge(&x.charge, 0, false)
	x.list = nil
}

// expireExtents drops those that are unused, and then the idlest until they fill at most half of the cache.
// Those that are in use are only made coarse, since a top that loses them meets every better value one by one.
func (e *Engine) expireExtents() {
	slices.SortStableFunc(e.extents, func(a, b *extents) int { return cmp.Compare(b.lastUsed, a.lastUsed) })
	var kept int64
	e.extents = slices.DeleteFunc(e.extents, func(x *extents) bool {
		b, idle, fits := x.bag, e.env.Now()-x.lastUsed, kept <= e.tuning.cacheBytes/4
		if b.place != nil && b.live > 0 && (fits && idle <= e.tuning.storedLife || idle < upkeepTicks*env.TickInterval) {
			for !fits && len(x.list) > fewestExtents {
				x.coarsen()
				x.account()
			}
			kept += x.charge.bytes
			return false
		}
		x.release()
		b.extents = slices.DeleteFunc(b.extents, func(other *extents) bool { return other == x })
		return true
	})
}

// IsLarge reports whether a bag has so many tuples that a search of it gains by extents. If the bag
// must first be read, r is Waiting.
func (r *Reader) IsLarge(s *Shard, k BagKey) bool {
	return r.hasBag(s, k) && s.Bag(k).Live > 2*s.engine.tuning.shortScan
}

// rankedExtents bounds the sorting in CutBand, which takes a sample if it is asked for more.
const rankedExtents = 256

// CutBand splits values into a band of the best, which about best.Most of a bag's blocks reach into, and the rest.
// Blocks that reach the best of values do not count, since any band reads them.
func (s *Shard) CutBand(k BagKey, best tuple.Ranking, values tuple.Interval, budget *int) (band, rest tuple.Interval) {
	var list []extent
	if b := s.bags[k]; b != nil && b.extentsOf(best.Field) != nil {
		x := b.extentsOf(best.Field)
		list = x.list[x.after(b.head):]
	}
	step := 1 + best.Most/rankedExtents
	most, cut := best.Most/step, tuple.Ordinal(math.MaxUint64)
	bound := min(best.Rank(values.Low), best.Rank(values.High))
	var ranks []tuple.Ordinal
	for i := 0; i < len(list); i += step {
		v := list[i].values.Intersect(values)
		if rank := min(best.Rank(v.Low), best.Rank(v.High)); bound < rank && rank < cut && !v.IsEmpty() {
			ranks = append(ranks, rank)
			if len(ranks) == 2*most {
				slices.Sort(ranks)
				ranks, cut = ranks[:most], ranks[most-1]
			}
		}
	}
	*budget -= len(list) / step / extentsPerCost
	if len(ranks) < most {
		return values, tuple.NoNumber
	}
	slices.Sort(ranks)
	last := best.Rank(ranks[most-1])
	if best.Lowest {
		return tuple.Interval{Low: values.Low, High: last}, values.Above(last)
	}
	return tuple.Interval{Low: last, High: values.High}, values.Below(last)
}
