package updates

import (
	"bytes"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// overflowRule is what an add does at the end of the 64-bit range. A finish's
// updates must be unable to fail, so they park the sum. Before version 3 they stopped there.
type overflowRule bool

const (
	refuseOverflow  overflowRule = false
	surviveOverflow overflowRule = true
)

// searchedAtApply is the most tuples among which an update finds its own match.
var searchedAtApply = threshold.Of[uint64](1<<15, 2)

// NeedsPick reports whether the leader should search for an update's match, because
// searching at apply could hold up every replica.
func (st *State) NeedsPick(space uint64, u *wire.Update) bool {
	target := st.Target(space, u.Pattern)
	if !target.Pattern.Selective() {
		return false
	}
	for bag := range st.EachPriority(target.Bag) {
		if !st.Store.IsQuickToSearch(bag) {
			return true
		}
	}
	return st.Live(target.Bag) > searchedAtApply
}

// locate finds an update's match in one bag. A pick names the match that the leader saw, if any.
// If that has gone and no newer one has come, older ones may remain, so the answer is not sure.
func (st *State) locate(bag store.BagKey, pattern *tuple.Pattern, pick *command.Pick) (seq uint64, found, sure bool) {
	if pick == nil || pick.Priority != bag.Priority() {
		seq, found = st.FirstMatch(bag, pattern, st.hinted(bag, pattern.Encoded))
		return seq, found, true
	}
	for _, span := range pick.Spans {
		if first, _, count, _ := st.Store.Span(bag, span.First, 1, limits.TupleBytes); count > 0 && first < span.End {
			return first, true, true
		}
	}
	seq, found = st.FirstMatch(bag, pattern, pick.From)
	return seq, found, found || len(pick.Spans) == 0
}

// matchOf is locate for all of a target's priorities.
func (st *State) matchOf(target *base.Target, pick *command.Pick) (bag store.BagKey, seq uint64, found, sure bool) {
	for bag = range st.EachPriority(target.Bag) {
		seq, found, sure = st.locate(bag, target.Pattern, pick)
		if found || !sure {
			break
		}
	}
	return bag, seq, found, sure
}

// update replaces the oldest match of the highest priority, and keeps that priority. The gateway has checked that the update's tuples fit its pattern.
func (st *State) update(space uint64, u *wire.Update, pick *command.Pick, rule overflowRule) command.Outcome {
	target := st.Target(space, u.Pattern)
	st.noteUpdated(target)
	bag, seq, found, sure := st.matchOf(target, pick)
	var current []byte
	switch {
	case found:
		current, _ = st.Store.Read(bag, seq, seq+1, nil)
	case sure && len(u.Initial) > 0 && u.Kind == wire.Add && st.hasOverflowed(target):
		return st.overflow(target, u, u.Initial, rule)
	case sure && len(u.Initial) > 0:
		current = bytes.Clone(u.Initial)
	default:
		return command.Outcome{}
	}
	next, changed, overflowed := st.evaluate(u, current)
	if overflowed && (rule == refuseOverflow || st.Version() >= wire.Version3) {
		if rule == surviveOverflow {
			if found {
				st.kernel.RemoveReplaced(bag, seq, u.Pattern, nil)
			}
			st.parkPartOfSum(target, current)
		}
		return st.overflow(target, u, current, rule)
	}
	if found && changed {
		// The old tuple lands in current, which next no longer shares.
		st.kernel.RemoveReplaced(bag, seq, u.Pattern, current[:0])
	}
	if changed || !found {
		st.kernel.Insert(bag, 1, next)
	}
	return command.Outcome{Status: command.Done, Tuples: next, Count: 1, Changed: changed || !found}
}

// unbeaten is the last keep-best that changed nothing, and the tuple that it lost to. It
// holds until the next tuple is stored or removed, which clears its pattern.
type unbeaten struct {
	space  uint64
	update wire.Update
	holder []byte
}

// NoteBagChanged is told whenever a tuple is stored or removed.
func (st *State) NoteBagChanged() { st.unbeaten.update.Pattern = nil }

// ApplyEffect is update for a finish, whose outcome nobody sees.
func (st *State) ApplyEffect(space uint64, u *wire.Update) {
	if !u.Follows {
		st.beforeFinish = st.last
	}
	switch {
	case u.Numbers != 0:
		st.applyRule(space, u)
	case st.followsPending(space, u):
		st.postponeEffect(space, u)
	case !st.spans.IsWide(space, wire.Waiting, u.Pattern) && !st.expectsMatch(space, u):
		st.runEffect(space, u)
	case st.update(space, withoutInitial(u), nil, surviveOverflow).Status == command.Undecided:
		st.postponeEffect(space, u)
	}
}

// runEffect ignores Numbers and other shards. Nearly every job's keep-best loses to the same tuple, so that is not looked up again.
func (st *State) runEffect(space uint64, u *wire.Update) {
	last := &st.unbeaten
	if u.Kind == last.update.Kind && u.Field == last.update.Field && space == last.space && bytes.Equal(u.Pattern, last.update.Pattern) &&
		!command.Replaces(u, last.holder) {
		return
	}
	if outcome := st.update(space, u, nil, surviveOverflow); !outcome.Changed {
		*last = unbeaten{space, *u, outcome.Tuples}
	}
}

// evaluate returns the tuple that u makes of current: a new slice if it changed,
// and current otherwise.
func (st *State) evaluate(u *wire.Update, current []byte) (next []byte, changed, overflowed bool) {
	switch u.Kind {
	case wire.Add:
		var scratch [1]tuple.Field
		st.Fields = tuple.Fields(current, st.Fields)
		overflowed = add(&st.Fields[u.Field], &tuple.Fields(u.Operand, scratch[:])[0])
		return tuple.AppendFields(make([]byte, 0, len(current)+8), st.Fields), true, overflowed
	case wire.Set:
		changed = true
	case wire.Swap:
		changed = tuple.MustParsePattern(u.Expected).Matches(current)
	default:
		changed = command.Replaces(u, current)
	}
	if changed {
		return bytes.Clone(u.Operand), true, false
	}
	return current, false, false
}

func add(field, delta *tuple.Field) (overflowed bool) {
	if field.Kind == tuple.Float {
		amount := delta.Float()
		if delta.Kind == tuple.Int {
			amount = float64(int64(delta.Bits))
		}
		sum := field.Float() + amount
		if math.IsNaN(sum) {
			sum = math.NaN() // processors differ in the bits of the NaN they make
		}
		field.Bits = math.Float64bits(sum)
		return false
	}
	value, amount := int64(field.Bits), int64(delta.Bits)
	sum := value + amount
	switch {
	case amount > 0 && sum < value:
		sum, overflowed = math.MaxInt64, true
	case amount < 0 && sum > value:
		sum, overflowed = math.MinInt64, true
	}
	field.Bits = uint64(sum)
	return overflowed
}

// The ledger has one bit for each bag that has been updated, in a table that does not grow with their number. Bags may
// share a bit, which only keeps one from widening by itself.

func updatedBit(bag store.BagKey) (base.BagBucket, uint64) {
	return base.SignatureBucket(bag), 1 << (xxhash.Sum64(bag.Signature()) / base.BagBuckets % 64)
}

func (st *State) noteUpdated(t *base.Target) {
	if !t.IsNoted && st.Version() >= wire.Version4 {
		t.IsNoted = true
		st.updated.AddBits(updatedBit(t.Bag))
	}
}

// WasUpdated reports whether an update may have run in a bag.
func (st *State) WasUpdated(bag store.BagKey) bool {
	bucket, bit := updatedBit(bag)
	return st.updated.Get(bucket)&bit != 0
}
