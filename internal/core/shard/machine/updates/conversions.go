package updates

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/rule"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A field's first float makes floats of its whole family. What its own entry cannot reach is left to a conversion, which the
// home's leader takes through each shard in steps (leader/rounds/conversions.go). A step may be repeated. Tuples stay on their shards, as
// in wide_numbers.go. The float's message is running (outbox/running.go) meanwhile, so its finish and any wait for its job end afterwards.
// Ints sort before floats, so one conversion never moves a tuple behind another's cursor. models/conversions.pml checks this.

// Conversions returns those that are under way. The slice is valid until the next command.
func (st *State) Conversions() []Conversion { return st.conversions }

// convertForFirstFloat is shown each finish's update with Numbers as it arrives, and returns the family as it then is.
func (st *State) convertForFirstFloat(space uint64, u *wire.Update) family {
	f := st.familyOf(space, u)
	floats, converted := (f.floats|rule.FieldsOf(st.Target(space, u.Pattern).Bag.Signature(), tuple.Float))&u.Numbers, f.floats
	if f.hasWide {
		converted = st.convertedFields(space, u)
	}
	if floats&^converted == 0 || st.Version() < wire.Version5 {
		return f
	}
	if f.hasWide {
		st.Store.Put(space, st.convertedKey(space, u), binary.BigEndian.AppendUint64(nil, floats))
	}
	if isWhole := st.widenStored(u, f.bags, floats); !isWhole || len(st.PartsWithInts(space, u, floats)) > 0 {
		bare := wire.Update{Kind: u.Kind, Pattern: bytes.Clone(u.Pattern), Field: u.Field, Numbers: u.Numbers}
		st.conversions = append(st.conversions, Conversion{st.nextPendingNumber(), space, bare, floats, st.origin})
		if st.origin != (base.MessageID{}) {
			st.outbox.Hold(st.origin)
		}
	}
	return st.familyOf(space, u)
}

// convertedFields has those in which a family with a wide bag has had its first float. The home may hold none of its tuples.
func (st *State) convertedFields(space uint64, u *wire.Update) uint64 {
	if value, ok := st.Store.Get(space, st.convertedKey(space, u)); ok {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

func (st *State) convertedKey(space uint64, u *wire.Update) string {
	return convertedPrefix + string(st.queueOf(space, u).Signature())
}

// PartsWithInts returns, in order, the other shards on which an update's family may have ints in these fields.
func (st *State) PartsWithInts(space uint64, u *wire.Update, fields uint64) (shards []uint32) {
	for _, span := range st.spansOf(space, u) {
		for _, part := range span.Parts {
			if rule.FieldsOf(span.Signature, tuple.Int)&fields != 0 {
				shards = append(shards, part.Shard)
			}
		}
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

// Convert gives floats to some of this shard's tuples, as one step of a conversion.
func (st *State) Convert(c *command.Convert, _ *command.Decision) command.Outcome {
	for i := range c.Orders {
		st.spans.Obey(&c.Orders[i])
	}
	at := store.BagKey(c.At)
	for _, bag := range st.familyOf(c.Space, &c.Update).bags {
		if bag.Area() != wire.Waiting || rule.FieldsOf(bag.Signature(), tuple.Int)&c.Floats == 0 || at != "" && at.WalksAfter(bag) {
			continue
		}
		from := uint64(0)
		if bag == at {
			from = c.From
		}
		if first, end, count, _ := st.Store.Span(bag, from, int(c.Max), limits.BatchBytes); count > 0 {
			return st.convertSpan(c, bag, command.Span{First: first, End: end})
		}
	}
	return command.Outcome{Status: command.Done}
}

func (st *State) convertSpan(c *command.Convert, bag store.BagKey, span command.Span) command.Outcome {
	var found []storedTuple
	st.Store.Visit(bag, span.First, span.End, func(seq uint64, t []byte) { found = append(found, storedTuple{bag, seq, bytes.Clone(t)}) })
	all := bag.Signature().Pattern()
	for _, old := range found {
		fields := tuple.Fields(old.tuple, nil)
		if !rule.Widen(&c.Update, fields, c.Floats) {
			continue
		}
		if c.Home != st.ShardID && st.spans.LacksPart(st.Bag(c.Space, wire.Waiting, tuple.AppendSignature(nil, fields))) {
			return command.Outcome{Status: command.Missed, Tuples: tuple.AppendFields(nil, fields)}
		}
		st.replaceByWider(bag, old.seq, all, fields)
	}
	return command.Outcome{Status: command.Done, Tuples: []byte(bag), Count: span.End}
}

// Converted ends a conversion, or gives a shard the part that its next step needs.
func (st *State) Converted(c *command.Converted) {
	switch {
	case st.Dropped(c.Space):
	case len(c.Unstored) > 0:
		st.listForTuple(c.Space, c.Unstored, c.Shard)
	default:
		st.endConversions(func(other Conversion) bool { return other.Number == c.Number })
	}
}

func (st *State) endConversions(ends func(Conversion) bool) {
	st.conversions = slices.DeleteFunc(st.conversions, func(c Conversion) bool {
		if !ends(c) {
			return false
		}
		st.outbox.Release(c.Message)
		return true
	})
}

// PostForConversion gives a message to the first conversion that was begun without one, if there is any.
func (st *State) PostForConversion() (receipt command.Receipt, ok bool) {
	for i := range st.conversions {
		if c := &st.conversions[i]; c.Message == (base.MessageID{}) {
			receipt = st.PostToSelf(c.Space)
			c.Message = st.origin
			st.outbox.Hold(c.Message)
			return receipt, true
		}
	}
	return receipt, false
}
