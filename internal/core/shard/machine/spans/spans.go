package spans

import (
	"bytes"
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/base"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A wide bag has parts on other shards than its home. The home lists a shard in the bag's span before it orders a part
// there, and until that part has closed. So the span has every shard that holds anything of the bag. See journal/wide/wide-bags.md.

// State is what a shard knows of wide bags.
type State struct {
	wiring

	// BySpace has the spans of the wide bags whose home this is, and parts has this shard's shares of the others.
	bySpace map[uint64]spaceSpans
	parts   map[store.BagKey]Part
	// respanned is the Base of the last Respan.
	respanned uint64
}

// spaceSpans is a home's record of one space. It is replaced and never changed, so answers and checkpoints may share it.
type spaceSpans struct {
	// epoch rises with each change.
	epoch uint64
	// bags are in rising order of signature.
	bags []command.WideBag
}

func (s spaceSpans) find(signature []byte) (index int, found bool) {
	return slices.BinarySearchFunc(s.bags, signature, func(b command.WideBag, signature []byte) int { return bytes.Compare(b.Signature, signature) })
}

// Epoch is 0 unless this shard is the home of a wide bag of the space.
func (st *State) Epoch(space uint64) uint64 { return st.bySpace[space].epoch }

// WideBags returns those of a space that have their home here. The list never changes.
func (st *State) WideBags(space uint64) []command.WideBag { return st.bySpace[space].bags }

// WideSpaces returns, in order, the spaces that have WideBags.
func (st *State) WideSpaces() []uint64 { return slices.Sorted(maps.Keys(st.bySpace)) }

// Span returns nil unless the bag is wide and has its home here. The span never changes.
func (st *State) Span(space uint64, signature []byte) *command.WideBag {
	s := st.bySpace[space]
	if i, found := s.find(signature); found {
		return &s.bags[i]
	}
	return nil
}

// IsWide reports whether a pattern can match one bag only, which has a Span. The markers of loads stay on their homes.
func (st *State) IsWide(space uint64, area wire.Area, pattern []byte) bool {
	if st.Epoch(space) == 0 || area.Whole() == wire.Loading {
		return false
	}
	bag := st.OnlyBag(space, pattern)
	return bag != "" && st.Span(space, bag.Signature()) != nil
}

// putSpan raises the epoch, and stores what change makes of a copy of the bag's span. That starts with the home alone.
func (st *State) putSpan(bag command.Bag, change func(span *command.WideBag, epoch uint64)) {
	s := st.bySpace[bag.Space]
	i, found := s.find(bag.Signature)
	s.epoch, s.bags = max(s.epoch, st.respanned)+1, slices.Clone(s.bags)
	if !found {
		s.bags = slices.Insert(s.bags, i, command.WideBag{Signature: bytes.Clone(bag.Signature)})
	}
	s.bags[i].Parts = slices.Clone(s.bags[i].Parts)
	before := len(s.bags[i].Parts)
	if change(&s.bags[i], s.epoch); len(s.bags[i].Parts) > before {
		s.bags[i].GrewAt = s.epoch
	}
	st.bySpace[bag.Space] = s
}

// Widen makes a bag wide. Its span has only the home at first.
func (st *State) Widen(c *command.Widen, _ *command.Decision) command.Outcome {
	if st.Dropped(c.Space) {
		return command.SpaceDropped()
	}
	if st.Span(c.Space, c.Signature) == nil {
		st.putSpan(c.Bag, func(*command.WideBag, uint64) {})
	}
	return command.Outcome{Status: command.Done}
}

// Enlist adds shards to a span with an order. One that has this order already gets it anew, since its part may have closed since.
func (st *State) Enlist(c *command.Enlist) {
	if st.Span(c.Space, c.Signature) == nil {
		return
	}
	st.putSpan(c.Bag, func(span *command.WideBag, epoch uint64) {
		for _, shard := range c.Shards {
			listed := command.Listed{Shard: shard, Order: c.Order, Epoch: epoch}
			if i, found := base.FindPart(span, shard); found {
				span.Parts[i] = listed
			} else if shard != st.ShardID {
				span.Parts = slices.Insert(span.Parts, i, listed)
			}
		}
	})
}

// Unlist takes a shard whose part has closed out of the span, unless it has had a later order.
func (st *State) Unlist(c *command.Unlist) {
	span := st.Span(c.Space, c.Signature)
	if span == nil {
		return
	}
	if i, found := base.FindPart(span, c.Shard); found && span.Parts[i].Epoch == c.Epoch {
		st.putSpan(c.Bag, func(span *command.WideBag, _ uint64) {
			span.Parts, span.HasShrunk = slices.Delete(span.Parts, i, i+1), true
		})
	}
}

// Order returns the command that tells a listed shard its last order.
func (st *State) Order(bag command.Bag, part command.Listed) *command.Obey {
	key := st.Bag(bag.Space, wire.Waiting, bag.Signature)
	return &command.Obey{Bag: bag, Home: st.ShardID, Order: part.Order, Epoch: part.Epoch, Cap: st.caps.Cap(key)}
}

// HasShrunk reports whether matches may have been on a shard that has left their span.
func (st *State) HasShrunk(space uint64, pattern *tuple.Pattern) bool {
	return slices.ContainsFunc(st.WideBags(space), func(b command.WideBag) bool { return b.HasShrunk && pattern.Admits(b.Signature) })
}

// Save returns this package's share of the ledger record.
func (st *State) Save() (records []SpaceRecord, parts []PartRecord, respanned uint64) {
	for _, space := range st.WideSpaces() {
		records = append(records, SpaceRecord{space, st.Epoch(space), st.WideBags(space)})
	}
	return records, st.PartRecords(), st.respanned
}

// Load restores what Save returned.
func (st *State) Load(records []SpaceRecord, parts []PartRecord, respanned uint64) {
	st.loadParts(parts)
	st.respanned = respanned
	st.bySpace = map[uint64]spaceSpans{}
	for _, record := range records {
		st.bySpace[record.Space] = spaceSpans{record.Epoch, record.Bags}
	}
}

// RenewOrders gives each part of a bag its order again, if the bag is wide and has its home here.
func (st *State) RenewOrders(bag command.Bag) {
	if st.Span(bag.Space, bag.Signature) != nil {
		st.putSpan(bag, func(span *command.WideBag, epoch uint64) {
			for i := range span.Parts {
				span.Parts[i].Epoch = epoch
			}
		})
	}
}
