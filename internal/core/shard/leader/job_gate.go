package leader

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
)

// A job passes the second gate in two steps. A search for a claim passes over the bags whose rules hold their jobs back
// (match/paused_bags.go), so that claim waits. A job that has been picked may then still be refused, just before it is logged.

// mayStartJobOf is both steps at once, for a second copy, whose job is not searched for.
func (l *leader) mayStartJobOf(bag store.BagKey) bool {
	return !l.match.IsPaused(bag) && !l.host.memory.claimsFull && !l.quotas.Of(bag.Space()).StopsClaims()
}

// withholdJobsForQuota takes its jobs from a call that is about to be logged. One that ends claims still does that.
func (l *leader) withholdJobsForQuota(c *call) {
	a := l.quotas.Of(c.Space)
	if a == nil || c.Pick == nil || c.Lease == nil {
		return
	}
	refusal, endsClaims := a.RefusalOfClaims(), c.Kind.Growth() == command.ByEnding
	if refusal == "" && (!endsClaims || !a.IsUnsized()) {
		return
	}
	if l.match.DropPick(&c.matching); !endsClaims {
		c.refuseForQuota(refusal)
	}
}
