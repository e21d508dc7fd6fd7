package spans

import (
	"maps"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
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
func (st *State) Part(space uint64, signature []byte) Part {
	if len(st.parts) == 0 {
		return Part{}
	}
	return st.parts[st.Bag(space, wire.Waiting, signature)]
}

// IsOpen reports whether this shard, which is not the bag's home, stores its new tuples.
func (st *State) IsOpen(space uint64, signature []byte) bool {
	return st.Part(space, signature).Order == command.Open
}

// HasWideBags reports whether this shard is the home of any, or has had a part of one.
func (st *State) HasWideBags() bool { return len(st.bySpace)+len(st.parts) > 0 }

// IsOfWideBag reports whether tuples in this bag of the store belong to a wide one.
func (st *State) IsOfWideBag(bag store.BagKey) bool {
	return st.parts[bag.Plain()].Epoch != 0 || st.Span(bag.Space(), bag.Signature()) != nil
}

// Accepts reports whether this shard stores an Out's tuples. With an attempt they have one signature, and their parcel is addressed to its home.
func (st *State) Accepts(c *command.Out) bool {
	return c.Attempt == 0 || c.Parcel.Shard == st.ShardID || st.parts[st.BagOf(c.Space, wire.Waiting, c.Parcel.SpreadRun().Tuples)].Order == command.Open
}

// Parts returns, in order, the bags that have a part here which has not closed.
func (st *State) Parts() []store.BagKey {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(st.parts)), func(bag store.BagKey) bool { return st.parts[bag].IsClosed })
}

// Obey applies a home's order to this shard's part, unless a later one has come.
func (st *State) Obey(c *command.Obey) {
	st.caps.Set(&command.SetCap{Bag: c.Bag, Cap: c.Cap})
	if !st.Dropped(c.Space) && c.Epoch > st.Part(c.Space, c.Signature).Epoch {
		st.parts[st.Bag(c.Space, wire.Waiting, c.Signature)] = Part{Home: c.Home, Order: c.Order, Epoch: c.Epoch}
	}
}

// ClosePart closes a draining part if it is empty.
func (st *State) ClosePart(c *command.ClosePart) {
	bag := st.Bag(c.Space, wire.Waiting, c.Signature)
	if part := st.parts[bag]; part.IsDraining() && st.kernel.HasDrained(bag) {
		part.IsClosed = true
		st.parts[bag] = part
	}
}

// DropSpace forgets a space.
func (st *State) DropSpace(space uint64) {
	delete(st.bySpace, space)
	maps.DeleteFunc(st.parts, func(bag store.BagKey, _ Part) bool { return bag.Space() == space })
}

// PartRecords returns, in order, all the parts that this shard has had.
func (st *State) PartRecords() (records []PartRecord) {
	for _, bag := range slices.Sorted(maps.Keys(st.parts)) {
		part := st.parts[bag]
		records = append(records, PartRecord{string(bag), part.Home, uint8(part.Order), part.Epoch, part.IsClosed})
	}
	return records
}

func (st *State) loadParts(records []PartRecord) {
	st.parts = map[store.BagKey]Part{}
	for _, r := range records {
		st.parts[store.BagKey(r.Bag)] = Part{r.Home, command.Order(r.Order), r.Epoch, r.IsClosed}
	}
}

// HasParts reports whether this shard has had a part of any bag.
func (st *State) HasParts() bool { return len(st.parts) > 0 }

// HasHadPart reports whether it has had one of this bag.
func (st *State) HasHadPart(bag store.BagKey) bool { return st.parts[bag].Epoch != 0 }

// LacksPart reports whether this shard needs a new order before an update may put a tuple in the bag.
func (st *State) LacksPart(bag store.BagKey) bool {
	part := st.parts[bag.Plain()]
	return part.IsClosed || part.Epoch <= st.respanned
}

// IsClosed reports whether this shard has had a part of a plain bag, which has drained.
func (st *State) IsClosed(bag store.BagKey) bool { return st.parts[bag].IsClosed }
