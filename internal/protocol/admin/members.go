package admin

// ListMembers replies with []Member, as new as the catalog was when it was sent.
const ListMembers = "node.list"

// MemberState is how far a member is from leaving.
type MemberState string

// A member that is not Active is given no new replica. Removed and Replaced ones have left
// the cluster once they hold none, and only the latest of those are still listed.
const (
	Active   MemberState = "active"
	Draining MemberState = "draining"
	Removed  MemberState = "removed"
	// Replaced members lost their address to a node with an empty folder.
	Replaced MemberState = "replaced"
)

// Member is a node as the catalog has it.
type Member struct {
	// ID is the node's NodeStatus.ID.
	ID    string      `json:"id"`
	Addr  string      `json:"addr"`
	State MemberState `json:"state"`
	// Replicas counts the shards, and the catalog, that have or may still need a replica on the node.
	Replicas int `json:"replicas"`
}

// SetReplicas takes a ReplicaCount, and needs cluster version 6. GetReplicas replies with one, as new as the catalog was when it was sent.
const SetReplicas, GetReplicas = "replicas.set", "replicas.get"

// ReplicaCount is how many replicas each shard is to have.
type ReplicaCount struct {
	Replicas int `json:"replicas"`
	// Resizing counts the shards, and the catalog, that have yet to reach that number.
	Resizing int `json:"resizing,omitempty"`
	// Version is the catalog's. A change names the one that its caller has read.
	Version Version `json:"version,omitempty"`
}
