package tuple

import (
	"bytes"
	"cmp"
	"container/heap"
	"slices"

	"github.com/shardline/shardline/internal/protocol/limits"
)

// Ranking asks for the Most tuples whose Field, a number, is highest or else Lowest.
type Ranking struct {
	Field, Most int
	Lowest      bool
}

// Best keeps the best of the tuples that it is offered. Among equals, the first to be offered wins.
//
// If they are over limits.TopBytes, it keeps only the best few that are over it too. The others cannot be in an answer
// that fits, since these are all better. So after the last offer, Bytes is over the limit just if the answer would be.
type Best struct {
	Ranking
	kept          worstFirst
	every, wanted Interval
	bytes         int
	offered       uint64
	// worst is the rank of the worst tuple that is kept.
	worst Ordinal
}

// NewBest returns an empty Best for a field of this kind.
func NewBest(r Ranking, kind Kind) *Best {
	return &Best{Ranking: r, every: EveryNumber(kind), wanted: EveryNumber(kind)}
}

// Wanted returns the values that could still be among the best. It only narrows, and never has NaN.
func (b *Best) Wanted() Interval { return b.wanted }

// Rivals reports whether a tuple with this value may be among the best, now or later. It also holds after Batch.
func (b *Best) Rivals(value Ordinal) bool { return b.wanted.Has(value) || b.Rank(value) <= b.worst }

// negativeZero is the ordinal just below that of 0.0. No float has it, and as a bound it would be read back as 0.0.
const negativeZero = Ordinal(signBit - 1)

// Narrow returns an encoded pattern for those matches of p that could still be among the best, or else p's own.
func (b *Best) Narrow(p *Pattern) []byte {
	field := p.Fields[b.Field]
	wanted := b.wanted
	if field.IsRange() {
		wanted = wanted.Intersect(field.Interval())
	}
	if field.Kind == Float && wanted.High == negativeZero {
		wanted.High--
	}
	if !field.Wild || wanted.IsEmpty() || b.wanted == EveryNumber(field.Kind) {
		return p.Encoded
	}
	within, err := NewRange(field.Kind, &Bounds{
		Ge: {Kind: field.Kind, Bits: wanted.Low.bits(field.Kind)}, Le: {Kind: field.Kind, Bits: wanted.High.bits(field.Kind)},
	})
	fields := slices.Clone(p.Fields)
	fields[b.Field] = within
	if encoded := AppendFields(nil, fields); err == nil && checkSize(len(encoded)) == nil {
		return encoded
	}
	return p.Encoded
}

// Bytes is the size of the tuples that are kept.
func (b *Best) Bytes() int { return b.bytes }

// IsFull reports whether a tuple must beat one of those that are kept.
func (b *Best) IsFull() bool { return len(b.kept) == b.Most || b.bytes > limits.TopBytes }

// Restart drops the tuples. If b was full, it goes on wanting only values that are as good as the worst of them.
func (b *Best) Restart() {
	if b.IsFull() {
		worst := b.Rank(b.kept[0].rank)
		if b.Lowest {
			b.wanted = Interval{Low: b.every.Low, High: worst}
		} else {
			b.wanted = Interval{Low: worst, High: b.every.High}
		}
	}
	b.kept, b.bytes = nil, 0
}

// Offer copies a checked tuple if it is among the best so far, and reports whether it is.
func (b *Best) Offer(t []byte) bool {
	value := OrdinalAt(t, b.Field)
	if !b.wanted.Has(value) {
		return false
	}
	b.offered++
	entry := ranked{b.Rank(value), b.offered, bytes.Clone(t)}
	b.bytes += len(t)
	if len(b.kept) < b.Most {
		heap.Push(&b.kept, entry)
	} else {
		b.bytes, b.kept[0] = b.bytes-len(b.kept[0].tuple), entry
		heap.Fix(&b.kept, 0)
	}
	for b.bytes-len(b.kept[0].tuple) > limits.TopBytes {
		b.bytes -= len(heap.Pop(&b.kept).(ranked).tuple)
	}
	b.worst = b.kept[0].rank
	switch worst := b.Rank(b.worst); {
	case !b.IsFull():
	case b.Lowest:
		b.wanted = b.wanted.Below(worst)
	default:
		b.wanted = b.wanted.Above(worst)
	}
	return true
}

// Rank turns a value into a number that is lower for better values, and back.
func (r *Ranking) Rank(value Ordinal) Ordinal {
	if r.Lowest {
		return value
	}
	return ^value
}

// Batch returns the tuples, best first, and ends the use of b.
func (b *Best) Batch() (batch []byte, count int) {
	slices.SortFunc(b.kept, ranked.compare)
	batch = make([]byte, 0, b.bytes)
	for _, entry := range b.kept {
		batch = append(batch, entry.tuple...)
	}
	return batch, len(b.kept)
}

// MergeBests is Batch for the best of several with one Ranking, whose fields may differ in kind. An earlier one wins a tie.
func MergeBests(bests []*Best) (batch []byte, count int) {
	if len(bests) == 1 {
		return bests[0].Batch()
	}
	for _, b := range bests {
		slices.SortFunc(b.kept, ranked.compare)
	}
	for r := bests[0].Ranking; count < r.Most && len(batch) <= limits.TopBytes; count++ {
		var next *Best
		for _, b := range bests {
			if len(b.kept) > 0 && (next == nil || r.beats(b.kept[0].tuple, next.kept[0].tuple)) {
				next = b
			}
		}
		if next == nil {
			break
		}
		batch, next.kept = append(batch, next.kept[0].tuple...), next.kept[1:]
	}
	return batch, count
}

func (r *Ranking) beats(a, b []byte) bool {
	return r.IsBetter(FieldAt(a, r.Field), FieldAt(b, r.Field))
}

// IsBetter compares two numbers of either kind.
func (r *Ranking) IsBetter(a, b Field) bool {
	order := CompareNumbers(&a, &b)
	return order != 0 && (order < 0) == r.Lowest
}

// BetterValue chooses between two tuples of one number, either of which may be nil. The first wins a tie.
func (r *Ranking) BetterValue(a, b []byte) []byte {
	if len(a) == 0 || len(b) > 0 && r.IsBetter(FieldAt(b, 0), FieldAt(a, 0)) {
		return b
	}
	return a
}

// Tuple returns one whose only field is this number.
func (o Ordinal) Tuple(kind Kind) []byte {
	return AppendFields(nil, []Field{{Kind: kind, Bits: o.bits(kind)}})
}

type ranked struct {
	rank    Ordinal
	arrival uint64
	tuple   []byte
}

func (a ranked) compare(b ranked) int {
	if a.rank != b.rank {
		return cmp.Compare(a.rank, b.rank)
	}
	return cmp.Compare(a.arrival, b.arrival)
}

// worstFirst is a heap.
type worstFirst []ranked

func (h *worstFirst) Len() int           { return len(*h) }
func (h *worstFirst) Less(i, j int) bool { return (*h)[i].compare((*h)[j]) > 0 }
func (h *worstFirst) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *worstFirst) Push(entry any)     { *h = append(*h, entry.(ranked)) }

func (h *worstFirst) Pop() any {
	last := len(*h) - 1
	entry := (*h)[last]
	*h = slices.Delete(*h, last, last+1)
	return entry
}
