// Package admin names the commands that wire.OpAdmin carries, and gives the JSON
// bodies of each. Every command is safe to repeat.
package admin

import (
	"cmp"
	"slices"
)

// The commands, each with its request and reply body.
const (
	GetStatus      = "status"               // → Status
	ListBags       = "bags"                 // → Bags
	ListSpaces     = "space.list"           // SpaceQuery → []Space
	CreateSpace    = "space.create"         // Space (Name, Keys) → Space; "exists" only if the keys differ
	DropSpace      = "space.drop"           // Space (ID, and Name if known); the default space is emptied instead
	EmptySpace     = "space.empty"          // Space (ID); the name and keys stay, under a new ID
	DrainNode      = "node.drain"           // NodeRef
	RemoveNode     = "node.remove"          // NodeRef
	VouchNode      = "node.vouch"           // The receiving node trusts its own disk
	CatchUpNode    = "node.catch_up"        // The receiving node takes its disk for a restored one, and its peers' history for the real one
	RebuildCatalog = "node.rebuild_catalog" // Refused with UseRecover
	InspectNode    = "recover.inspect"      // → recovery.Report; these three speak for the receiving node
	PauseNode      = "recover.pause"        // recovery.PauseOrder → recovery.Report
	EnterBranch    = "recover.enter"        // recovery.EntryOrder
	ListSettings   = "setting.list"         // → []Setting
	PutSetting     = "setting.put"          // Setting
	DeleteSetting  = "setting.delete"       // Setting (Key)
)

// IsNodeCommand reports whether a command only shows or mends the nodes, and so may run during a restore.
func IsNodeCommand(command string) bool {
	return slices.Contains([]string{GetStatus, ListMembers, GetReplicas, SetReplicas, DrainNode, RemoveNode, VouchNode, CatchUpNode, RebuildCatalog}, command) || IsRecoveryCommand(command)
}

// IsRecoveryCommand reports whether a command is a step of `shardline recover`.
func IsRecoveryCommand(command string) bool {
	return slices.Contains([]string{InspectNode, PauseNode, EnterBranch}, command)
}

// UseRecover is the refusal of the commands with which release 0.3 accepted a loss.
const UseRecover = "a loss is now accepted for the whole cluster at once; run `shardline recover`, which first lists what would be lost"

// DefaultSpace always exists.
const DefaultSpace = "default"

// Space is a named tuple space. IDs are never reused.
type Space struct {
	ID   uint64         `json:"id"`
	Name string         `json:"name"`
	Keys map[string]int `json:"keys,omitempty"`
	// Width is that of the bags whose owner has chosen none. Empty stands for Ordered.
	Width string `json:"width,omitempty"`
	// JoinsNumbers says that tuples which differ only by int against float share a shard.
	JoinsNumbers bool `json:"joins_numbers,omitempty"`
	// MaxBytes is its quota, unless it is 0. A Share of 0 stands for 1.
	MaxBytes int64 `json:"max_bytes,omitempty"`
	Share    int   `json:"share,omitempty"`
	// Paused has the text of the patterns whose bags are paused.
	Paused []string `json:"paused,omitempty"`
	// PauseEnds has, for those that end by themselves, when they do, in Unix milliseconds.
	PauseEnds map[string]int64 `json:"pause_ends_ms,omitempty"`
	// PauseLengths has how long they were asked to last, in milliseconds.
	PauseLengths map[string]int64 `json:"pause_lengths_ms,omitempty"`
	// Bytes is the size of its tuples, if that was asked for. AtLeast says that some shard's part is missing from it.
	Bytes   *int64 `json:"bytes,omitempty"`
	AtLeast bool   `json:"at_least,omitempty"`
	// Version is the one at which all this held, if the space was asked for by name.
	Version Version `json:"version,omitempty"`
}

// NodeRef names a node by its NodeStatus.ID, or else by an address that no other member has.
type NodeRef struct {
	Addr string `json:"addr,omitempty"`
	Node string `json:"node,omitempty"`
}

// Consent is the body that release 0.3 sends with VouchNode. AcceptLoss is refused with UseRecover.
type Consent struct {
	AcceptLoss bool `json:"accept_loss,omitempty"`
}

// DropPrefix and a space's ID are the key of a Setting that lasts while the space is being
// dropped or emptied. Its value is the command.
const DropPrefix = "drop/"

// Setting is a replicated, cluster-wide value, such as a token's record.
type Setting struct {
	Key   string `json:"key"`
	Value string `json:"value,omitempty"`
}

// Status is the cluster as one node sees it.
type Status struct {
	Cluster string        `json:"cluster"`
	Nodes   []NodeStatus  `json:"nodes"`
	Shards  []ShardStatus `json:"shards"`
	// ClusterVersion is absent from the answer of a node of release 0.1, where it is 1.
	ClusterVersion uint32 `json:"cluster_version,omitempty"`
	// Restoring, while the cluster is being restored, says how far that is.
	Restoring string `json:"restoring,omitempty"`
	// Advice says what is wrong and what to do about it, one sentence each.
	Advice []string `json:"advice,omitempty"`
}

// NodeStatus is one member.
type NodeStatus struct {
	// ID is 16 hexadecimal digits, and belongs to the node's data folder.
	ID       string `json:"id"`
	Addr     string `json:"addr"`
	PID      int    `json:"pid"`
	Up       bool   `json:"up"`
	Zone     string `json:"zone,omitempty"`
	State    string `json:"state"` // active, copying, draining, gateway or unvouched
	DiskFull bool   `json:"disk_full,omitempty"`
	// Slow is why the node has given up its leaderships and clients, if it has.
	Slow string `json:"slow,omitempty"`
	// HeldBack says what work has been waiting at the node, and for which resource.
	HeldBack string `json:"held_back,omitempty"`
	// Supports is the highest cluster version that the node's program can follow, if it is up.
	Supports uint32 `json:"supports,omitempty"`
	// ListedAs is the ID of a silent node that shares its address with another. Shards list it by that.
	ListedAs string `json:"listed_as,omitempty"`
}

// Name returns what stands for the node in a ShardStatus.
func (n NodeStatus) Name() string { return cmp.Or(n.ListedAs, n.Addr) }

// ShardStatus is one Raft group. Leader is empty while it has none.
type ShardStatus struct {
	ID       uint32   `json:"id"`
	Leader   string   `json:"leader"`
	Replicas []string `json:"replicas"`
	Learners []string `json:"learners,omitempty"`
	Term     uint64   `json:"term"`
	// Load is commands per second, smoothed.
	Load float64 `json:"load"`
}

// Bags is what the shard leaders hold, summed. It is not one consistent point.
type Bags struct {
	// Bags are the keyed and wide bags of each shard, and the largest of the others.
	Bags []Bag `json:"bags"`
	// Blocked are the patterns with the most waiters.
	Blocked []Blocked `json:"blocked"`
	// Loads are the loads that are unfinished.
	Loads []Load `json:"loads,omitempty"`
	// Fleets are there if they were asked for. FleetsAtLeast is set if a node did not give its share.
	Fleets        []Fleet `json:"fleets,omitempty"`
	FleetsAtLeast bool    `json:"fleets_at_least,omitempty"`
	// Bills are those of the spaces that have had workers, from cluster version 6.
	Bills []Bill `json:"bills,omitempty"`
	// Missing are the shards that did not answer.
	Missing []uint32 `json:"missing,omitempty"`
	// Cut is set if some shard may have left bags out.
	Cut bool `json:"cut,omitempty"`
	// Reservations and Outbox are what is in progress now.
	Reservations uint64 `json:"reservations"`
	Outbox       uint64 `json:"outbox"`
	// Inserts and WakeUps count, since each leader began its term, the tuples stored
	// and the blocked takers woken.
	Inserts uint64 `json:"inserts"`
	WakeUps uint64 `json:"wake_ups"`
}

// Bag is the tuples of one signature. Pattern is the encoded pattern that matches them.
type Bag struct {
	Space   uint64 `json:"space"`
	Pattern []byte `json:"pattern"`
	Waiting uint64 `json:"waiting"`
	Claimed uint64 `json:"claimed"`
	Done    uint64 `json:"done"`
	Parked  uint64 `json:"parked"`
	// Delayed is the part of Claimed that is delayed tuples.
	Delayed uint64 `json:"delayed,omitempty"`
	// Removed counts the waiting tuples that were taken without a claim, as cancelled jobs
	// are, and Dropped the parked ones. Both start at cluster version 2.
	Removed uint64 `json:"removed,omitempty"`
	Dropped uint64 `json:"dropped,omitempty"`
	// Moved is the part of Removed that left for another space, from cluster version 3.
	Moved uint64 `json:"moved,omitempty"`
	// Discarded is the part of Removed that a cap has dropped or kept out, from cluster version 6.
	Discarded uint64 `json:"discarded,omitempty"`
	// Written grows by one with each tuple stored or updated, so a small bag where it
	// grows fast is a hot tuple.
	Written uint64 `json:"written"`
	// Failed counts failed tries since each leader began its term. Error is that of the last one, until a job has finished and a minute has passed.
	Failed uint64 `json:"failed,omitempty"`
	Error  string `json:"error,omitempty"`
	Work
	// Oldest are the first of the Overdue jobs.
	Oldest []OverdueJob `json:"oldest,omitempty"`
	// Longest are the oldest claims, while too few lengths are known to call any overdue.
	Longest []OverdueJob `json:"longest,omitempty"`
	// Later are the jobs that have said "later" most often, if they keep doing so.
	Later []LaterJob `json:"later,omitempty"`
}

// ListedLater is how many of a bag's jobs are listed for saying "later".
const ListedLater = 5

// LaterJob is a job that keeps saying "later". Tuple is encoded, and is left out if it is large.
type LaterJob struct {
	Tuple []byte `json:"tuple,omitempty"`
	Times uint32 `json:"times"`
	// DueMillis is what is left of its last delay.
	DueMillis uint64 `json:"due_ms"`
}

// Work is how a bag's jobs are being served.
type Work struct {
	// Urgent counts the waiting tuples of each priority above 0.
	Urgent map[uint8]uint64 `json:"urgent,omitempty"`
	// Workers counts the connected clients that hold claims, however many each has, and the requests that made detached ones.
	Workers uint64 `json:"workers,omitempty"`
	// MedianMillis, MeanMillis and P95Millis are about how long recent jobs took from claim to finish, or 0 if none is known.
	MedianMillis uint64 `json:"median_ms,omitempty"`
	MeanMillis   uint64 `json:"mean_ms,omitempty"`
	P95Millis    uint64 `json:"p95_ms,omitempty"`
	// LeftMillis is about how long the waiting and claimed jobs will take, or 0 if that is not known.
	LeftMillis uint64 `json:"left_ms,omitempty"`
	// Overdue counts the jobs that have been claimed for far longer than that.
	Overdue uint64 `json:"overdue,omitempty"`
	// Saving counts the claimed jobs that keep saving their progress.
	Saving uint64 `json:"saving,omitempty"`
	// Laters counts the times that jobs have said "later" since each leader began its term.
	Laters uint64 `json:"laters,omitempty"`
	// YoungestMillis is about the age of the newest claim, or 0 with AtLeast.
	YoungestMillis uint64 `json:"youngest_ms,omitempty"`
	// Paused and OverQuota say why no job can be claimed.
	Paused    bool `json:"paused,omitempty"`
	OverQuota bool `json:"over_quota,omitempty"`
	// RequiredTag is the only one whose workers get its jobs, unless it is empty.
	RequiredTag string `json:"require_tag,omitempty"`
	// Rate is how many of its jobs may start in a second, unless it is 0.
	Rate float64 `json:"rate,omitempty"`
	// Cap is there if the bag keeps only its best tuples.
	Cap *Cap `json:"cap,omitempty"`
	// Retries is set if a job waits for another try, after it failed or lost its worker. Unlike Failed, it outlasts a leader.
	Retries bool `json:"retries,omitempty"`
	// AtLeast is set if a shard had too many claims to look at, so that Workers and Overdue may be too low.
	AtLeast bool `json:"at_least,omitempty"`
}

// ListedOverdue is how many of a bag's overdue jobs are listed.
const ListedOverdue = 5

// OverdueJob is a claimed job. Tuple is encoded, and is left out if it is large.
type OverdueJob struct {
	Tuple     []byte `json:"tuple,omitempty"`
	AgeMillis uint64 `json:"age_ms"`
	Tries     uint32 `json:"tries"`
	// SaveAgeMillis is the age of its last save, or 0 if it has none.
	SaveAgeMillis uint64 `json:"save_age_ms,omitempty"`
	// AllowsCopy is set if its worker has the switch for second copies, and HasCopy while another runs it too.
	AllowsCopy bool   `json:"allows_second_copy,omitempty"`
	HasCopy    bool   `json:"has_second_copy,omitempty"`
	Host       string `json:"host,omitempty"`
	Process    uint32 `json:"process,omitempty"`
}

// Blocked is the requests that wait on one encoded pattern.
type Blocked struct {
	Space   uint64 `json:"space"`
	Pattern []byte `json:"pattern"`
	Waiters uint64 `json:"waiters"`
	// AtLeast is set if a node was not heard from. Its reads, and its takes of an open pattern, may then count as one.
	AtLeast bool `json:"at_least,omitempty"`
	// OnlyReads is set if none of the requests would take its match.
	OnlyReads bool `json:"only_reads,omitempty"`
}
