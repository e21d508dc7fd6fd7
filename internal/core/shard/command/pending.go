package command

import "github.com/shardline/shardline/internal/protocol/wire"

// These serve updates of wide bags, and need cluster version 4. See machine/pending.go.

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple Seek Resolve Finding Try Trial Tried

// Seek is a Watch for an update's match. It does not wait for shipments, whose messages may be behind that update's own.
type Seek struct{ Watch }

// Resolve runs a bag's pending updates at its home or sends them to parts, as far as the one numbered Through.
type Resolve struct {
	Bag
	Through uint64
	// Epoch is the one at which the span was searched.
	Epoch    uint64
	Findings []Finding
}

// Finding is where a match of some pending updates' pattern was.
type Finding struct {
	Pattern []byte `msg:",zerocopy"`
	Shard   uint32
	// IsNone says that the whole span had no match at one instant. Shard is then the home.
	IsNone bool
}

// Try has a part run the updates that have a match there. It creates no tuple. The answer's Others are their outcomes,
// Undecided for those without a match, and may stop short. Its status is Missed if the part has run a Try with a higher Number.
type Try struct {
	Bag
	Number uint64
	Trials []Trial
}

// Trial is one update of a Try. If a finish's add overflows, its outcome is a refusal with the sum, which has left the part.
type Trial struct {
	Update   wire.Update
	IsEffect bool
}

// Tried brings the answer to a Try into the home's log.
type Tried struct {
	Bag
	Number   uint64
	Shard    uint32
	Outcomes []Outcome
	// IsForgotten is set after Missed, which a Try in force gets only if its home has lost writes.
	IsForgotten bool
}

//revive:disable:exported

func (*Seek) Kind() Kind    { return KindSeek }
func (*Resolve) Kind() Kind { return KindResolve }
func (*Try) Kind() Kind     { return KindTry }
func (*Tried) Kind() Kind   { return KindTried }
