package cluster

import "slices"

// Relay returns a random replica of a shard through which this node may reach target,
// or zero if there is none.
func (c *Cluster) Relay(shard uint32, target NodeID) NodeID {
	relays := slices.DeleteFunc(slices.Clone(c.state.Groups[shard].Holders()), func(id uint64) bool {
		node := NodeID(id)
		return node == target || node == c.me.ID || c.isDown(node)
	})
	if len(relays) == 0 {
		return 0
	}
	return NodeID(relays[c.env.Random()%uint64(len(relays))])
}
