package routing

import (
	"bytes"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/rule"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// checkNumbers is for a finish's update with Numbers that has passed the other checks. It returns the update for its shard.
func (r *Router) checkNumbers(u wire.Update, to *Route) ([]wire.Update, error) {
	if r.placement.SplitsNumbers {
		return nil, errcode.New(errcode.Invalid, "this space is from before release 0.4, and keeps ints and floats apart; give the result's types with --results")
	}
	if !isRule(&u) {
		return nil, errcode.New(errcode.Invalid, "an update with numbers must be the add or keep-best of one whole result, and name all its ints and floats")
	}
	if !rule.HasRoom(rule.Result(&u)) {
		return nil, errcode.New(errcode.TooLarge, "with floats for its ints, the result would be over the limit of %d bytes", limits.TupleBytes)
	}
	u.Numbers &^= 1 << to.keyField // 7 and 7.0 are different keys, on different shards
	return []wire.Update{u}, nil
}

func isRule(u *wire.Update) bool {
	if !u.MayHaveOperands() || len(u.Initial) == 0 || tuple.Size(u.Operand) != len(u.Operand) {
		return false
	}
	result := rule.Result(u)
	made := rule.Update(u.Kind, int(u.Field), result)
	return u.Numbers == rule.Numbers(result) && bytes.Equal(u.Pattern, made.Pattern) && bytes.Equal(u.Initial, made.Initial)
}
