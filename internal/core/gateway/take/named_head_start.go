package take

import (
	"time"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/gateway/memory"
	"github.com/shardline/shardline/internal/core/gateway/probes"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
)

// A probe of up to fewShards is too quick to need a head start.
var fewShards = threshold.Of(8, 1)

// A named take may be tried again and again, each time at another gateway and with the same time-out. If a try kept
// nothing of the last, then one that needs more hops than fit into that time would never end. So it has few hops
// before its first step is logged, and a time-out does not undo a step that is under way.

// probeEarly has a named take that does not wait look for "none" while it learns of its earlier attempts. If those have all
// missed, they had no effect, and so any instant of this request will do.
func (t *openTake) probeEarly() {
	g := t.room
	if t.Name == "" || !t.IsProbe() || t.Cancel || t.OrWaiting || t.Unwelcome != nil || t.hasProbedEarly {
		return
	}
	scope := probes.ScopeOf(&t.Request)
	if !g.Places.AdmitsAtOnce(memory.FannedBytes(t.KnownSpan().Len(), len(t.Pattern))) { // It will share its pool's turn instead.
		return
	}
	if p := g.pools[t.QueryKey()]; t.KnownSpan().Len() <= fewShards || p != nil && (p.expectsMatch() || len(p.stocked)+len(p.collection.near) > 0) {
		return
	}
	t.hasProbedEarly = true
	g.prober.Join(&t.seat, scope, probes.OnlyNone, func(outcome *command.Outcome) {
		switch t.sawNone = outcome.Status == command.None; {
		case t.pool == nil:
		case t.sawNone:
			t.foundNone()
		default:
			t.pool.addProber(t)
		}
	})
}

// shipmentGrace is how long a named move's shipment may go on after its time-out.
const shipmentGrace = 3 * time.Second

// afterShipment calls giveUp, unless the request is a named move whose shipment is answered without stalling.
func afterShipment(r *kernel.Request, giveUp func()) {
	last := len(r.Calls()) - 1
	if r.Name == "" || !r.Ships() || last < 0 || !r.Calls()[last].Waiting() {
		giveUp()
		return
	}
	shipment, until := r.Calls()[last], r.Gateway.Env.Now()+shipmentGrace
	var look func()
	look = func() {
		switch {
		case !shipment.Waiting():
		case shipment.Stalled() || r.Gateway.Env.Now() >= until:
			giveUp()
		default:
			r.Later(0, look)
		}
	}
	look()
}
