package link

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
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

// demand is what a call asks of a window.
type demand struct {
	// cost is in units of one small call. A call without a cost never waits.
	cost  int
	class Class
	// mayPark is set if the leader may keep the call unanswered at no cost, as it does a blocked take.
	mayPark bool
	// outlivesCaller is set if the call is sent even though it was withdrawn while it waited.
	outlivesCaller bool
}

// One unit of cost is about as much work for a leader as each of these.
const bytesPerCost, claimsPerCost = 1 << 10, 4

// bulkBytes is the size from which an out counts as a load.
var bulkBytes = threshold.Of(64<<10, 2<<10)

// CostOf is the room that a command of this size has taken in its caller's window.
func CostOf(c command.Command, bytes int) int { return demandOf(c, bytes).cost }

// demandOf gives no cost to the calls that keep leases, reservations, probes and outboxes going. Their senders bound them.
// Nor does it to counts, tops and pages. Those have had a turn at their gateway, and would otherwise wait for another at each shard.
func demandOf(c command.Command, bytes int) demand {
	bytes += command.SavedBytes(c)
	cost := 1 + bytes/bytesPerCost
	switch c := c.(type) {
	case *command.Settle:
		claims := len(c.Claims)
		for i := range c.Requests {
			claims += int(c.Requests[i].Max)
		}
		return demand{cost: cost + len(c.Requests) - 1 + claims/claimsPerCost, class: Ending, outlivesCaller: true}
	case *command.Undo: // It may wait for a wide bag's home.
		return demand{cost: cost, class: Ending, mayPark: true, outlivesCaller: true}
	case *command.Acknowledge, *command.Close:
		return demand{cost: cost, class: Ending, outlivesCaller: true}
	case *command.Advance: // Its take has had a turn to read its record, and its reservation would run out.
		return demand{cost: cost, class: Ending}
	case *command.Redirect, *command.ClaimCopy:
		return demand{cost: cost, class: Plain}
	case *command.PutPiece:
		return demand{cost: cost, class: Bulk}
	case *command.GetPiece:
		if !c.OnlyChecks && c.Value.Size >= uint64(bulkBytes) {
			return demand{cost: cost, class: Bulk}
		}
		return demand{cost: cost, class: Plain}
	case *command.SealPut, *command.DeleteValue:
		return demand{cost: cost, class: Ending}
	case *command.Out, *command.BeginPut:
		if bytes >= bulkBytes {
			return demand{cost: cost, class: Bulk}
		}
		return demand{cost: cost, class: Plain}
	case *command.Take:
		return demandOfTake(c)
	case *command.Renew: // Its lease is running.
		return demand{cost: cost, class: Ending, mayPark: true}
	case *command.Update, *command.Read, *command.Home, *command.CheckRoom:
		return demand{cost: cost, class: Plain, mayPark: true}
	case *command.Ship:
		return demandOfTake(&c.Take)
	case *command.Requeue, *command.Step:
		return demand{cost: cost, class: Bulk, mayPark: true}
	default:
		return demand{}
	}
}

// demandOfTake charges nothing for the tuples that a collector asks for. It asks for far more than it usually
// gets, and the leader paces large takes by what they find.
func demandOfTake(take *command.Take) demand {
	d := demand{cost: 1, class: Plain, mayPark: true}
	if take.Lease != nil {
		d.cost += int(take.Max) / claimsPerCost
	}
	switch isCollector := take.Lease == nil && take.Max > 1; {
	case take.Token != 0: // Its reservation would run out.
		d.class = Ending
	case take.Move != nil || take.Requeue:
		d.class = Bulk
	case isCollector:
		d.class = Ending
	}
	return d
}
