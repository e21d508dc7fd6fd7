package command

import "github.com/shardline/shardline/internal/protocol/wire"

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple Keep Forget Spill Index Drop Version Renumber

// Keep gives a blocked request a record, so that Forget does not lock it out.
type Keep struct{ Request }

// Forget drops the records of requests that were last seen before a stamp.
type Forget struct{ Before uint64 }

// Spill moves from memory to the store the records of requests that were last seen before a stamp.
// It divides the slots into Parts, and moves only one of those.
type Spill struct {
	Before      uint64
	Part, Parts uint32
}

// Index has the other replicas keep an index that the leader uses, so that the next leader has it.
type Index struct {
	Space     uint64
	Area      wire.Area
	Signature []byte `msg:",zerocopy"`
	// Fields has a bit for each indexed field.
	Fields uint64
}

// Drop removes a space.
type Drop struct{ Space uint64 }

// Version lets the commands after it be any that this cluster version allows.
type Version struct{ Number uint32 }

// Renumber is the first command after an accepted loss. See machine/outbox/losses.go.
type Renumber struct{ Term uint64 }

func (c *Drop) space() uint64 { return c.Space }

//revive:disable:exported

func (*Keep) Kind() Kind     { return KindKeep }
func (*Forget) Kind() Kind   { return KindForget }
func (*Spill) Kind() Kind    { return KindSpill }
func (*Index) Kind() Kind    { return KindIndex }
func (*Drop) Kind() Kind     { return KindDrop }
func (*Version) Kind() Kind  { return KindVersion }
func (*Renumber) Kind() Kind { return KindRenumber }
