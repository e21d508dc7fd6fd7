package gateway

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// A shard forgets a request once its stamp is old, and then refuses its retries.

// latestStamp is the highest that this gateway passes on. A record is kept until its stamp is old.
func (g *Gateway) latestStamp() uint64 {
	return g.links.Clock.Now() + uint64(limits.StampLead.Milliseconds())
}

// errFarStamp ends a write that may be a retry, so its outcome is not known. With a lower stamp, a retry could run twice.
var errFarStamp = errcode.New(errcode.OutcomeUnknown, "the request's stamp is far ahead of the cluster's clock, so it was not run")

// keepAttemptsEvery is well under the shortest time for which a shard remembers a request.
const keepAttemptsEvery = limits.CrowdedRecordAge / 4

// keepAttempts lets open takes wait for any time. Such a take's retry names its last attempt, whose shard must
// still know that it missed. A record of the next attempt says that, even if the last one was never made.
func (g *Gateway) keepAttempts() {
	if g.env.Now() < g.attemptsKeptAt+keepAttemptsEvery {
		return
	}
	g.attemptsKeptAt = g.env.Now()
	old := g.links.Clock.Now() - uint64(keepAttemptsEvery.Milliseconds())
	for place := g.clients.Front(); place != nil; place = place.Next() {
		for _, r := range place.Value.(*Client).running {
			if r == nil || r.Name != "" || r.Attempt == nil || r.Stamp > old {
				continue
			}
			if t, ok := r.operation.(*openTake); ok && t.state != undecided && !g.links.IsStuck(t.Attempt.Shard) {
				keep := &command.Keep{Request: t.identity()}
				keep.Attempt = t.Attempt.Number + 1
				g.call(t.Attempt.Shard, keep, nil)
			}
		}
	}
}
