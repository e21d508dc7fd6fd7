package take

import (
	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A take costs much the same whatever it finds, and a collector that keeps up asks again at once. So while a bag fills
// in rounds, its large takes wait for the next step, and share its syncs. A collector that is behind does not wait.

// largeTake is the smallest batch of a collector.
var largeTake = threshold.Of[uint32](256, 2)

// A take of worthwhileTake tuples gains nothing by growing. In columns, it may also be full with few bytes.
const worthwhileTake = 1 << 15

// A take visits one shard. With one take in each step for every shardsPerTake, a lone collector gets round in under two seconds.
const shardsPerTake = 64

// collectedBag returns the bag of a collector's take if that fills in rounds, or nil.
func collectedBag(r *kernel.Request) *kernel.FilledBag {
	if r.Max < largeTake || r.Op != wire.OpIn && r.Op != wire.OpInp || r.Name != "" {
		return nil
	}
	return r.FilledBag()
}

// joinsRound reports whether a take has been put off. It then runs as the given operation.
func (g *Room) joinsRound(r *kernel.Request, later func() kernel.Operation) bool {
	bag := collectedBag(r)
	if bag == nil || r.Cancel || r.Unwelcome != nil || r.Attempt != nil && !r.Fresh {
		return false
	}
	if step := g.Rounds.Step(); bag.FreedIn != step {
		bag.FreedIn, bag.FreeTakes = step, max(bag.FreeTakes, (r.KnownSpan().Len()-1)/shardsPerTake)
	}
	if bag.FreeTakes > 0 {
		bag.FreeTakes--
		return false
	}
	r.RunAs(&lingeringTake{then: later()})
	return true
}

// isFull reports whether a take has probably left matches behind.
func isFull(r *kernel.Request, a *command.Answer) bool {
	return a.Outcome.Count >= uint64(r.Max) || len(a.Outcome.Tuples) >= limits.BatchBytes/2 || leavesBacklog(a.Outcome.Count, a.Stock)
}

// noteIfBehind lets another take follow a full one at once.
func noteIfBehind(r *kernel.Request, a *command.Answer) {
	if bag := collectedBag(r); bag != nil && (isFull(r, a) || a.Outcome.Count >= worthwhileTake) {
		bag.FreeTakes++
	}
}

// lingeringTake is a take that has yet to start.
type lingeringTake struct {
	kernel.Request
	then kernel.Operation
}

func (o *lingeringTake) Start()        { o.Gateway.Rounds.AwaitStep(o) }
func (o *lingeringTake) OnCancel()     { o.StartInRound() }
func (o *lingeringTake) StartInRound() { o.RunAs(o.then) }
