// Package recovery decides how a cluster goes on after it has lost more disks than it can spare. It is
// pure: package operator carries the messages, and the nodes obey them.
//
// A recovery has two steps (models/recover.pml). First each node that answers pauses, durably, and then reports
// what it has. A paused node neither hears nor sends anything, so its report stays true. Then each enters a new branch of
// the cluster, with a new generation of the catalog. Groups that can go on with those nodes are left as they are, and
// the others are founded again from their best replica. The absent nodes are strangers from then on, so nothing that
// they remember is ever heard.
//
// Each run has a ballot, and a node obeys only the highest that it has seen. A run keeps no state of its own. One that finds
// another's work half done pauses the nodes on both sides of it, and makes a further branch of them all.
package recovery

import (
	"github.com/shardline/shardline/internal/core/cluster/folder"
	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/topology/catalog"
)

// Report is a node's answer to admin.InspectNode and admin.PauseNode.
type Report struct {
	Member catalog.Member `json:"member"`
	// Boot names the node's process.
	Boot   uint64        `json:"boot"`
	Branch folder.Branch `json:"branch"`
	Pause  *folder.Pause `json:"pause,omitempty"`
	// Catalog is the node's copy. Logged are the entries that its replica of the catalog has yet to apply to Applied.
	Catalog  []byte              `json:"catalog"`
	Applied  []byte              `json:"applied,omitempty"`
	Logged   [][]byte            `json:"logged,omitempty"`
	Holdings []consensus.Holding `json:"holdings"`
	Contents
	// Listing is the last that the node was given. TakesParts is always set, since `recover` of release 0.5 asks for that.
	Listing    *folder.Listing `json:"listing,omitempty"`
	TakesParts bool            `json:"takes_parts,omitempty"`
	// These are by group: the last replica that the node has deleted as removed, and the term of the leader that it believes in.
	Removed     map[uint32]uint64 `json:"removed,omitempty"`
	LeaderTerms map[uint32]uint64 `json:"leader_terms,omitempty"`
	// Leads are the addresses at which other members may be, and Hears those from which one has just been heard.
	Leads []string `json:"leads"`
	Hears []string `json:"hears,omitempty"`
	// Forked is the address of a member that has confirmed other writes than this one.
	Forked string `json:"forked,omitempty"`
	// Dispute says why nobody is vouched for in one of the node's groups, if that is so.
	Dispute string `json:"dispute,omitempty"`
}

// Program says how new the program is that runs a recovery. It builds the next catalog, and would leave out
// whatever it does not know. So a node gives no report to one that is older than its own.
type Program struct {
	// Supports is the highest cluster version that it follows. Releases before 0.7 leave it out.
	Supports uint32 `json:"supports"`
}

// Inspection is the body of admin.InspectNode. The node keeps the Listing.
type Inspection struct {
	Program
	Listing *folder.Listing `json:"listing,omitempty"`
}

// PauseOrder is the body of admin.PauseNode. The node must be this one, and still in this branch.
type PauseOrder struct {
	Program
	Node   uint64 `json:"node"`
	Branch uint64 `json:"branch"`
	Ballot uint64 `json:"ballot"`
}

// EntryOrder is the body of admin.EnterBranch. The node must be paused under this ballot, and be the process that reported.
type EntryOrder struct {
	Ballot  uint64        `json:"ballot"`
	Boot    uint64        `json:"boot"`
	Branch  folder.Branch `json:"branch"`
	Catalog []byte        `json:"catalog"`
	// Offset is where Catalog lies in the whole. With More, the node only keeps it for the next part.
	Offset int  `json:"offset,omitempty"`
	More   bool `json:"more,omitempty"`
	// Sources are the shards that this node founds again.
	Sources []uint32 `json:"sources,omitempty"`
}
