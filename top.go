package shardline

import (
	"context"

	"github.com/shardline/shardline/internal/client/ranking"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Ranking says which matches [Client.Top] returns.
type Ranking struct {
	// Field is the int or float to rank by, counted from 0.
	Field int
	// Max is how many to return, from 1 to 65,536.
	Max int
	// Lowest makes the lowest values the best.
	Lowest bool
	// StrictTypes does not look for better tuples that differ by int against float, whose shards may be down.
	StrictTypes bool
}

// Top returns the best waiting matches, best first, and removes none. It skips NaN, and puts the
// oldest of equals first. Like [Client.Scan], it is not one instant.
//
// [Any] in the ranked field ranks ints and floats together. If one of the best would be left out
// only because it has -11 for -11.0 or the reverse, Top returns [ErrInvalid].
func (c *Client) Top(ctx context.Context, p Pattern, r Ranking) ([]Tuple, error) {
	switch {
	case r.Field < 0 || r.Field >= len(p):
		return nil, errcode.New(errcode.Invalid, "the pattern has no field %d; fields count from 0", r.Field)
	case r.Max > limits.BatchTuples:
		return nil, errcode.New(errcode.TooLarge, "the best %d are more than the limit of %d", r.Max, limits.BatchTuples)
	}
	most, err := batchMax(r.Max, limits.BatchTuples)
	if err != nil {
		return nil, err
	}
	pattern, err := parsePattern(p)
	if err != nil {
		return nil, err
	}
	request := wire.Request{Op: wire.OpTop, Pattern: pattern.Encoded, Field: uint32(r.Field), Max: most, Lowest: r.Lowest}
	best, err := ranking.Matches(request, r.StrictTypes, func(part wire.Request) (wire.Reply, error) { return c.call(ctx, &part) })
	if err != nil {
		return nil, err
	}
	return decodeAll(best)
}
