package leader

import (
	"fmt"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A job passes the second gate in two steps. A search for a claim passes over the bags whose rules hold their jobs back
// (match/paused_bags.go) or whose rate is used up (match/paced_bags.go), so that claim waits.
// A job that has been picked may then still be refused, just before it is logged.

// mayStartJobOf is both steps at once, for a second copy, whose job is not searched for. That also waits for a permit.
func (l *leader) mayStartJobOf(bag store.BagKey) bool {
	return !l.match.IsPaused(bag) && !l.host.memory.claimsFull && !l.quotas.Of(bag.Space()).StopsClaims()
}

// refusalOfTag returns "" if a claim with this tag may have the jobs of a bag.
func (l *leader) refusalOfTag(space uint64, signature []byte, tag string) string {
	if required := l.policies.RequiredTag(space, signature); required != "" && required != tag {
		return fmt.Sprintf("the bag requires %s, and this worker has %s", wire.DescribeTag(required), wire.DescribeTag(tag))
	}
	return ""
}

// withholdJobsForTag is withholdJobsForQuota for a bag that requires another tag.
func (l *leader) withholdJobsForTag(c *call) {
	if c.Pick == nil || c.Lease == nil {
		return
	}
	refusal := l.refusalOfTag(c.Space, c.Pick.Signature, c.Lease.Tag)
	if refusal == "" {
		return
	}
	if l.match.DropPick(&c.matching); c.Kind.Growth() != command.ByEnding {
		c.Become(&command.Close{Request: *c.Request(), Ending: command.WrongTag})
		c.refusal = refusal
	}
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
