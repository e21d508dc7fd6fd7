package machine

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A part is this shard's share of a wide bag whose home is another. Only an open part stores new tuples. One that drains
// still serves takes, and its jobs come back to it. A closed one keeps its record, so that no late order opens it.

// Part is the last order that a part has obeyed.
type Part struct {
	Home  uint32
	Order command.Order
	Epoch uint64
	// IsClosed is set once it has drained.
	IsClosed bool
}

// IsDraining reports whether the part is to close, and has not.
func (p Part) IsDraining() bool { return p.Order == command.Drain && !p.IsClosed }

// Part returns the zero Part if this shard has never had one of the bag.
func (m *Machine) Part(space uint64, signature []byte) Part {
	if len(m.ledger.parts) == 0 {
		return Part{}
	}
	return m.ledger.parts[m.bag(space, wire.Waiting, signature)]
}

// IsOpen reports whether this shard, which is not the bag's home, stores its new tuples.
func (m *Machine) IsOpen(space uint64, signature []byte) bool {
	return m.Part(space, signature).Order == command.Open
}

// HasWideBags reports whether this shard is the home of any, or has had a part of one.
func (m *Machine) HasWideBags() bool { return len(m.ledger.spans)+len(m.ledger.parts) > 0 }

// IsOfWideBag reports whether tuples in this bag of the store belong to a wide one.
func (m *Machine) IsOfWideBag(bag store.BagKey) bool {
	return m.ledger.parts[bag.Plain()].Epoch != 0 || m.Span(bag.Space(), bag.Signature()) != nil
}

// Accepts reports whether this shard stores an Out's tuples. With an attempt they have one signature, and their parcel is addressed to its home.
func (m *Machine) Accepts(c *command.Out) bool {
	return c.Attempt == 0 || c.Parcel.Shard == m.shard || m.ledger.parts[m.BagOf(c.Space, wire.Waiting, c.Parcel.SpreadRun().Tuples)].Order == command.Open
}

// Parts returns, in order, the bags that have a part here which has not closed.
func (m *Machine) Parts() []store.BagKey {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.ledger.parts)), func(bag store.BagKey) bool { return m.ledger.parts[bag].IsClosed })
}

func (m *Machine) obey(c *command.Obey) {
	m.setCap(&command.SetCap{Bag: c.Bag, Cap: c.Cap})
	if !m.Dropped(c.Space) && c.Epoch > m.Part(c.Space, c.Signature).Epoch {
		m.ledger.parts[m.bag(c.Space, wire.Waiting, c.Signature)] = Part{Home: c.Home, Order: c.Order, Epoch: c.Epoch}
	}
}

func (m *Machine) closePart(c *command.ClosePart) {
	bag := m.bag(c.Space, wire.Waiting, c.Signature)
	if part := m.ledger.parts[bag]; part.IsDraining() && m.HasDrained(bag) {
		part.IsClosed = true
		m.ledger.parts[bag] = part
	}
}

// Size counts a bag's tuples on this shard, but for the parked ones.
func (m *Machine) Size(bag store.BagKey) (count uint64) {
	for bag := range m.EachPriority(bag) {
		count += m.store.Bag(bag).Live
		if m.HasDelayed(bag.Space()) {
			count += m.store.Bag(bag.In(wire.Delayed)).Live
		}
		if claimed := m.claims.bag(bag); claimed != nil {
			count += uint64(claimed.count)
		}
	}
	return count
}

// IsEmpty reports whether this shard has none of a bag's tuples, be they waiting, delayed, claimed or parked.
func (m *Machine) IsEmpty(bag store.BagKey) bool {
	return m.Size(bag) == 0 && m.Live(bag.In(wire.Parked)) == 0
}

// HasDrained reports whether this shard holds none of a bag's tuples, and has no message on its way that a wait for
// them or their move would ask about. Any message without jobs may be a move's.
func (m *Machine) HasDrained(bag store.BagKey) bool {
	if !m.IsEmpty(bag) {
		return false
	}
	pattern := tuple.MustParsePattern(bag.Signature().Pattern())
	for _, box := range m.outboxes {
		for i := range box.messages {
			posted := &box.messages[i]
			if len(posted.Jobs)+len(posted.Bags) == 0 || posted.Message.Space == bag.Space() && posted.hasJob(pattern) {
				return false
			}
		}
	}
	return !m.hasRunningJob(bag.Space(), pattern) && !m.holdsReportOf(bag.Space(), pattern)
}

func (m *Machine) dropWideBags(space uint64) {
	delete(m.ledger.spans, space)
	m.ledger.updated.dropSpace(space)
	maps.DeleteFunc(m.ledger.parts, func(bag store.BagKey, _ Part) bool { return bag.Space() == space })
}

func (m *Machine) partRecords() (records []partRecord) {
	for _, bag := range slices.Sorted(maps.Keys(m.ledger.parts)) {
		part := m.ledger.parts[bag]
		records = append(records, partRecord{string(bag), part.Home, uint8(part.Order), part.Epoch, part.IsClosed})
	}
	return records
}

func (m *Machine) loadParts(records []partRecord) {
	m.ledger.parts = map[store.BagKey]Part{}
	for _, r := range records {
		m.ledger.parts[store.BagKey(r.Bag)] = Part{r.Home, command.Order(r.Order), r.Epoch, r.IsClosed}
	}
}
