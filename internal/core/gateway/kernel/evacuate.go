package kernel

import (
	"time"

	"github.com/shardline/shardline/internal/protocol/wire"
)

// A slow node asks evacuatedAtOnce clients to move in a tick, until evacuatedInRush have gone. Any others follow
// at the usual pace, since more at once would swamp the nodes that are well.
const evacuatedAtOnce, evacuatedInRush = 150, 3000

// Evacuate asks clients to move to these nodes, because this one is slow. It does not wait for a plan,
// since the catalog's leader may be moving too.
func (b *Balancer) Evacuate(refuges []string) {
	now := b.gateway.Env.Now()
	b.evacuationPaidAt = max(b.evacuationPaidAt, now)
	most, asked := min(evacuatedAtOnce, evacuatedInRush-int((b.evacuationPaidAt-now)/moveGap)), 0
	b.eachListener(func(c *Client) {
		if c.roamer.asked || asked >= most {
			return
		}
		asked, b.evacuated, b.moved, c.roamer.asked = asked+1, b.evacuated+1, true, true
		c.advise(&wire.Reply{Addrs: []string{refuges[b.evacuated%len(refuges)]}, Redirect: true})
	})
	b.evacuationPaidAt += time.Duration(asked) * moveGap
}
