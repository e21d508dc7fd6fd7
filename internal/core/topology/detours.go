package topology

// detoursAtOnce is how many members are tried at a time. In a cluster of five, those are all.
const detoursAtOnce = 4

// Detours returns some members, other than self, through which to try for a node that is out of reach. Sharing no
// shard is no obstacle, so gateways are among them. A large cluster has none, since not all its nodes may be linked.
func (v *View) Detours(self NodeID, random uint64) (nodes []NodeID) {
	if v.IsLarge() {
		return nil
	}
	members := v.state.Members
	for i := 0; i < len(members) && len(nodes) < detoursAtOnce; i++ {
		if id := NodeID(members[(int(random>>33)+i)%len(members)].ID); id != self {
			nodes = append(nodes, id)
		}
	}
	return nodes
}
