package leader

import (
	"cmp"
	"fmt"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A job passes the second gate in two steps. A search for a claim passes over the bags whose rules hold their jobs back
// (match/paused_bags.go) or whose rate is used up (match/paced_bags.go), so that claim waits.
// A job that has been picked may then still be refused, just before it is logged.

// mayStartJobOf makes both checks for a second copy, which needs no search. The copy must also wait for its rate's permit.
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

func (c *call) hasPickedJobs() bool { return c.Pick != nil && c.Lease != nil }

// withholdJobs frees the jobs that were picked for a call which is about to be logged. A Settle still ends its claims.
// A claim is refused with this ending, and with this text unless it is empty.
func (l *leader) withholdJobs(c *call, ending command.Status, text string) {
	if l.match.DropPick(&c.matching); c.Kind.Growth() != command.ByEnding {
		c.refuse(ending, text)
	}
}

func (l *leader) withholdJobsForTag(c *call) {
	if !c.hasPickedJobs() {
		return
	}
	refusal := l.refusalOfTag(c.Space, c.Pick.Signature, c.Lease.Tag)
	for _, more := range c.Pick.More {
		refusal = cmp.Or(refusal, l.refusalOfTag(c.Space, more.Signature, c.Lease.Tag))
	}
	if refusal != "" {
		l.withholdJobs(c, command.WrongTag, refusal)
	}
}

// withholdJobsForMemory is for a node whose claims have used their share of its memory.
func (l *leader) withholdJobsForMemory(c *call) {
	if c.hasPickedJobs() && !l.host.useReserve(c.Space, machine.ClaimMemory(c.PickedSize())) {
		l.withholdJobs(c, command.Refused, "")
	}
}

// withholdJobsForQuota also withholds a Settle's next jobs while the space's size is unknown, since its results must not wait for that.
func (l *leader) withholdJobsForQuota(c *call) {
	a := l.quotas.Of(c.Space)
	if a == nil || !c.hasPickedJobs() {
		return
	}
	if refusal := a.RefusalOfClaims(); refusal != "" || c.Kind.Growth() == command.ByEnding && a.IsUnsized() {
		l.withholdJobs(c, command.OverQuota, refusal)
	}
}
