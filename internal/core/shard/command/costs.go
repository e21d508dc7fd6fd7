package command

import (
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// Class is how soon a call goes when its window is full.
type Class uint8

// The classes, in the order in which they go.
const (
	// Ending ends, renews or collects work that has begun.
	Ending Class = iota
	// Plain is new claims, and every other small request.
	Plain
	// Bulk is loads, moves and large values.
	Bulk
	// Classes is how many there are.
	Classes
)

func (c Class) String() string { return [...]string{"ending", "plain", "bulk"}[c] }

// Cost is what a call asks of its gateway's window for the leader's node.
type Cost struct {
	// Units counts small calls. A call that costs none never waits.
	Units int
	// PieceUnits is the size of the piece of a value that a load writes or reads. Units leaves it out, since turns and leaders pace those.
	PieceUnits int
	Class      Class
	// MayPark is set if the leader may keep the call unanswered at no cost, as it does a blocked take.
	MayPark bool
	// OutlivesCaller is set if the call is sent even though it was withdrawn while it waited.
	OutlivesCaller bool
}

// One unit is about as much work for a leader as each of these.
const BytesPerUnit, claimsPerUnit = 1 << 10, 4

// BulkBytes is the size from which a write counts as a load.
var BulkBytes = threshold.Of(64<<10, 2<<10)

// CostOf returns the cost of a command whose tuples have this size as they are sent.
func CostOf(c Command, bytes int) Cost {
	if cost := kinds[c.Kind()].cost; cost != nil {
		return cost(c, bytes+SavedBytes(c))
	}
	return Cost{}
}

func unitsOf(bytes int) int { return 1 + bytes/BytesPerUnit }

// sized is the cost of a kind whose calls differ only in their size.
func sized(cost Cost) func(Command, int) Cost {
	return func(_ Command, bytes int) Cost {
		call := cost
		call.Units = unitsOf(bytes)
		return call
	}
}

func costOfWrite(_ Command, bytes int) Cost {
	if bytes >= BulkBytes {
		return Cost{Units: unitsOf(bytes), Class: Bulk}
	}
	return Cost{Units: unitsOf(bytes), Class: Plain}
}

func costOfGetPiece(c Command, bytes int) Cost {
	if get := c.(*GetPiece); !get.OnlyChecks && get.Value.Size >= uint64(BulkBytes) {
		return Cost{Units: unitsOf(bytes), PieceUnits: int(min(get.Value.Size, limits.PieceBytes)) / BytesPerUnit, Class: Bulk}
	}
	return Cost{Units: unitsOf(bytes), Class: Plain}
}

func costOfPutPiece(c Command, bytes int) Cost {
	return Cost{Units: unitsOf(bytes), PieceUnits: PieceBytes(c) / BytesPerUnit, Class: Bulk}
}

func costOfSettle(c Command, bytes int) Cost {
	settle := c.(*Settle)
	claims := len(settle.Claims)
	for i := range settle.Requests {
		claims += int(settle.Requests[i].Max)
	}
	return Cost{Units: unitsOf(bytes) + len(settle.Requests) - 1 + claims/claimsPerUnit, Class: Ending, OutlivesCaller: true}
}

func costOfShip(c Command, bytes int) Cost { return costOfTake(&c.(*Ship).Take, bytes) }

// costOfTake charges nothing for the tuples that a collector asks for. It asks for far more than it usually
// gets, and the leader paces large takes by what they find.
func costOfTake(c Command, _ int) Cost {
	take, cost := c.(*Take), Cost{Units: 1, Class: Plain, MayPark: true}
	if take.Lease != nil {
		cost.Units += int(take.Max) / claimsPerUnit
	}
	switch isCollector := take.Lease == nil && take.Max > 1; {
	case take.Token != 0: // Its reservation would run out.
		cost.Class = Ending
	case take.Move != nil || take.Requeue:
		cost.Class = Bulk
	case isCollector:
		cost.Class = Ending
	}
	return cost
}
