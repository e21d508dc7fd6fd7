package take

import (
	"github.com/shardline/shardline/internal/core/gateway/memory"
	"github.com/shardline/shardline/internal/core/gateway/probes"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
)

// A probe of up to fewShards is too quick to need a head start.
var fewShards = threshold.Of(8, 1)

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
