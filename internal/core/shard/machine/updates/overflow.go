package updates

import (
	"math"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A finish has committed before its adds are applied, so one that overflows cannot be refused. The
// sum is parked instead, where nobody reads it as the total, and so is each delta from then on.

// overflowNote is the error of the parked parts. Stored notes are compared with it, so it must not change.
const overflowNote = "the sum does not fit a 64-bit int, so its parts are parked"

// hasOverflowed reports whether an add's sum is parked, so that it must not start anew.
func (st *State) hasOverflowed(target *base.Target) (overflowed bool) {
	if st.Version() < wire.Version3 {
		return false
	}
	parked, budget := target.Bag.In(wire.Parked), math.MaxInt
	st.Store.Find(parked, target.Pattern, 0, &budget, func(seq uint64, _ []byte) bool {
		overflowed = st.isPartOfSum(parked, seq)
		return !overflowed
	})
	return overflowed
}

func (st *State) isPartOfSum(parked store.BagKey, seq uint64) bool {
	var seen command.Outcome
	st.kernel.CopyMatch(parked, seq, nil, &seen)
	return len(seen.Notes) > 0 && seen.Notes[0].Error == overflowNote
}

// overflow refuses an add that does not fit, or parks its delta in a copy of sum.
func (st *State) overflow(target *base.Target, u *wire.Update, sum []byte, rule overflowRule) command.Outcome {
	if rule == refuseOverflow {
		return command.Refuse(errcode.New(errcode.Overflow, "the sum does not fit a 64-bit int"))
	}
	part := tuple.Fields(sum, nil)
	part[u.Field] = tuple.Fields(u.Operand, nil)[0]
	st.parkPartOfSum(target, tuple.AppendFields(nil, part))
	return command.Outcome{Status: command.Done, Changed: true}
}

func (st *State) parkPartOfSum(target *base.Target, part []byte) {
	parked := target.Bag.In(wire.Parked)
	st.kernel.PutNote(parked, st.kernel.Insert(parked, 1, part), wire.Note{Error: overflowNote})
}
