package exporter

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/tabular"
)

// Ranking keeps the best tuples by one field, in memory for twice as many. NaN is
// worst, and ties go by the tuples' bytes, so that the order of arrival does not matter.
type Ranking struct {
	keep, field int
	lowest      bool
	best        []ranked
	cutoff      *ranked // the worst that is still among the best, once there are enough
	fields      []tuple.Field
}

type ranked struct {
	rank     uint64 // of the number as a float; lower is better
	rounding int64  // orders the large ints that round to one float
	tuple    []byte
}

func compare(a, b ranked) int {
	if order := cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.rounding, b.rounding)); order != 0 {
		return order
	}
	return bytes.Compare(a.tuple, b.tuple)
}

// NewRanking keeps the highest or lowest matches of p by a field, counted from 0.
func NewRanking(p *tuple.Pattern, keep, field int, lowest bool) (*Ranking, error) {
	switch {
	case keep < 1 || keep > limits.TopTuples:
		return nil, fmt.Errorf("the number of tuples to keep must be from 1 to %d", limits.TopTuples)
	case field < 0 || field >= len(p.Fields):
		return nil, fmt.Errorf("the pattern has fields 0 to %d, and no field %d", len(p.Fields)-1, field)
	case p.Fields[field].Kind != tuple.Int && p.Fields[field].Kind != tuple.Float:
		return nil, fmt.Errorf("field %d must be ?int or ?float to rank by it; fields count from 0", field)
	}
	return &Ranking{keep: keep, field: field, lowest: lowest}, nil
}

// rank maps ints and floats alike to keys of the same or the opposite order.
func (r *Ranking) rank(f *tuple.Field) (rank uint64, rounding int64) {
	x := f.Float()
	if n := int64(f.Bits); f.Kind == tuple.Int {
		x = float64(n)
		rounding = n - math.MaxInt64 - 1
		if x < 1<<63 {
			rounding = n - int64(x)
		}
	}
	rank = math.Float64bits(x)
	switch {
	case math.IsNaN(x):
		return math.MaxUint64, 0
	case math.Signbit(x):
		rank = ^rank
	default:
		rank ^= 1 << 63
	}
	if r.lowest {
		return rank, rounding
	}
	return ^rank, -rounding
}

func (r *Ranking) offer(batch []byte) (err error) {
	var rest []byte
	for ; len(batch) > 0; batch = rest {
		if r.fields, rest, err = tuple.Read(batch, r.fields); err != nil {
			return err
		}
		rank, rounding := r.rank(&r.fields[r.field])
		candidate := ranked{rank, rounding, batch[:len(batch)-len(rest)]}
		if r.cutoff != nil && compare(candidate, *r.cutoff) >= 0 {
			continue
		}
		candidate.tuple = bytes.Clone(candidate.tuple)
		r.best = append(r.best, candidate)
		if len(r.best) == 2*r.keep {
			r.trim()
			r.cutoff = new(r.best[r.keep-1])
		}
	}
	return nil
}

func (r *Ranking) trim() {
	slices.SortFunc(r.best, compare)
	r.best = r.best[:min(len(r.best), r.keep)]
}

// noteDiscards follows a ranking, and says if a cap has discarded a tuple that belongs in it.
func (e Export) noteDiscards(ctx context.Context) error {
	if !e.HasDiscards {
		return nil
	}
	r := e.Ranking
	order := tuple.Ranking{Field: r.field, Lowest: r.lowest}
	var best []byte
	for _, bag := range e.bags() {
		reply, err := e.Space.Call(ctx, wire.Request{Op: wire.OpTop, Pattern: bag, Field: uint32(r.field), Lowest: r.lowest})
		if err != nil {
			return err
		}
		best = order.BetterValue(best, reply.BestDiscarded)
	}
	if best == nil {
		return nil
	}
	value := tuple.FieldAt(best, 0)
	rank, rounding := r.rank(&value)
	if sure := sort.Search(len(r.best), func(i int) bool {
		return compare(ranked{r.best[i].rank, r.best[i].rounding, nil}, ranked{rank, rounding, nil}) > 0
	}); sure < r.keep {
		e.Note(notation.DiscardNote(order, best, sure))
	}
	return nil
}

// writeTo writes the best first.
func (r *Ranking) writeTo(w tabular.Writer) (count uint64, err error) {
	r.trim()
	var batch []byte
	for i, entry := range r.best {
		batch = append(batch, entry.tuple...)
		if len(batch) >= limits.BatchBytes || i == len(r.best)-1 {
			if err := w.WriteBatch(batch); err != nil {
				return 0, err
			}
			batch = nil
		}
	}
	return uint64(len(r.best)), nil
}
