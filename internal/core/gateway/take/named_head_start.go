package take

import (
	"github.com/shardline/shardline/internal/core/gateway/memory"
	"github.com/shardline/shardline/internal/core/gateway/probes"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A probe of up to fewShards is too quick to need a head start.
var fewShards = threshold.Of(8, 1)

func (t *openTake) startNamed() {
	switch last := t.room.trailOf(&t.Request); {
	case last.HasArrived:
		t.callHome(readingHome, &command.Home{Request: t.NamedIdentity()}, nil)
	case last.Attempt > 0:
		t.followsTrail = true
		t.commit(wire.Attempt{Number: last.Attempt, Shard: last.Shard})
	default:
		t.readHome()
	}
}

// OnRunOn leaves the trail of an attempt that is under way.
func (t *openTake) OnRunOn() {
	if t.state == undecided {
		t.room.leaveTrail(&t.Request, trail{Attempt: t.attempt, Shard: t.shard})
	}
}

// readHome learns of the earlier attempts. A take that does not wait looks for a match meanwhile, and for "none".
func (t *openTake) readHome() {
	t.followsTrail = false
	t.callHome(readingHome, &command.Home{Request: t.NamedIdentity()}, nil)
	if !t.IsProbe() || t.Cancel || t.OrWaiting || t.Unwelcome != nil {
		return
	}
	t.probeEarly()
	if t.urgency == nil || t.urgency.MoreUrgent(nil) == nil {
		t.room.poolFor(t).join(t)
	}
}

// endHeadStart is for a take that has an earlier attempt or an ending. Its early probe is still of use if that attempt has missed.
func (t *openTake) endHeadStart() {
	if !t.isProbingEarly {
		t.stopListening()
	} else if t.pool != nil {
		t.pool.leave(t)
	}
	t.declineEarlyOffer()
}

func (t *openTake) declineEarlyOffer() {
	if t.earlyOffer != nil {
		t.room.decline(*t.earlyOffer)
		t.earlyOffer = nil
	}
}

// probeEarly has a named take that does not wait look for "none" while it learns of its earlier attempts. If those have all
// missed, they had no effect, and so any instant of this request will do.
func (t *openTake) probeEarly() {
	g := t.room
	if t.hasProbedEarly {
		return
	}
	scope := probes.ScopeOf(&t.Request)
	if !g.Places.AdmitsAtOnce(memory.FannedBytes(t.KnownSpan().Len(), len(t.Pattern))) { // It will share its pool's turn instead.
		return
	}
	if p := g.pools[t.QueryKey()]; t.KnownSpan().Len() <= fewShards || p != nil && (p.expectsMatch() || len(p.stocked)+len(p.collection.near) > 0) {
		return
	}
	t.hasProbedEarly, t.isProbingEarly = true, true
	g.prober.Join(&t.seat, scope, probes.OnlyNone, func(outcome *command.Outcome) {
		t.isProbingEarly = false
		switch t.sawNone = outcome.Status == command.None; {
		case t.pool == nil:
		case t.sawNone:
			t.foundNone()
		default:
			t.pool.addProber(t)
		}
	})
}
