package cluster

import "time"

// unheardAfter is several heartbeats, and several rounds of a search for a leader, which a group's replicas answer.
const unheardAfter = 750 * time.Millisecond

// Unheard returns the addresses of the members that are down or have lately sent nothing. It is safe
// from any goroutine, and callers must not change the map. It is empty in a large cluster.
func (c *Cluster) Unheard() map[NodeID]string {
	if unheard := c.peers.unheard.Load(); unheard != nil {
		return *unheard
	}
	return nil
}

func (c *Cluster) listUnheard() {
	unheard := map[NodeID]string{}
	if !c.View().IsLarge() {
		for _, member := range c.state.Members {
			id := NodeID(member.ID)
			if p := c.peers.byID[id]; p != nil && (c.isDown(id) || c.awake-p.heard > unheardAfter) {
				unheard[id] = member.Addr
			}
		}
	}
	c.peers.unheard.Store(&unheard)
}
