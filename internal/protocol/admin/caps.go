package admin

import (
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// KeepAll, as the Keep of a BagChoice, lifts a bag's cap.
const KeepAll = -1

// Cap has a bag keep only the Keep tuples whose Field is highest, or else Lowest. A Keep of zero keeps all.
type Cap struct {
	// Serial rises with each of the owner's choices, and is zero if there has been none.
	Serial uint64 `json:"serial,omitempty"`
	Keep   uint32 `json:"keep,omitempty"`
	Field  uint32 `json:"field,omitempty"`
	Lowest bool   `json:"lowest,omitempty"`
}

// Intent is a cap that an owner has asked for, and the width that is to come with it. It is open until every shard
// has barred the bag's claims, or one has found it to be a bag of jobs. It needs cluster version 6.
type Intent struct {
	Cap       Cap    `json:"cap"`
	Width     string `json:"width,omitempty"`
	IsRefused bool   `json:"refused,omitempty"`
}

// IsOpen is false for the zero Intent.
func (i Intent) IsOpen() bool { return i.Cap.Serial != 0 && !i.IsRefused }

// Cap returns the one that a choice gives a bag, with the least Serial that it may have. That is zero if the cap is to stay as it is.
func (c *BagChoice) Cap(bag tuple.Signature) (Cap, error) {
	kinds := bag.Shape()[1:]
	field := len(kinds) - 1
	if c.Field != nil {
		field = *c.Field
	}
	switch {
	case c.Keep < KeepAll:
		return Cap{}, errcode.New(errcode.Invalid, "a bag cannot keep %d tuples", c.Keep)
	case c.Keep > limits.KeptTuples:
		return Cap{}, errcode.New(errcode.TooLarge, "a bag can keep all its tuples, or at most the best %d", limits.KeptTuples)
	case c.Keep <= 0 && (c.Field != nil || c.Lowest):
		return Cap{}, errcode.New(errcode.Invalid, "a field to rank by, and lowest, need a number of tuples to keep")
	case c.Keep == 0:
		return Cap{}, nil
	case c.Keep == KeepAll:
		return Cap{Serial: c.After + 1}, nil
	case field < 0 || field >= len(kinds):
		return Cap{}, errcode.New(errcode.Invalid, "the pattern has no field %d; fields count from 0", field)
	case field == 0 || !tuple.Kind(kinds[field]).IsNumber():
		return Cap{}, errcode.New(errcode.Invalid, "field %d cannot rank, since it is not ?int or ?float; fields count from 0", field)
	}
	return Cap{Serial: c.After + 1, Keep: uint32(c.Keep), Field: uint32(field), Lowest: c.Lowest}, nil
}
