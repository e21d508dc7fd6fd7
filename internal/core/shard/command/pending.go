package command

import (
	"github.com/shardline/shardline/internal/protocol/rule"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// These serve updates of wide bags, and need cluster version 4. Their Bag stands for its family. See machine/updates/pending.go.

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple Seek Resolve Finding Sought Try Trial Tried PutOff

// Seek is a Watch for an update's match. It does not wait for what other rounds create.
type Seek struct{ Watch }

// Resolve runs a family's pending updates at its home or sends them to parts.
type Resolve struct {
	Bag
	Findings []Finding
}

// Sought is the same for updates that have the same matches.
type Sought struct {
	Pattern string
	Numbers uint64
}

// SoughtBy returns what an update looks for.
func SoughtBy(u *wire.Update) Sought {
	if u.Numbers == 0 {
		return Sought{Pattern: string(u.Pattern)}
	}
	return Sought{string(rule.FloatPattern(u)), u.Numbers}
}

// Update returns one that has these matches, and is good only for searching.
func (s Sought) Update() *wire.Update {
	return &wire.Update{Pattern: []byte(s.Pattern), Numbers: s.Numbers}
}

// Finding is where a match of some pending updates was, as far as the one numbered Through.
type Finding struct {
	Sought
	Through uint64
	// Epoch is the one at which the span was searched.
	Epoch uint64
	Shard uint32
	// IsNone says that the whole span had no match at one instant. Shard is then the home.
	IsNone bool
}

// Try has a part run the updates that have a match there. It creates no tuple. The answer's Others are their outcomes,
// Undecided for those without a match, and may stop short. Its status is Missed if the part has run a Try with a higher Number.
type Try struct {
	Bag
	Home   uint32
	Number uint64
	Trials []Trial
	// These are for updates with Numbers. Floats has the fields in which the home knows of floats, and the part obeys Orders first.
	Floats uint64
	Orders []Obey
}

// Trial is one update of a Try. If a finish's add overflows, its outcome is a refusal with the sum, which has left the part.
// If an update's tuple would enter a bag that has no part there, its outcome is Missed with that tuple, and is the last.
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

// PutOff moves some of a family's updates to the end of their queue, with their clients' later ones. Only release 0.5 logs it.
type PutOff struct {
	Bag
	// Numbers are in rising order.
	Numbers []uint64
}

// Unstored returns the tuple that the shard had no part for, or nil.
func (c *Tried) Unstored() []byte {
	if n := len(c.Outcomes); n > 0 && c.Outcomes[n-1].Status == Missed {
		return c.Outcomes[n-1].Tuples
	}
	return nil
}

//revive:disable:exported

func (*Seek) Kind() Kind    { return KindSeek }
func (*Resolve) Kind() Kind { return KindResolve }
func (*Try) Kind() Kind     { return KindTry }
func (*PutOff) Kind() Kind  { return KindPutOff }
func (*Tried) Kind() Kind   { return KindTried }
