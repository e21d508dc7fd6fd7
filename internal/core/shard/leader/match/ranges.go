package match

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Groups whose patterns differ only in their ranges cannot be found by a map lookup. They share a
// rangeSet, which sorts a batch's values once and then looks each group's interval up among them.
//
// Ranges may also overlap, so that one tuple matches thousands of groups. Each gets a lead, but only the
// one that has waited longest is woken. The others wake if the tuple is still free after its turn.

// rangeSet is the groups of a class with ranges that bind the same values.
type rangeSet struct {
	key    string
	groups []*group
	// intervals has each group's last range, and hull covers all that it has ever had.
	intervals []tuple.Interval
	hull      tuple.Interval
	// values are those of the batch that is being matched.
	values []batchValue
}

// batchValue is the ranged field of a batch's index'th tuple, which begins at offset.
type batchValue struct {
	tuple.Ordinal
	index, offset int32
}

// appendRangeKey appends what tells apart the groups of a rangeSet.
func appendRangeKey(dst []byte, fields []tuple.Field) []byte {
	for i := range fields {
		if fields[i].IsRange() {
			v := fields[i].Interval()
			dst = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, uint64(v.Low)), uint64(v.High))
		}
	}
	return dst
}

func lastRange(p *tuple.Pattern) *tuple.FieldRange { return &p.Ranges[len(p.Ranges)-1] }

// addRanged puts a new group in the set of those that bind the values with this key.
func (c *class) addRanged(g *group, boundKey []byte) {
	set := c.sets[string(boundKey)]
	if set == nil {
		set = &rangeSet{key: string(boundKey), hull: tuple.NoNumber}
		c.sets[set.key] = set
	}
	v := lastRange(g.Pattern).Interval
	g.set, g.inSet = set, len(set.groups)
	set.groups, set.intervals, set.hull = append(set.groups, g), append(set.intervals, v), set.hull.Including(v)
}

func (c *class) removeRanged(g *group) {
	set, last := g.set, len(g.set.groups)-1
	set.groups[g.inSet], set.intervals[g.inSet] = set.groups[last], set.intervals[last]
	set.groups[last].inSet, set.groups[last] = g.inSet, nil
	set.groups, set.intervals = set.groups[:last], set.intervals[:last]
	if last == 0 {
		delete(c.sets, set.key)
	}
}

// eachRanged is eachMatch for a class with ranges. It visits a group at most once.
func (w *waiters) eachRanged(class *class, batch []byte, visit matchVisitor) {
	field, bound := lastRange(class.pattern).Field, class.pattern.Bound&^1
	var touched []*rangeSet
	set, layout := class.sets[""], tuple.Layout{}
	for index, offset := 0, 0; offset < len(batch); index, offset = index+1, offset+layout.Size(batch[offset:]) {
		if bound != 0 {
			w.fields = tuple.Fields(batch[offset:], w.fields)
			w.key = tuple.AppendBoundKey(w.key[:0], w.fields, bound)
			set = class.sets[string(w.key)]
		}
		if value := tuple.OrdinalAt(batch[offset:], field); set != nil && set.hull.Has(value) {
			set.values = append(set.values, batchValue{value, int32(index), int32(offset)})
			if len(set.values) == 1 {
				touched = append(touched, set)
			}
		}
	}
	for _, set := range touched {
		set.visitMatches(batch, visit)
		set.values = nil
	}
}

// comparedValues is how many of a group's values are looked through for its first match in a batch.
var comparedValues = threshold.Of(32, 2)

func (s *rangeSet) visitMatches(batch []byte, visit matchVisitor) {
	values := s.values
	slices.SortFunc(values, func(a, b batchValue) int { return cmp.Compare(a.Ordinal, b.Ordinal) })
	lowest, highest := values[0].Ordinal, values[len(values)-1].Ordinal
	for i, v := range s.intervals {
		if v.High < lowest || v.Low > highest {
			continue
		}
		g, first, skipped := s.groups[i], batchValue{index: math.MaxInt32}, int32(math.MaxInt32)
		from, _ := slices.BinarySearchFunc(values, v.Low, func(a batchValue, low tuple.Ordinal) int { return cmp.Compare(a.Ordinal, low) })
		for at := from; at < len(values) && values[at].Ordinal <= v.High; at++ {
			if first.index < math.MaxInt32 && at-from >= comparedValues {
				skipped = 0
				break
			}
			if value := values[at]; value.index < first.index && (len(g.Pattern.Ranges) == 1 || g.Pattern.InRanges(batch[value.offset:])) {
				first, skipped = value, value.index
			}
		}
		if first.index < math.MaxInt32 {
			visit(g, batch[first.offset:], uint64(skipped))
		}
	}
}

// contested is a tuple that takers with ranges have a lead to, but have not been woken for.
type contested struct {
	bag store.BagKey
	seq uint64
}

// A batch of up to fewTuples is announced tuple by tuple, once more than fewRanges groups have ranges.
// A larger one wakes every group that it matches, which costs about as much for each tuple.
var fewTuples, fewRanges = threshold.Of(16, 3), threshold.Of(8, 1)

// announceRun is announce for count tuples with consecutive numbers.
func (l *Leader) announceRun(bag store.BagKey, first uint64, count int, batch []byte) {
	w := &l.waiters
	if w.rangedGroups <= fewRanges || count > fewTuples {
		l.announce(bag, first, batch)
		return
	}
	batch = tuple.Rows(batch)
	for seq := first; len(batch) > 0; seq++ {
		var lone []byte
		var oldest *group
		lone, batch = tuple.Cut(batch)
		rivals, oldestArrival := 0, uint64(math.MaxUint64)
		w.eachMatch(bag, lone, func(g *group, match []byte, _ uint64) {
			g.tell(bag, seq, match)
			switch {
			case g.takers.Len() == 0 || g.isAwake:
			case g.set == nil:
				l.wake(g)
			default:
				rivals++
				if g.oldest() < oldestArrival {
					oldest, oldestArrival = g, g.oldest()
				}
			}
		})
		if rivals > 0 {
			l.wake(oldest)
		}
		if rivals > 1 {
			w.contested = append(w.contested, contested{bag, seq})
		}
	}
}

// wakeRivals wakes all the takers of those tuples that are still free. One that is reserved is
// announced again if it is not taken.
func (l *Leader) wakeRivals(tuples []contested) {
	for _, c := range tuples {
		if l.reservations.bags[c.bag].has(c.seq) {
			continue
		}
		if free, count := l.Store.Read(c.bag, c.seq, c.seq+1, nil); count > 0 {
			l.announce(c.bag, c.seq, free)
		}
	}
}
