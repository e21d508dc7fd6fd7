// Package take serves the requests that remove, claim or change a match and may wait for one, and those that acknowledge or undo a take.
package take

import (
	"time"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/gateway/probes"
	"github.com/shardline/shardline/internal/core/gateway/scout"
	"github.com/shardline/shardline/internal/core/gateway/stock"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Room has the takes and updates of one gateway.
type Room struct {
	*kernel.Gateway
	prober     *probes.Room
	tables     *stock.Room
	pools      map[kernel.QueryKey]*reservationPool
	headStarts headStarts
	acceptTime acceptTime
	// scouts find second copies for idle workers.
	scouts *scout.Scouts
	hosts  hostFinder
	// contests counts the updates that queue among takers.
	contests int
	undos    adoptedUndos
	trails   trails
	// attemptsKeptAt is when KeepAttempts last ran.
	attemptsKeptAt time.Duration
}

// New returns the room of one gateway.
func New(g *kernel.Gateway, prober *probes.Room, tables *stock.Room, hosts hostFinder) *Room {
	room := &Room{
		Gateway: g, prober: prober, tables: tables, pools: map[kernel.QueryKey]*reservationPool{}, undos: adoptedUndos{}, hosts: hosts,
		trails: trails{known: map[trailKey]*trail{}},
		scouts: scout.New(scout.Gateway{Links: g.Links, Now: g.Env.Now, After: g.Later, FindHosts: hosts.FindHosts}),
	}
	g.Links.OnTrails = room.receiveTrails
	return room
}

// OperationFor returns the operation of a take or an update, or of a request that acknowledges or undoes one.
func (g *Room) OperationFor(r *wire.Request, isDirected bool) kernel.Operation {
	switch {
	case kernel.RecallsMove(r):
		return new(moveRecall)
	case kernel.IsReceipt(r):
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

// HasPool reports whether takers wait for a query, or have lately.
func (g *Room) HasPool(key kernel.QueryKey) bool { return g.pools[key] != nil }

// HasPlacedPool reports whether a query's reservation pool has a place in memory.
func (g *Room) HasPlacedPool(key kernel.QueryKey) bool {
	p := g.pools[key]
	return p != nil && g.Places.Holds(&p.place)
}

// IsUndoing reports whether the gateway carries on with the undo of a client that has left.
func (g *Room) IsUndoing() bool { return len(g.undos) > 0 }

// keepAttemptsEvery is well under the shortest time for which a shard remembers a request.
const keepAttemptsEvery = limits.CrowdedRecordAge / 4

// KeepAttempts lets open takes wait for any time. Such a take's retry names its last attempt, whose shard must
// still know that it missed. A record of the next attempt says that, even if the last one was never made.
func (g *Room) KeepAttempts() {
	if g.Env.Now() < g.attemptsKeptAt+keepAttemptsEvery {
		return
	}
	g.attemptsKeptAt = g.Env.Now()
	old := g.Links.Clock.Now() - uint64(keepAttemptsEvery.Milliseconds())
	for r := range g.Running {
		if r.Name != "" || r.Attempt == nil || r.Stamp > old {
			continue
		}
		if t, ok := r.Operation().(*openTake); ok && t.state != undecided && !g.Links.IsStuck(t.Attempt.Shard) {
			keep := &command.Keep{Request: t.Identity()}
			keep.Attempt = t.Attempt.Number + 1
			g.Call(t.Attempt.Shard, keep, nil)
		}
	}
}
