package command

// These commands need cluster version 4. See leader/quotas.go.

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple CountOn Measure Book Size

// CountOn counts about so many more Bytes of the tuples that a space had before cluster version 4.
type CountOn struct {
	Space uint64
	Bytes uint32
}

// Measure is answered with the shard's Sizes, or with Missed until its leader enforces the quotas of that version of the Catalog.
type Measure struct{ Catalog uint64 }

// Book tells the leader of shard 0 how much of each space a shard holds, or is about to. The answer is the Sizes that
// the other shards have booked.
type Book struct {
	Shard uint32
	Sizes Sizes
}

// Sizes are of different spaces. As an answer, they are its Body.
type Sizes []Size

// Size is that of a space's tuples. IsPartial says that some may be left out.
type Size struct {
	Space     uint64
	Bytes     int64
	IsPartial bool
	// Ahead is the part of a booking that no write has asked for yet.
	Ahead int64
}

//revive:disable:exported

func (*CountOn) Kind() Kind { return KindCountOn }
func (*Measure) Kind() Kind { return KindMeasure }
func (*Book) Kind() Kind    { return KindBook }
