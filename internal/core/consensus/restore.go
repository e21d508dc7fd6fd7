package consensus

import "encoding/json"

// SoleMembership is the first of a group that is founded on one node, above a base.
func SoleMembership(node NodeID, base uint64) Membership {
	return Membership{Index: base + firstIndex, Members: []Member{{ID: base + 1, Node: node}}}
}

func soleHeader(node NodeID, base uint64) header {
	return newHeader(entryID{base + 1, base + firstIndex}, SoleMembership(node, base))
}

// SoleHeader returns a checkpoint header that makes a stored state the start of a new
// group, and that group's membership. Its only member is on node.
func SoleHeader(node NodeID) ([]byte, Membership) {
	first := soleHeader(node, 0)
	encoded, _ := json.Marshal(first) // It holds only numbers and booleans.
	return encoded, first.Membership
}
