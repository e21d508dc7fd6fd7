package machine

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A wide bag has parts on other shards than its home. The home lists a shard in the bag's span before it orders a part
// there, and until that part has closed. So the span has every shard that holds anything of the bag. See journal/wide-bags.md.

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
func (m *Machine) Epoch(space uint64) uint64 { return m.ledger.spans[space].epoch }

// WideBags returns those of a space that have their home here. The list never changes.
func (m *Machine) WideBags(space uint64) []command.WideBag { return m.ledger.spans[space].bags }

// WideSpaces returns, in order, the spaces that have WideBags.
func (m *Machine) WideSpaces() []uint64 { return slices.Sorted(maps.Keys(m.ledger.spans)) }

// Span returns nil unless the bag is wide and has its home here. The span never changes.
func (m *Machine) Span(space uint64, signature []byte) *command.WideBag {
	s := m.ledger.spans[space]
	if i, found := s.find(signature); found {
		return &s.bags[i]
	}
	return nil
}

// IsWide reports whether a pattern can match one bag only, which has a Span. The markers of loads stay on their homes.
func (m *Machine) IsWide(space uint64, area wire.Area, pattern []byte) bool {
	if m.Epoch(space) == 0 || area.Whole() == wire.Loading {
		return false
	}
	bag := m.OnlyBag(space, pattern)
	return bag != "" && m.Span(space, bag.Signature()) != nil
}

// putSpan raises the epoch, and stores what change makes of a copy of the bag's span. That starts with the home alone.
func (m *Machine) putSpan(bag command.Bag, change func(span *command.WideBag, epoch uint64)) {
	s := m.ledger.spans[bag.Space]
	i, found := s.find(bag.Signature)
	s.epoch, s.bags = max(s.epoch, m.ledger.respanned)+1, slices.Clone(s.bags)
	if !found {
		s.bags = slices.Insert(s.bags, i, command.WideBag{Signature: bytes.Clone(bag.Signature)})
	}
	s.bags[i].Parts = slices.Clone(s.bags[i].Parts)
	before := len(s.bags[i].Parts)
	if change(&s.bags[i], s.epoch); len(s.bags[i].Parts) > before {
		s.bags[i].GrewAt = s.epoch
	}
	m.ledger.spans[bag.Space] = s
}

func (m *Machine) widen(c *command.Widen, _ *command.Decision) command.Outcome {
	if m.Dropped(c.Space) {
		return command.SpaceDropped()
	}
	if m.Span(c.Space, c.Signature) == nil {
		m.putSpan(c.Bag, func(*command.WideBag, uint64) {})
	}
	return command.Outcome{Status: command.Done}
}

// enlist gives even a shard that has this order a new one, since a part that was to drain may have closed.
func (m *Machine) enlist(c *command.Enlist) {
	if m.Span(c.Space, c.Signature) == nil {
		return
	}
	m.putSpan(c.Bag, func(span *command.WideBag, epoch uint64) {
		for _, shard := range c.Shards {
			listed := command.Listed{Shard: shard, Order: c.Order, Epoch: epoch}
			if i, found := findPart(span, shard); found {
				span.Parts[i] = listed
			} else if shard != m.shard {
				span.Parts = slices.Insert(span.Parts, i, listed)
			}
		}
	})
}

func (m *Machine) unlist(c *command.Unlist) {
	span := m.Span(c.Space, c.Signature)
	if span == nil {
		return
	}
	if i, found := findPart(span, c.Shard); found && span.Parts[i].Epoch == c.Epoch {
		m.putSpan(c.Bag, func(span *command.WideBag, _ uint64) {
			span.Parts, span.HasShrunk = slices.Delete(span.Parts, i, i+1), true
		})
	}
}

// Order returns the command that tells a listed shard its last order.
func (m *Machine) Order(bag command.Bag, part command.Listed) *command.Obey {
	key := m.bag(bag.Space, wire.Waiting, bag.Signature)
	return &command.Obey{Bag: bag, Home: m.shard, Order: part.Order, Epoch: part.Epoch, Cap: m.Cap(key)}
}

func findPart(span *command.WideBag, shard uint32) (index int, found bool) {
	return slices.BinarySearchFunc(span.Parts, shard, func(part command.Listed, shard uint32) int { return cmp.Compare(part.Shard, shard) })
}

// HasShrunk reports whether matches may have been on a shard that has left their span.
func (m *Machine) HasShrunk(space uint64, pattern *tuple.Pattern) bool {
	return slices.ContainsFunc(m.WideBags(space), func(b command.WideBag) bool { return b.HasShrunk && pattern.Admits(b.Signature) })
}

func (m *Machine) spanRecords() (records []spansRecord) {
	for _, space := range m.WideSpaces() {
		records = append(records, spansRecord{space, m.Epoch(space), m.WideBags(space)})
	}
	return records
}

func (m *Machine) loadSpans(records []spansRecord) {
	m.ledger.spans = map[uint64]spaceSpans{}
	for _, record := range records {
		m.ledger.spans[record.Space] = spaceSpans{record.Epoch, record.Bags}
	}
}

// The ledger has one bit for each bag that has been updated, in a table that does not grow with their number. Bags may
// share a bit, which only keeps one from widening by itself.

func updatedBit(bag store.BagKey) (bagBucket, uint64) {
	return signatureBucket(bag), 1 << (xxhash.Sum64(bag.Signature()) / bagBuckets % 64)
}

func (m *Machine) noteUpdated(t *target) {
	if !t.isNoted && m.Version() >= wire.Version4 {
		t.isNoted = true
		m.ledger.updated.addBits(updatedBit(t.bag))
	}
}

// WasUpdated reports whether an update may have run in a bag.
func (m *Machine) WasUpdated(bag store.BagKey) bool {
	bucket, bit := updatedBit(bag)
	return m.ledger.updated.get(bucket)&bit != 0
}
