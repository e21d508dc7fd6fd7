package updates

import (
	"bytes"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/rule"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// An update with Numbers looks for its match in a family of bags: those that differ from its own only by int against
// float, which all have their home here. A field is stored as a float once any of them has a float there.
// If any of them is wide, the update may be pending, and run on a part (wide_numbers.go). See journal/requests/ints-and-floats.md.

// These bound the stored tuples that a field's first float converts in its own entry. See conversions.go for the others.
var widenedAtOnce, widenedBytes = threshold.Of(1<<15, 2), 16 << 20

// family is the bags in which an update may have a match.
type family struct {
	// bags hold tuples on this shard. A sum's include the parked ones.
	bags []store.BagKey
	// floats has the fields in which any of those, or any wide bag of the family, has floats.
	floats  uint64
	hasWide bool
}

func (st *State) familyOf(space uint64, u *wire.Update) (f family) {
	own := st.Target(space, u.Pattern).Bag.Signature()
	for _, wide := range st.spansOf(space, u) {
		f.floats, f.hasWide = f.floats|rule.FieldsOf(wide.Signature, tuple.Float), true
	}
	if f.hasWide {
		f.floats |= st.convertedFields(space, u)
	}
	areas, open := []wire.Area{}, tuple.MustParsePattern(tuple.AppendFields(nil, rule.Footprint(u)))
	for priority := range st.Priorities(space, "").Descending {
		areas = append(areas, wire.Waiting.At(priority))
	}
	if u.Kind == wire.Add {
		areas = append(areas, wire.Parked)
	}
	for _, area := range areas {
		for bag, found := st.Store.NextBag(space, area, open, ""); found; bag, found = st.Store.NextBag(space, area, open, bag) {
			if s := bag.Signature(); rule.AreAlike(own, s, u.Numbers) {
				f.bags, f.floats = append(f.bags, bag), f.floats|rule.FieldsOf(s, tuple.Float)
			}
		}
	}
	return f
}

// applyRule is ApplyEffect for an update with Numbers.
func (st *State) applyRule(space uint64, u *wire.Update) {
	if f := st.convertForFirstFloat(space, u); st.followsPending(space, u) || !st.runRule(space, u, f, !f.hasWide && !st.expectsMatch(space, u)) {
		st.postponeEffect(space, u)
	}
}

// runRule runs an update at its home, and reports whether it did. Unless it may create its tuple, it needs a match there.
func (st *State) runRule(space uint64, u *wire.Update, f family, mayCreate bool) bool {
	if !mayCreate && st.firstInFamily(u, f) == nil {
		return false
	}
	own := st.Target(space, u.Pattern).Bag.Signature()
	isOther := func(bag store.BagKey) bool { return !bytes.Equal(bag.Signature(), own) }
	if !f.hasWide && !slices.ContainsFunc(f.bags, isOther) {
		st.caps.InheritCap(st.Target(space, u.Pattern).Bag)
		st.runEffect(space, u)
		return true
	}
	floats := (f.floats | rule.FieldsOf(own, tuple.Float)) & u.Numbers
	if floats&^f.floats != 0 {
		st.widenStored(u, f.bags, floats)
		f = st.familyOf(space, u)
	}
	if u.Kind == wire.Add {
		st.addInFamily(space, u, f.bags, floats)
	} else {
		st.keepInFamily(space, u, f.bags, floats)
	}
	return true
}

// storedTuple is a copy of a tuple, and its place.
type storedTuple struct {
	bag   store.BagKey
	seq   uint64
	tuple []byte
}

// findStored returns matches, oldest first, for as long as goesOn wants another. A nil pattern has none.
func (st *State) findStored(bag store.BagKey, pattern []byte, goesOn func(match []byte) bool) (found []storedTuple) {
	if pattern == nil {
		return nil
	}
	budget, from := math.MaxInt, uint64(0)
	if bag.Area() == wire.Waiting {
		from = st.hinted(bag, pattern)
	}
	st.Store.Find(bag, st.Target(bag.Space(), pattern).Pattern, from, &budget, func(seq uint64, match []byte) bool {
		found = append(found, storedTuple{bag, seq, bytes.Clone(match)})
		return goesOn(match)
	})
	return found
}

// firstInFamily returns a waiting match of the highest priority on this shard, or nil.
func (st *State) firstInFamily(u *wire.Update, f family) *storedTuple {
	for _, bag := range f.bags {
		if bag.Area() != wire.Waiting {
			continue
		}
		if found := st.findStored(bag, rule.PatternIn(u, bag.Signature()), func([]byte) bool { return false }); len(found) > 0 {
			return &found[0]
		}
	}
	return nil
}

func (st *State) widenStored(u *wire.Update, bags []store.BagKey, floats uint64) (isWhole bool) {
	tuples, size := widenedAtOnce, widenedBytes
	for _, bag := range bags {
		if bag.Area() != wire.Waiting || min(tuples, size) <= 0 {
			continue
		}
		all := bag.Signature().Pattern()
		found := st.findStored(bag, all, func(match []byte) bool {
			tuples, size = tuples-1, size-len(match)
			return min(tuples, size) > 0
		})
		for _, old := range found {
			if fields := tuple.Fields(old.tuple, nil); rule.Widen(u, fields, floats) {
				st.replaceByWider(bag, old.seq, all, fields)
			}
		}
	}
	return min(tuples, size) > 0
}

// replaceByWider gives floats to a tuple that nobody has updated, which therefore keeps its note.
func (st *State) replaceByWider(bag store.BagKey, seq uint64, pattern []byte, fields []tuple.Field) {
	notes := st.kernel.RemoveReplaced(bag, seq, pattern, nil)
	bag, seq = st.insertFields(bag.Space(), bag.Priority(), fields)
	if len(notes) > 0 && st.Version() >= wire.Version5 {
		st.kernel.PutNote(bag, seq, notes[0])
	}
}

func (st *State) insertFields(space uint64, priority uint8, fields []tuple.Field) (_ store.BagKey, seq uint64) {
	encoded := tuple.AppendFields(nil, fields)
	bag := st.BagOf(space, wire.Waiting.At(priority), encoded)
	st.caps.InheritCap(bag)
	return bag, st.kernel.Insert(bag, 1, encoded)
}

// addInFamily first moves what other bags hold of the sum to the one that it now belongs in. That includes the parked parts of an int that overflowed.
func (st *State) addInFamily(space uint64, u *wire.Update, bags []store.BagKey, floats uint64) {
	widened := func(part []tuple.Field) *wire.Update {
		rule.Widen(u, part, floats)
		return new(rule.Update(wire.Add, int(u.Field), part))
	}
	own := widened(rule.Result(u))
	st.caps.InheritCap(st.Target(space, own.Pattern).Bag)
	for _, bag := range bags {
		pattern, isParked := rule.PatternIn(u, bag.Signature()), bag.Area() == wire.Parked
		if bytes.Equal(bag.Signature(), st.Target(space, own.Pattern).Bag.Signature()) {
			continue
		}
		for _, part := range st.findStored(bag, pattern, func([]byte) bool { return isParked }) {
			switch {
			case !isParked:
				st.kernel.RemoveReplaced(bag, part.seq, pattern, nil)
			case st.isPartOfSum(bag, part.seq):
				st.kernel.Remove(bag, command.Span{First: part.seq, End: part.seq + 1}, &command.Outcome{})
			default:
				continue
			}
			st.runEffect(space, widened(tuple.Fields(part.tuple, nil)))
		}
	}
	st.runEffect(space, own)
}

// keepInFamily leaves the best of the update's tuple and the oldest one of each bag. A stored one wins a tie.
func (st *State) keepInFamily(space uint64, u *wire.Update, bags []store.BagKey, floats uint64) {
	var holders []storedTuple
	for _, bag := range bags {
		holders = append(holders, st.findStored(bag, bag.Signature().Pattern(), func([]byte) bool { return false })...)
	}
	best, priority := *u, uint8(0)
	for _, holder := range slices.Backward(holders) {
		if priority = holder.bag.Priority(); !command.Replaces(&best, holder.tuple) {
			best.Operand = holder.tuple
		}
	}
	winner := tuple.Fields(best.Operand, nil)
	if !rule.Widen(u, winner, floats) && len(holders) == 1 && bytes.Equal(best.Operand, holders[0].tuple) {
		return
	}
	for _, holder := range holders {
		st.kernel.RemoveReplaced(holder.bag, holder.seq, holder.bag.Signature().Pattern(), nil)
	}
	st.noteUpdated(st.Target(space, tuple.AppendSignature(nil, winner).Pattern()))
	st.insertFields(space, priority, winner)
}

// patternsOf returns those by which applying an update with Numbers may search a bag.
func (st *State) patternsOf(space uint64, u *wire.Update) (patterns [][]byte) {
	for _, bag := range st.familyOf(space, u).bags {
		if pattern := rule.PatternIn(u, bag.Signature()); pattern != nil && bag.Area() != wire.Parked {
			patterns = append(patterns, pattern)
		}
	}
	return patterns
}
