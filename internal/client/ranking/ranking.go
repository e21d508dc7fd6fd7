// Package ranking ranks ints and floats together. A node ranks one kind at a time, but
// scripts print -11 for -11.0, which puts the best result in another bag.
package ranking

import (
	"math/big"
	"slices"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/mismatch"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Call sends an OpTop.
type Call func(wire.Request) (wire.Reply, error)

// Matches is [All], but refuses if one of the best does not match the request's pattern.
func Matches(request wire.Request, call Call) ([]byte, error) {
	best, err := All(request, call)
	if err != nil {
		return nil, err
	}
	wanted := tuple.MustParsePattern(request.Pattern)
	for _, t := range split(best) {
		if !wanted.Matches(t) {
			return nil, errcode.New(errcode.Invalid, "%.200s is among the best, but differs from %s by int against float; a ? in that field ranks both",
				notation.Text(t), notation.Text(request.Pattern))
		}
	}
	return best, nil
}

// All answers an OpTop with the best of its matches, and of the tuples that have the other
// kind of number in the ranked field or an int in place of any ?float.
func All(request wire.Request, call Call) ([]byte, error) {
	wanted, err := tuple.ParsePattern(request.Pattern)
	if err != nil {
		return nil, err
	}
	if field := int(request.Field); field >= len(wanted.Fields) || !mayBeEitherKind(wanted.Fields[field]) {
		reply, err := call(request)
		return reply.Tuples, err
	}
	loose := slices.Clone(wanted.Fields)
	for i, field := range loose {
		if i != int(request.Field) && field.Wild && !field.IsRange() && field.Kind == tuple.Float {
			loose[i].Kind = tuple.Any
		}
	}
	best, err := bothKinds(request, loose, call)
	isForeign := func(t []byte) bool { return !wanted.Matches(t) && !mismatch.DiffersByNumberType(wanted, t) }
	if slices.ContainsFunc(best, isForeign) {
		best, err = bothKinds(request, slices.Clone(wanted.Fields), call)
	}
	return slices.Concat(best...), err
}

func mayBeEitherKind(f tuple.Field) bool { return f.Wild && (f.Kind.IsNumber() || f.Kind == tuple.Any) }

// bothKinds puts the pattern's own kind first among equals. It changes pattern.
func bothKinds(request wire.Request, pattern []tuple.Field, call Call) (best [][]byte, err error) {
	kinds := []tuple.Kind{tuple.Float, tuple.Int}
	if pattern[request.Field].Kind == tuple.Int {
		slices.Reverse(kinds)
	}
	type scored struct {
		tuple []byte
		score *big.Float // which holds either kind exactly
	}
	var all []scored
	for _, kind := range kinds {
		pattern[request.Field].Kind = kind
		request.Pattern = tuple.AppendFields(nil, pattern)
		reply, err := call(request)
		if err != nil {
			return nil, err
		}
		for _, t := range split(reply.Tuples) {
			score := scoreOf(tuple.Fields(t, nil)[request.Field])
			if !request.Lowest {
				score.Neg(score)
			}
			all = append(all, scored{t, score})
		}
	}
	slices.SortStableFunc(all, func(a, b scored) int { return a.score.Cmp(b.score) })
	for _, s := range all[:min(len(all), int(max(request.Max, 1)))] {
		best = append(best, s.tuple)
	}
	return best, nil
}

// scoreOf needs no care for NaN, which nodes skip.
func scoreOf(f tuple.Field) *big.Float {
	if f.Kind == tuple.Int {
		return new(big.Float).SetInt64(int64(f.Bits))
	}
	return big.NewFloat(f.Float())
}

func split(batch []byte) (tuples [][]byte) {
	for len(batch) > 0 {
		var first []byte
		first, batch = tuple.Cut(batch)
		tuples = append(tuples, first)
	}
	return tuples
}
