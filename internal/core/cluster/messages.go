package cluster

import (
	"github.com/shardline/shardline/internal/core/topology/catalog"
)

//go:generate go tool msgp -io=false -tests=false -unexported

//msgp:tuple leadership ledGroup groupSize cursor crowd relocation

// hello comes from a node that has not joined.
type hello struct {
	Member catalog.Member
	// Founder is set if the sender would found a cluster.
	Founder bool
	// Dialed is the address that the first hello of a pair was sent to.
	Dialed string
	Reply  bool
	// Ticket repeats referral.Ticket.
	Ticket uint64
	// Supports is the highest cluster version that the sender can follow.
	Supports uint32
	// MissedBy is a member of a cluster that had another member at the sender's address.
	MissedBy string
}

// referral answers a hello from a member.
type referral struct {
	// Leader is the address of the catalog's leader, if it is known.
	Leader string
	// Ticket comes from the leader itself, and is its clock.
	Ticket uint64
	// Refusal says why the node cannot join.
	Refusal string
}

// leadership says who leads a group in a term.
type leadership struct {
	Group uint32
	Term  uint64
	Node  uint64
}

// ledGroup is a group as its leader sees it.
type ledGroup struct {
	Group uint32
	Term  uint64
	// Load is commands per second, and negative until it has been measured.
	Load float32
	// In a condition only. Copying are the members that wait for a snapshot.
	Voters, Learners, Copying []uint64
}

// groupSize is about what a replica of a group takes on a disk.
type groupSize struct {
	Group uint32
	Bytes int64
}

// cursor is a place in the stream of leaderships that one catalog leader has learned.
type cursor struct {
	Term, Serial uint64
}

// report goes from every member to the catalog's leader, which answers with news.
type report struct {
	Boot      uint64
	Version   uint64
	Cursor    cursor
	Zone      string
	DiskFull  bool
	Unsteady  bool // stuck, resigning or not vouched for
	LedGroups []ledGroup
	// Spread are those of them whose load is mostly a share of wide bags'.
	Spread []uint32 `msg:",omitempty"`
	// Settles are the moves that the sender has finished.
	Settles []catalog.Change
	// Supports is as in hello. Marked is the cluster version that the sender's folder demands.
	Supports, Marked uint32
	// Crowds and Relocating are the sender's topology.Census.
	Crowds     []crowd
	Relocating bool
	// Damaged is set while a replica waits for a copy in place of its damaged data. Newcomer asks for news.Whole.
	Damaged, Newcomer bool
	// OnlySlow says that the sender is Unsteady for no other reason than that, so its replicas are sound.
	OnlySlow bool
	// Spare and Reserve are the sender's placement.Room, and Sizes are those of its LedGroups. Release 0.5 skips them.
	Spare, Reserve int64       `msg:",omitempty"`
	Sizes          []groupSize `msg:",omitempty"`
	// Unstored is set while a replica cannot catch up, because its copy did not fit. Release 0.6 skips it.
	Unstored bool `msg:",omitempty"`
}

// crowd and relocation are as in package topology.
type crowd struct {
	Machine uint16
	Clients int
}

type relocation struct {
	Crowd crowd
	To    string
}

// pull asks any member for news.
type pull struct {
	Version uint64
}

// news brings a copy of the catalog up to Version, either whole or by the log
// entries that end there.
type news struct {
	Version uint64
	State   []byte
	Entries [][]byte
	// Ancestors, which go with State, are those of the sender's branch, for a node that joins it.
	Ancestors []uint64 `msg:",omitempty"`
	// From the catalog's leader: the leaderships that it learned between two cursors.
	Since, Cursor cursor
	Leaders       []leadership
	// Mark, also from the leader, is a cluster version to mark the folder with.
	Mark uint32
	// Relocations, also from the leader, are for the receiver's clients.
	Relocations []relocation
	// Silent, also from the leader, is a big-endian number with a bit for each shard whose leader has not reported lately.
	Silent []byte
	// Whole, also from the leader, tells a newcomer that every group has all its voters.
	Whole bool
}

// ask goes to the catalog's leader. With no Change it is a linearizable read.
type ask struct {
	ID      uint64
	Version uint64
	Change  *catalog.Change
	// Origin is the asker, if the ask and its answer go through another node.
	Origin uint64
}

type answer struct {
	ID, Origin    uint64
	News          news
	Space         catalog.Space
	Code, Message string
}

type whoLeads struct {
	Version uint64
	Groups  []uint32
}

type leaders struct {
	Leaders []leadership
}

// survey asks a node for its condition, for a status.
type survey struct {
	ID uint64
	// Version, unless it is zero, asks first for news of the catalog since then.
	Version uint64
}

type condition struct {
	ID              uint64
	PID             int
	DiskFull, Stuck bool
	// Older counts those of the Unvouched replicas whose disk is known to have lost something.
	Unvouched, Older int
	// Damaged counts the replicas that wait for a copy in place of their damaged data.
	Damaged   int
	LedGroups []ledGroup
	// Unstored counts the replicas whose copies do not fit on the disk.
	Unstored int
	// Unbridged is consensus.Host's count of that name. Releases before 0.5 skip it.
	Unbridged int `msg:",omitempty"`
	// Machine is Config.Machine, from cluster version 6.
	Machine string `msg:",omitempty"`
	// Stranger is the address of a node of another cluster that was heard lately.
	Stranger string
	// Forked is the address of a member that is shunned for its other history.
	Forked string
	// Dispute says why nobody is vouched for in one of the node's groups, if that is so.
	Dispute string
	// Unsettled says why a node that may be a copy is waiting, if it is.
	Unsettled string
	// Waiting are the copies of other members that ask the node where they belong.
	Waiting []waitingCopy `msg:",omitempty"`
	// Sickness is why the node is slow, if it is.
	Sickness string
	// HeldBack says what work waits at the node, and for what.
	HeldBack string
	// Supports is as in hello.
	Supports uint32
	// Version is that of the node's copy of the catalog.
	Version uint64
	// CatalogVoters counts the catalog's voters, if the node is one and is not known to have lost anything of it.
	CatalogVoters int
	// Boot is as in heartbeat.
	Boot uint64
}

// waitingCopy is an identity.WaitingCopy.
type waitingCopy struct {
	Node uint64
	Addr string
}
