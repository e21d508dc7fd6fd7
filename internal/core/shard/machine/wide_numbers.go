package machine

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/rule"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A pending update with Numbers has its match sought in the spans of its whole family. A match that gets a float stays on its shard,
// so that no read can miss it on its way. The home first lists that shard as a draining part of the tuple's new bag, which is wide from then on.
// models/wide_sum.pml checks this.

// spansOf returns those of the wide bags in which an update may have a match.
func (m *Machine) spansOf(space uint64, u *wire.Update) (spans []command.WideBag) {
	if m.Epoch(space) == 0 {
		return nil
	}
	own := m.target(space, u.Pattern).bag.Signature()
	for _, span := range m.WideBags(space) {
		if rule.AreAlike(own, span.Signature, u.Numbers) {
			spans = append(spans, span)
		}
	}
	return spans
}

// SoughtPatterns returns, in order, the pattern of some updates in each bag that is wide or has tuples here. There is at least one.
func (m *Machine) SoughtPatterns(space uint64, s command.Sought) []string {
	patterns := []string{s.Pattern}
	if s.Numbers == 0 {
		return patterns
	}
	u := s.Update()
	for _, pattern := range m.patternsOf(space, u) {
		patterns = append(patterns, string(pattern))
	}
	for _, span := range m.spansOf(space, u) {
		if pattern := rule.PatternIn(u, span.Signature); pattern != nil {
			patterns = append(patterns, string(pattern))
		}
	}
	slices.Sort(patterns)
	return slices.Compact(patterns)
}

// describeFamily completes a Try whose first update has Numbers.
func (m *Machine) describeFamily(try *command.Try, first *Pending) {
	try.Floats, try.Orders = m.familyOf(try.Space, &first.Update).floats, m.FamilyOrders(try.Space, &first.Update, first.Shard)
}

// FamilyOrders returns a shard's last order for each bag of an update's family.
func (m *Machine) FamilyOrders(space uint64, u *wire.Update, shard uint32) (orders []command.Obey) {
	for _, span := range m.spansOf(space, u) {
		if i, found := findPart(&span, shard); found {
			orders = append(orders, *m.Order(command.Bag{Space: space, Signature: span.Signature}, span.Parts[i]))
		}
	}
	return orders
}

// MayEnter reports whether a conversion, or an update that has been sent to a shard, may put a tuple in this bag there.
func (m *Machine) MayEnter(bag store.BagKey, shard uint32) bool {
	isOfFamily := func(c Conversion) bool { return m.queueOf(c.Space, &c.Update) == familyKey(bag) }
	return slices.ContainsFunc(m.pending.conversions, isOfFamily) || len(m.pending.queues) > 0 &&
		slices.ContainsFunc(m.Pending(familyKey(bag)), func(p *Pending) bool { return p.IsSent() && p.Shard == shard && p.Update.Numbers != 0 })
}

// listForTuple gives a shard a part of a tuple's bag, which takes no other new tuples unless it is open anyway.
func (m *Machine) listForTuple(space uint64, encoded []byte, shard uint32) {
	bag := command.Bag{Space: space, Signature: m.BagOf(space, wire.Waiting, encoded).Signature()}
	m.inheritCap(m.bag(space, wire.Waiting, bag.Signature))
	m.widen(&command.Widen{Bag: bag}, nil)
	m.noteUpdated(m.target(space, tuple.Signature(bag.Signature).Pattern()))
	span := m.Span(space, bag.Signature)
	if i, found := findPart(span, shard); !found || span.Parts[i].Order != command.Open {
		m.enlist(&command.Enlist{Bag: bag, Shards: []uint32{shard}, Order: command.Drain})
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

func (m *Machine) planRule(c *command.Try, u *wire.Update) *ruleChange {
	f := m.familyOf(c.Space, u)
	change := &ruleChange{update: u, match: m.firstInFamily(u, f)}
	if change.match == nil {
		return change
	}
	floats := (c.Floats | f.floats | rule.FieldsOf(m.target(c.Space, u.Pattern).bag.Signature(), tuple.Float)) & u.Numbers
	current, result := tuple.Fields(change.match.tuple, nil), rule.Result(u)
	rule.Widen(u, current, floats)
	rule.Widen(u, result, floats)
	change.next, _, change.overflowed = m.evaluate(new(rule.Update(u.Kind, int(u.Field), result)), tuple.AppendFields(nil, current))
	return change
}

func (c *ruleChange) grows() bool {
	return c.match != nil && len(c.next) > len(c.match.tuple)+numberBytes*bits.OnesCount64(c.update.Numbers)
}

func (m *Machine) lacksPart(bag store.BagKey) bool {
	part := m.ledger.parts[bag.Plain()]
	return part.IsClosed || part.Epoch <= m.ledger.respanned
}

// tryRule is tryEffect for an update with Numbers.
func (m *Machine) tryRule(c *ruleChange) command.Outcome {
	if c.match == nil {
		return command.Outcome{}
	}
	from := c.match.bag
	to, pattern := m.BagOf(from.Space(), wire.Waiting.At(from.Priority()), c.next), rule.PatternIn(c.update, from.Signature())
	switch {
	case c.overflowed:
		m.removeReplaced(from, c.match.seq, pattern, nil)
		return command.Outcome{Status: command.Refused, Tuples: c.match.tuple}
	case to != from && m.lacksPart(to):
		return command.Outcome{Status: command.Missed, Tuples: c.next}
	case !bytes.Equal(c.next, c.match.tuple):
		m.removeReplaced(from, c.match.seq, pattern, nil)
		m.insert(to, 1, c.next)
	}
	return command.Outcome{Status: command.Done}
}
