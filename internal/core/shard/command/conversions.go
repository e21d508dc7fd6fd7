package command

import "github.com/shardline/shardline/internal/protocol/wire"

// These make floats of a family's ints, and need cluster version 5. See machine/updates/conversions.go.

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple Convert Converted

// Convert looks at up to Max tuples of an update's family on one shard, and gives them floats in the fields of Floats.
// It goes on from the number From in the store's bag At, unless that is empty. Its outcome is Done, with the next At in Tuples and
// the next From in Count if there is more to do. It is Missed, with a tuple, if that would enter a bag which has no part there.
type Convert struct {
	Space  uint64
	Home   uint32
	Update wire.Update
	Floats uint64
	// Orders are obeyed first.
	Orders []Obey
	At     string
	From   uint64
	Max    uint32
}

// Converted ends a conversion at its home. With Unstored, it only gives Shard a part of that tuple's bag.
type Converted struct {
	Space, Number uint64
	Shard         uint32
	Unstored      []byte
}

func (c *Convert) space() uint64   { return c.Space }
func (c *Converted) space() uint64 { return c.Space }

//revive:disable:exported

func (*Convert) Kind() Kind   { return KindConvert }
func (*Converted) Kind() Kind { return KindConverted }
