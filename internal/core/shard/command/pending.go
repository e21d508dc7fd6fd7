package command

import "github.com/shardline/shardline/internal/protocol/wire"

// These serve updates of wide bags, and need cluster version 4. See journal/wide-bags.md.

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple Resolve Arrived Try Tried

// Resolve runs pending updates at their home, or sends them to the part on Shard if that is another.
type Resolve struct {
	Space   uint64
	Numbers []uint64
	Shard   uint32
	// FoundNone says that the whole span had no match, so that an update may create its tuple.
	FoundNone bool
}

// Arrived is a Delivered that keeps the jobs of the messages whose updates are Pending.
type Arrived struct {
	To      uint32
	Through uint64
	Pending []uint64
}

// Try is an outbox message which has a part run updates in order, up to the first that has no match.
type Try struct {
	Numbers []uint64
	Updates []wire.Update
}

// Tried is the outbox message that answers a Try. It has an outcome for each update that ran.
type Tried struct {
	Numbers  []uint64
	Outcomes []Outcome
}

func (c *Resolve) space() uint64 { return c.Space }

//revive:disable:exported

func (*Resolve) Kind() Kind { return KindResolve }
func (*Arrived) Kind() Kind { return KindArrived }
