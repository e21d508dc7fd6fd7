package exporter

import (
	"context"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/tabular"
)

// keepExactInts narrows a bag to the ints that the pattern's columns of floats hold exactly, and tells the user if it has others.
// It returns nil if no such int can match.
func (e *Export) keepExactInts(ctx context.Context, bag []tuple.Field) ([]tuple.Field, error) {
	const most = tabular.MostExactInt
	for i, wanted := range e.Pattern.Fields {
		if bag == nil || bag[i].Kind == wanted.Kind {
			continue
		}
		for _, beyond := range [][]tuple.Field{narrowed(bag, i, math.MinInt64, -most-1), narrowed(bag, i, most+1, math.MaxInt64)} {
			if beyond == nil {
				continue
			}
			reply, err := e.Space.Call(ctx, wire.Request{Op: wire.OpRdp, Pattern: tuple.AppendFields(nil, beyond)})
			if err != nil {
				return nil, err
			}
			if len(reply.Tuples) > 0 {
				e.noteLeftOut(reply.Tuples, "the folder's column of floats would round their ints")
			}
		}
		bag = narrowed(bag, i, -most, most)
	}
	return bag, nil
}

// narrowed returns the bag with a wildcard for ints that also keeps within low and high, or nil if its own range lies outside them.
func narrowed(bag []tuple.Field, field int, low, high int64) []tuple.Field {
	var bounds tuple.Bounds
	if bag[field].IsRange() {
		bounds = bag[field].Bounds()
	}
	tighten := func(strict, inclusive tuple.Comparison, limit int64, outward int) {
		own, bound := &bounds[strict], tuple.Field{Kind: tuple.Int, Bits: uint64(limit)}
		if own.Kind == tuple.Any {
			own = &bounds[inclusive]
		}
		if own.Kind == tuple.Any || tuple.CompareNumbers(own, &bound)*outward > 0 {
			bounds[strict], bounds[inclusive] = tuple.Field{}, bound
		}
	}
	tighten(tuple.Gt, tuple.Ge, low, -1)
	tighten(tuple.Lt, tuple.Le, high, 1)
	within, err := tuple.NewRange(tuple.Int, &bounds)
	if err != nil {
		return nil
	}
	return slices.Replace(slices.Clone(bag), field, field+1, within)
}
