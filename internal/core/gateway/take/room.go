package gateway

import (
	"time"

	"github.com/shardline/shardline/internal/core/gateway/scout"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// takeRoom has the takes and updates of one gateway.
type takeRoom struct {
	*Gateway
	prober     *prober
	tables     *stockRoom
	pools      map[queryKey]*reservationPool
	headStarts headStarts
	acceptTime acceptTime
	// scouts find second copies for idle workers.
	scouts *scout.Scouts
	hosts  hostFinder
	// contests counts the updates that queue among takers.
	contests int
	undos    adoptedUndos
	// attemptsKeptAt is when keepAttempts last ran.
	attemptsKeptAt time.Duration
}

func newTakeRoom(g *Gateway, prober *prober, tables *stockRoom, hosts hostFinder) *takeRoom {
	return &takeRoom{
		Gateway: g, prober: prober, tables: tables, pools: map[queryKey]*reservationPool{}, undos: adoptedUndos{}, hosts: hosts,
		scouts: scout.New(scout.Gateway{Links: g.links, Now: g.env.Now, After: g.after, FindHosts: hosts.findHosts}),
	}
}

// operationFor returns the operation of a take or an update, or of a request that acknowledges or undoes one.
func (g *takeRoom) operationFor(r *wire.Request, isDirected bool) operation {
	switch {
	case recallsMove(r):
		return new(moveRecall)
	case isReceipt(r):
		return new(receipt)
	case r.Op == wire.OpAcknowledge:
		return new(acknowledge)
	case r.Op == wire.OpUndo:
		return &undo{room: g}
	case r.Op == wire.OpUpdate:
		return &update{blocking: blocking{room: g}}
	case isDirected && !usesAttempts(r):
		return &directedTake{blocking: blocking{room: g}}
	default:
		return &openTake{room: g}
	}
}

// hasPool reports whether takers wait for a query, or have lately.
func (g *takeRoom) hasPool(key queryKey) bool { return g.pools[key] != nil }

// hasPlacedPool reports whether a query's reservation pool has a place in memory.
func (g *takeRoom) hasPlacedPool(key queryKey) bool {
	p := g.pools[key]
	return p != nil && g.places.holds(&p.place)
}

// isUndoing reports whether the gateway carries on with the undo of a client that has left.
func (g *takeRoom) isUndoing() bool { return len(g.undos) > 0 }

// keepAttemptsEvery is well under the shortest time for which a shard remembers a request.
const keepAttemptsEvery = limits.CrowdedRecordAge / 4

// keepAttempts lets open takes wait for any time. Such a take's retry names its last attempt, whose shard must
// still know that it missed. A record of the next attempt says that, even if the last one was never made.
func (g *takeRoom) keepAttempts() {
	if g.env.Now() < g.attemptsKeptAt+keepAttemptsEvery {
		return
	}
	g.attemptsKeptAt = g.env.Now()
	old := g.links.Clock.Now() - uint64(keepAttemptsEvery.Milliseconds())
	for r := range g.running {
		if r.Name != "" || r.Attempt == nil || r.Stamp > old {
			continue
		}
		if t, ok := r.operation.(*openTake); ok && t.state != undecided && !g.links.IsStuck(t.Attempt.Shard) {
			keep := &command.Keep{Request: t.identity()}
			keep.Attempt = t.Attempt.Number + 1
			g.call(t.Attempt.Shard, keep, nil)
		}
	}
}
