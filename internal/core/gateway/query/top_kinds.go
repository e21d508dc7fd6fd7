package query

import (
	"math/bits"
	"slices"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A sum may become a float at any time. So a top with Numbers has each shard search all mixes of ints and floats as of one instant.

// checkNumbers gives the top a pattern for each mix, and the one that covers them, if it can join them.
func (o *top) checkNumbers() (err error) {
	own := o.Parsed.Fields
	if o.Numbers>>len(own) != 0 || bits.OnesCount64(o.Numbers) > wire.MostNumbers {
		return errcode.New(errcode.Invalid, "numbers must name at most %d fields of the pattern", wire.MostNumbers)
	}
	// The ranked field comes last, and so decides a tie first.
	var either []int
	for i := range slices.Backward(own) {
		if o.Numbers>>i&1 == 1 && i != int(o.Field) {
			either = append(either, i)
		}
	}
	if o.Numbers>>o.Field&1 == 1 {
		either = append(either, int(o.Field))
	}
	mixes, cover := [][]tuple.Field{own}, slices.Clone(own)
	for _, i := range either {
		if !own[i].Wild || !own[i].Kind.IsNumber() {
			return errcode.New(errcode.Invalid, "numbers names field %d, which is no wildcard for an int or a float", i)
		}
		for _, mix := range mixes {
			other := slices.Clone(mix)
			other[i].Kind = tuple.Int + tuple.Float - own[i].Kind
			mixes = append(mixes, other)
		}
		cover[i] = tuple.Field{Kind: tuple.Any, Wild: true}
	}
	if len(either) == 0 || o.Placement.SplitsNumbers || len(mixes)*len(o.Pattern) > limits.BatchBytes {
		return nil
	}
	for _, mix := range mixes[1:] {
		pattern, err := tuple.ParsePattern(tuple.AppendFields(nil, mix))
		if err != nil {
			return err
		}
		o.patterns = append(o.patterns, pattern)
	}
	o.either = either
	o.cover, err = tuple.ParsePattern(tuple.AppendFields(nil, cover))
	return err
}

// offer gives a tuple to the Best of its pattern.
func (o *top) offer(t []byte) bool {
	index := 0
	for bit, field := range o.either {
		if tuple.FieldAt(t, field).Kind != o.Parsed.Fields[field].Kind {
			index |= 1 << bit
		}
	}
	return o.bests[index].Offer(t)
}
