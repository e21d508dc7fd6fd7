package machine

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/rule"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A field's first float makes floats of its whole family. What its own entry cannot reach is left to a conversion, which the
// home's leader takes through each shard in steps (leader/conversions.go). A step may be repeated. Tuples stay on their shards, as
// in wide_numbers.go. The float's message is running (running.go) meanwhile, so its finish and any wait for its job end afterwards.
// Ints sort before floats, so one conversion never moves a tuple behind another's cursor. models/conversions.pml checks this.

// Conversions returns those that are under way. The slice is valid until the next command.
func (m *Machine) Conversions() []Conversion { return m.pending.conversions }

// convertForFirstFloat is shown each finish's update with Numbers as it arrives, and returns the family as it then is.
func (m *Machine) convertForFirstFloat(space uint64, u *wire.Update) family {
	f := m.familyOf(space, u)
	floats, converted := (f.floats|rule.FieldsOf(m.target(space, u.Pattern).bag.Signature(), tuple.Float))&u.Numbers, f.floats
	if f.hasWide {
		converted = m.convertedFields(space, u)
	}
	if floats&^converted == 0 || m.Version() < wire.Version5 {
		return f
	}
	if f.hasWide {
		m.store.Put(space, m.convertedKey(space, u), binary.BigEndian.AppendUint64(nil, floats))
	}
	if isWhole := m.widenStored(u, f.bags, floats); !isWhole || len(m.PartsWithInts(space, u, floats)) > 0 {
		bare := wire.Update{Kind: u.Kind, Pattern: bytes.Clone(u.Pattern), Field: u.Field, Numbers: u.Numbers}
		m.pending.conversions = append(m.pending.conversions, Conversion{m.nextPendingNumber(), space, bare, floats, m.pending.origin})
		if m.pending.origin != (messageID{}) {
			m.count(m.pending.origin)
		}
	}
	return m.familyOf(space, u)
}

// convertedFields has those in which a family with a wide bag has had its first float. The home may hold none of its tuples.
func (m *Machine) convertedFields(space uint64, u *wire.Update) uint64 {
	if value, ok := m.store.Get(space, m.convertedKey(space, u)); ok {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

func (m *Machine) convertedKey(space uint64, u *wire.Update) string {
	return convertedPrefix + string(m.queueOf(space, u).Signature())
}

// PartsWithInts returns, in order, the other shards on which an update's family may have ints in these fields.
func (m *Machine) PartsWithInts(space uint64, u *wire.Update, fields uint64) (shards []uint32) {
	for _, span := range m.spansOf(space, u) {
		for _, part := range span.Parts {
			if rule.FieldsOf(span.Signature, tuple.Int)&fields != 0 {
				shards = append(shards, part.Shard)
			}
		}
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

// awaitConversions gives a message to those that a Settle has begun without one.
func (m *Machine) awaitConversions(s *settling) {
	for i := range m.pending.conversions {
		c := &m.pending.conversions[i]
		if c.Message != (messageID{}) {
			continue
		}
		s.receipts = append(slices.Clip(s.receipts), m.postToSelf(c.Space))
		c.Message = m.pending.origin
		m.count(c.Message)
		for r := range s.outcomes {
			if s.runs[r].ran && s.outcomes[r].Status == command.Done {
				s.outcomes[r].Receipts = s.receipts
				m.amendRecord(&s.Requests[r].Request, s.runs[r].record, &s.outcomes[r])
			} else if s.outcomes[r].Status == command.Done { // It may be a copy of an earlier request of this Settle.
				s.outcomes[r].Receipts = slices.Concat(s.outcomes[r].Receipts, s.receipts)
			}
		}
	}
}

func (m *Machine) convert(c *command.Convert, _ *command.Decision) command.Outcome {
	for i := range c.Orders {
		m.obey(&c.Orders[i])
	}
	at := store.BagKey(c.At)
	for _, bag := range m.familyOf(c.Space, &c.Update).bags {
		if bag.Area() != wire.Waiting || rule.FieldsOf(bag.Signature(), tuple.Int)&c.Floats == 0 || at != "" && at.WalksAfter(bag) {
			continue
		}
		from := uint64(0)
		if bag == at {
			from = c.From
		}
		if first, end, count, _ := m.store.Span(bag, from, int(c.Max), limits.BatchBytes); count > 0 {
			return m.convertSpan(c, bag, command.Span{First: first, End: end})
		}
	}
	return command.Outcome{Status: command.Done}
}

func (m *Machine) convertSpan(c *command.Convert, bag store.BagKey, span command.Span) command.Outcome {
	var found []storedTuple
	m.store.Visit(bag, span.First, span.End, func(seq uint64, t []byte) { found = append(found, storedTuple{bag, seq, bytes.Clone(t)}) })
	all := bag.Signature().Pattern()
	for _, old := range found {
		fields := tuple.Fields(old.tuple, nil)
		if !rule.Widen(&c.Update, fields, c.Floats) {
			continue
		}
		if c.Home != m.shard && m.lacksPart(m.bag(c.Space, wire.Waiting, tuple.AppendSignature(nil, fields))) {
			return command.Outcome{Status: command.Missed, Tuples: tuple.AppendFields(nil, fields)}
		}
		m.replaceByWider(bag, old.seq, all, fields)
	}
	return command.Outcome{Status: command.Done, Tuples: []byte(bag), Count: span.End}
}

func (m *Machine) converted(c *command.Converted) {
	switch {
	case m.Dropped(c.Space):
	case len(c.Unstored) > 0:
		m.listForTuple(c.Space, c.Unstored, c.Shard)
	default:
		m.endConversions(func(other Conversion) bool { return other.Number == c.Number })
	}
}

func (m *Machine) endConversions(ends func(Conversion) bool) {
	m.pending.conversions = slices.DeleteFunc(m.pending.conversions, func(c Conversion) bool {
		if !ends(c) {
			return false
		}
		m.uncount(c.Message)
		return true
	})
}
