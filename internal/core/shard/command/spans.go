package command

// These need cluster version 4. See journal/wide/wide-bags.md.

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple Bag Widen Enlist Obey ClosePart Unlist Respan Spans WideBag Listed

// Bag names the tuples of one signature in one space, in all areas and at all priorities.
type Bag struct {
	Space     uint64
	Signature []byte `msg:",zerocopy"`
}

func (b *Bag) space() uint64 { return b.Space }

// Order is what a wide bag's home wants of a part. The values are stored.
type Order uint8

// The orders.
const (
	// Open lets a part store new tuples.
	Open Order = iota + 1
	// Drain has it store none, and close once it is empty.
	Drain
)

// Widen makes a bag wide for good, with a span of its home alone.
type Widen struct{ Bag }

// Enlist has a wide bag's home list shards in its span, with an order for them.
type Enlist struct {
	Bag
	Shards []uint32
	Order  Order
}

// Obey brings a part the order that its Home gave at Epoch. An order to drain is answered once the part has closed.
type Obey struct {
	Bag
	Home  uint32
	Order Order
	Epoch uint64
	// Cap is the home's.
	Cap Cap
}

// ClosePart closes a draining part, if it has drained when the entry is applied.
type ClosePart struct{ Bag }

// Unlist takes a shard whose part has closed out of the span, if Epoch is that of its last order.
type Unlist struct {
	Bag
	Shard uint32
	Epoch uint64
}

// Respan is every shard's first command after a recovery. See machine/spans/respan.go.
type Respan struct {
	// Base is that of the catalog's generation. Epochs go on from it, so that none is used twice.
	Base uint64
	// Shards is how many the cluster has.
	Shards uint32
	// Bags are those that the catalog lists as wide, and whose home is this shard.
	Bags []Bag
}

// Spans is answered with a home's Epoch and Wide.Bags in one space. With Wait, the answer comes only once the epoch is not this one.
type Spans struct {
	Space uint64
	Epoch uint64
	Wait  bool
}

// WideBag is a bag's span, as its home's log has it.
type WideBag struct {
	Signature []byte
	// Parts are in rising order of shard, and leave out the home.
	Parts []Listed
	// HasShrunk says that a part has closed at some time.
	HasShrunk bool
	// GrewAt is the last epoch at which a shard was added.
	GrewAt uint64
}

// Listed is a shard of a span, with its last order.
type Listed struct {
	Shard uint32
	Order Order
	Epoch uint64
}

// PartReport tells a home about Shard. It is not logged, and no answer to a client depends on it.
type PartReport struct {
	Bag   Bag    `msg:"b"`
	Shard uint32 `msg:"h"`
	// NeedsPart asks for a draining part, for an undo. IsIdle says that the part has long been empty.
	NeedsPart bool `msg:"u,omitempty"`
	IsIdle    bool `msg:"i,omitempty"`
	// Jobs counts the last period's finishes that have posted to the Bag.
	Jobs uint64 `msg:"j,omitempty"`
}

// WideAnswer is the part of an Answer that only wide bags need.
type WideAnswer struct {
	// Bags answer a Spans, in rising order of signature.
	Bags []WideBag `msg:"b,omitempty"`
}

func (c *Spans) space() uint64      { return c.Space }
func (c *PartReport) space() uint64 { return c.Bag.Space }

//revive:disable:exported

func (*Widen) Kind() Kind      { return KindWiden }
func (*Enlist) Kind() Kind     { return KindEnlist }
func (*Obey) Kind() Kind       { return KindObey }
func (*ClosePart) Kind() Kind  { return KindClosePart }
func (*Unlist) Kind() Kind     { return KindUnlist }
func (*Respan) Kind() Kind     { return KindRespan }
func (*Spans) Kind() Kind      { return KindSpans }
func (*PartReport) Kind() Kind { return KindPartReport }
