package consensus

import "encoding/json"

// SoleHeader returns a checkpoint header that makes a stored state the start of a new
// group, and that group's membership. Its only member is on node.
func SoleHeader(node NodeID) ([]byte, Membership) {
	members := Membership{Index: firstIndex, Members: []Member{{ID: 1, Node: node}}}
	encoded, _ := json.Marshal(header{headerVersion, firstIndex, 1, members, nil}) // It holds only numbers and booleans.
	return encoded, members
}
