package machine

import (
	"bytes"
	"math"

	"github.com/shardline/shardline/internal/core/shard/command"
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
func (m *Machine) NeedsPick(space uint64, u *wire.Update) bool {
	target := m.target(space, u.Pattern)
	if !target.pattern.Selective() {
		return false
	}
	for bag := range m.EachPriority(target.bag) {
		if !m.store.IsQuickToSearch(bag) {
			return true
		}
	}
	return m.Live(target.bag) > searchedAtApply
}

// locate finds an update's match in one bag. A pick names the match that the leader saw, if any.
// If that has gone and no newer one has come, older ones may remain, so the answer is not sure.
func (m *Machine) locate(bag store.BagKey, pattern *tuple.Pattern, pick *command.Pick) (seq uint64, found, sure bool) {
	if pick == nil || pick.Priority != bag.Priority() {
		seq, found = m.firstMatch(bag, pattern, m.hinted(bag, pattern.Encoded))
		return seq, found, true
	}
	for _, span := range pick.Spans {
		if first, _, count, _ := m.store.Span(bag, span.First, 1, limits.TupleBytes); count > 0 && first < span.End {
			return first, true, true
		}
	}
	seq, found = m.firstMatch(bag, pattern, pick.From)
	return seq, found, found || len(pick.Spans) == 0
}

// matchOf is locate for all of a target's priorities.
func (m *Machine) matchOf(target *target, pick *command.Pick) (bag store.BagKey, seq uint64, found, sure bool) {
	for bag = range m.EachPriority(target.bag) {
		seq, found, sure = m.locate(bag, target.pattern, pick)
		if found || !sure {
			break
		}
	}
	return bag, seq, found, sure
}

// update replaces the oldest match of the highest priority, and keeps that priority. The gateway has checked that the update's tuples fit its pattern.
func (m *Machine) update(space uint64, u *wire.Update, pick *command.Pick, rule overflowRule) command.Outcome {
	target := m.target(space, u.Pattern)
	m.noteUpdated(target)
	bag, seq, found, sure := m.matchOf(target, pick)
	var current []byte
	switch {
	case found:
		current, _ = m.store.Read(bag, seq, seq+1, nil)
	case sure && len(u.Initial) > 0 && u.Kind == wire.Add && m.hasOverflowed(target):
		return m.overflow(target, u, u.Initial, rule)
	case sure && len(u.Initial) > 0:
		current = bytes.Clone(u.Initial)
	default:
		return command.Outcome{}
	}
	next, changed, overflowed := m.evaluate(u, current)
	if overflowed && (rule == refuseOverflow || m.Version() >= wire.Version3) {
		if rule == surviveOverflow {
			if found {
				m.removeReplaced(bag, seq, u.Pattern, nil)
			}
			m.parkPartOfSum(target, current)
		}
		return m.overflow(target, u, current, rule)
	}
	if found && changed {
		// The old tuple lands in current, which next no longer shares.
		m.removeReplaced(bag, seq, u.Pattern, current[:0])
	}
	if changed || !found {
		m.insert(bag, 1, next)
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

// applyEffect is update for a finish, whose outcome nobody sees.
func (m *Machine) applyEffect(space uint64, u *wire.Update) {
	if !u.Follows {
		m.pending.beforeFinish = m.pending.last
	}
	switch {
	case u.Numbers != 0:
		m.applyRule(space, u)
	case m.followsPending(space, u):
		m.postponeEffect(space, u)
	case !m.IsWide(space, wire.Waiting, u.Pattern) && !m.expectsMatch(space, u):
		m.runEffect(space, u)
	case m.update(space, withoutInitial(u), nil, surviveOverflow).Status == command.Undecided:
		m.postponeEffect(space, u)
	}
}

// runEffect ignores Numbers and other shards. Nearly every job's keep-best loses to the same tuple, so that is not looked up again.
func (m *Machine) runEffect(space uint64, u *wire.Update) {
	last := &m.unbeaten
	if u.Kind == last.update.Kind && u.Field == last.update.Field && space == last.space && bytes.Equal(u.Pattern, last.update.Pattern) &&
		!command.Replaces(u, last.holder) {
		return
	}
	if outcome := m.update(space, u, nil, surviveOverflow); !outcome.Changed {
		*last = unbeaten{space, *u, outcome.Tuples}
	}
}

// evaluate returns the tuple that u makes of current: a new slice if it changed,
// and current otherwise.
func (m *Machine) evaluate(u *wire.Update, current []byte) (next []byte, changed, overflowed bool) {
	switch u.Kind {
	case wire.Add:
		var scratch [1]tuple.Field
		m.fields = tuple.Fields(current, m.fields)
		overflowed = add(&m.fields[u.Field], &tuple.Fields(u.Operand, scratch[:])[0])
		return tuple.AppendFields(make([]byte, 0, len(current)+8), m.fields), true, overflowed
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

// target is a decoded pattern, with its bag if it has just one.
type target struct {
	space   uint64
	pattern *tuple.Pattern
	bag     store.BagKey
	// family is the key of its pending updates, once that has been needed.
	family store.BagKey
	// isNoted says that the ledger has the bag as updated.
	isNoted bool
}

// A hot tuple's pattern is decoded once, not once per update.
const cachedTargetBytes = 256

var cachedTargets = threshold.Of(1024, 2)

func (m *Machine) target(space uint64, encoded []byte) *target {
	if known := m.targets[string(encoded)]; known != nil && known.space == space {
		return known
	}
	pattern := tuple.MustParsePattern(bytes.Clone(encoded))
	t := &target{space: space, pattern: pattern, bag: store.OnlyBag(space, wire.Waiting, pattern)}
	if len(m.targets) >= cachedTargets {
		clear(m.targets)
	}
	if len(encoded) <= cachedTargetBytes {
		m.targets[string(encoded)] = t
	}
	return t
}
