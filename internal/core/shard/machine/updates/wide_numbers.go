package updates

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/rule"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A pending update with Numbers has its match sought in the spans of its whole family. A match that gets a float stays on its shard,
// so that no read can miss it on its way. The home first lists that shard as a draining part of the tuple's new bag, which is wide from then on.
// models/wide_sum.pml checks this.

// spansOf returns those of the wide bags in which an update may have a match.
func (st *State) spansOf(space uint64, u *wire.Update) (spans []command.WideBag) {
	if st.spans.Epoch(space) == 0 {
		return nil
	}
	own := st.Target(space, u.Pattern).Bag.Signature()
	for _, span := range st.spans.WideBags(space) {
		if rule.AreAlike(own, span.Signature, u.Numbers) {
			spans = append(spans, span)
		}
	}
	return spans
}

// SoughtPatterns returns, in order, the pattern of some updates in each bag that is wide or has tuples here. There is at least one.
func (st *State) SoughtPatterns(space uint64, s command.Sought) []string {
	patterns := []string{s.Pattern}
	if s.Numbers == 0 {
		return patterns
	}
	u := s.Update()
	for _, pattern := range st.patternsOf(space, u) {
		patterns = append(patterns, string(pattern))
	}
	for _, span := range st.spansOf(space, u) {
		if pattern := rule.PatternIn(u, span.Signature); pattern != nil {
			patterns = append(patterns, string(pattern))
		}
	}
	slices.Sort(patterns)
	return slices.Compact(patterns)
}

// describeFamily completes a Try whose first update has Numbers.
func (st *State) describeFamily(try *command.Try, first *Pending) {
	try.Floats, try.Orders = st.familyOf(try.Space, &first.Update).floats, st.FamilyOrders(try.Space, &first.Update, first.Shard)
}

// FamilyOrders returns a shard's last order for each bag of an update's family.
func (st *State) FamilyOrders(space uint64, u *wire.Update, shard uint32) (orders []command.Obey) {
	for _, span := range st.spansOf(space, u) {
		if i, found := base.FindPart(&span, shard); found {
			orders = append(orders, *st.spans.Order(command.Bag{Space: space, Signature: span.Signature}, span.Parts[i]))
		}
	}
	return orders
}

// MayEnter reports whether a conversion, or an update that has been sent to a shard, may put a tuple in this bag there.
func (st *State) MayEnter(bag store.BagKey, shard uint32) bool {
	isOfFamily := func(c Conversion) bool { return st.queueOf(c.Space, &c.Update) == familyKey(bag) }
	return slices.ContainsFunc(st.conversions, isOfFamily) || len(st.queues) > 0 &&
		slices.ContainsFunc(st.Pending(familyKey(bag)), func(p *Pending) bool { return p.IsSent() && p.Shard == shard && p.Update.Numbers != 0 })
}

// listForTuple gives a shard a part of a tuple's bag, which takes no other new tuples unless it is open anyway.
func (st *State) listForTuple(space uint64, encoded []byte, shard uint32) {
	bag := command.Bag{Space: space, Signature: st.BagOf(space, wire.Waiting, encoded).Signature()}
	st.caps.InheritCap(st.Bag(space, wire.Waiting, bag.Signature))
	st.spans.Widen(&command.Widen{Bag: bag}, nil)
	st.noteUpdated(st.Target(space, tuple.Signature(bag.Signature).Pattern()))
	span := st.spans.Span(space, bag.Signature)
	if i, found := base.FindPart(span, shard); !found || span.Parts[i].Order != command.Open {
		st.spans.Enlist(&command.Enlist{Bag: bag, Shards: []uint32{shard}, Order: command.Drain})
	}
}

// ruleChange is what an update with Numbers would do on a part.
type ruleChange struct {
	update *wire.Update
	// match is nil if there is none.
	match      *storedTuple
	next       []byte
	overflowed bool
}

func (st *State) planRule(c *command.Try, u *wire.Update) *ruleChange {
	f := st.familyOf(c.Space, u)
	change := &ruleChange{update: u, match: st.firstInFamily(u, f)}
	if change.match == nil {
		return change
	}
	floats := (c.Floats | f.floats | rule.FieldsOf(st.Target(c.Space, u.Pattern).Bag.Signature(), tuple.Float)) & u.Numbers
	current, result := tuple.Fields(change.match.tuple, nil), rule.Result(u)
	rule.Widen(u, current, floats)
	rule.Widen(u, result, floats)
	change.next, _, change.overflowed = st.evaluate(new(rule.Update(u.Kind, int(u.Field), result)), tuple.AppendFields(nil, current))
	return change
}

func (c *ruleChange) grows() bool {
	return c.match != nil && len(c.next) > len(c.match.tuple)+numberBytes*bits.OnesCount64(c.update.Numbers)
}

// tryRule is tryEffect for an update with Numbers.
func (st *State) tryRule(c *ruleChange) command.Outcome {
	if c.match == nil {
		return command.Outcome{}
	}
	from := c.match.bag
	to, pattern := st.BagOf(from.Space(), wire.Waiting.At(from.Priority()), c.next), rule.PatternIn(c.update, from.Signature())
	switch {
	case c.overflowed:
		st.kernel.RemoveReplaced(from, c.match.seq, pattern, nil)
		return command.Outcome{Status: command.Refused, Tuples: c.match.tuple}
	case to != from && st.spans.LacksPart(to):
		return command.Outcome{Status: command.Missed, Tuples: c.next}
	case !bytes.Equal(c.next, c.match.tuple):
		st.kernel.RemoveReplaced(from, c.match.seq, pattern, nil)
		st.kernel.Insert(to, 1, c.next)
	}
	return command.Outcome{Status: command.Done}
}
