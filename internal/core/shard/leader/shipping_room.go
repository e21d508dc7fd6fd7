package leader

import (
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/quota"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// A move's size is known only once it has picked its batch. It then reserves that much room in its target, as any write
// does, and holds it until the batch has left. Room that was only read would be promised to every move and shard at once.

// admitsShipment reports whether a move may be logged with its pick. If not, it goes on once its ask has an answer.
func (l *leader) admitsShipment(c *call, a *quota.Allowance) bool {
	count, bytes := c.PickedSize()
	lack := int64(bytes) - c.grant.Bytes()
	if lack <= 0 || a.Spend(&c.grant, lack) {
		return true
	}
	goOn := func() { l.propose(c) }
	if !c.step.walks() {
		// Its tuples must not be kept from takers meanwhile. A batch within the margin fits unless the space is full.
		fitting := max(1, min(count, int(int64(count)*(a.Limit()/limits.QuotaWriteMargin)/int64(bytes))))
		lack = max(0, int64(bytes)*int64(fitting)/int64(count)-c.grant.Bytes())
		l.match.PickAgainLater(&c.matching, fitting)
		goOn = func() { l.match.Enqueue(&c.matching) }
	}
	c.Ticket.Await(c)
	a.Ask(quota.Write{Call: &c.Call, Bytes: lack, IsStep: true, Grant: &c.grant, Then: func(refusal string) {
		if refusal == "" {
			goOn()
		} else {
			c.refuse(command.OverQuota, refusal)
			l.propose(c)
		}
	}})
	return false
}
