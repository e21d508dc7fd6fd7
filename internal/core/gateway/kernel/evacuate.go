package kernel

import "github.com/shardline/shardline/internal/protocol/wire"

// evacuatedAtOnce spreads out the handshakes of a slow node's clients over several ticks.
const evacuatedAtOnce = 150

// Evacuate asks clients to move to these nodes, because this one is slow. It does not wait for a plan,
// since the catalog's leader may be moving too.
func (b *Balancer) Evacuate(refuges []string) {
	asked := 0
	b.eachListener(func(c *Client) {
		if c.roamer.asked || asked == evacuatedAtOnce {
			return
		}
		asked, b.moved, c.roamer.asked = asked+1, true, true
		c.advise(&wire.Reply{Addrs: []string{refuges[asked%len(refuges)]}, Redirect: true})
	})
}
