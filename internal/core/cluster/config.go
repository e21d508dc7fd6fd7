package cluster

import (
	"log/slog"
	"time"

	"github.com/shardline/shardline/internal/core/cluster/identity"
	"github.com/shardline/shardline/internal/core/cluster/recovery"
	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/admin"
)

// NodeID names one life of a data folder. It is random and never zero. A node
// that loses its data comes back under a new one.
type NodeID = consensus.NodeID

// ErrRestart is in the Err of a node that can repair itself: Close it, then Open
// it again.
var ErrRestart = identity.ErrRestart

// Config is how a node is started. Addr, Zone, Join and GatewayOnly are saved in
// the data folder, and the saved values stand in for zero ones.
type Config struct {
	// Dir is the data folder, on the Env's Disk.
	Dir string
	// Addr is the address that other nodes and clients reach this one at.
	Addr string
	// Zone is the node's failure domain, if it is wider than its host.
	Zone string
	// MemoryDir is a folder on the Env's Memory. Nodes may share it.
	MemoryDir string
	// PlaceOf, which may be nil, returns a text that a copy of a folder does not share, or "".
	PlaceOf func(dir string) string
	// Machine is the host's name. It is empty in a trial cluster, whose nodes are meant to share one.
	Machine string
	// Hardware names parts of the machine that no other machine has, the most lasting first.
	Hardware []string
	// Join holds addresses of members.
	Join []string
	// Found lets an empty node found a cluster of Shards shards with Replicas
	// replicas each, once every node in Join has answered that it is in none.
	// Zero sizes are 64 and 3.
	Found    bool
	Shards   int
	Replicas int
	// FoundAfter is how long a founder first listens for a cluster that misses a member at its address.
	FoundAfter time.Duration
	// OnlyJoin keeps an empty node out of every cluster but those of the nodes in Join.
	OnlyJoin bool
	// GatewayOnly nodes serve clients and hold no replicas.
	GatewayOnly bool
	// Forget names the fields whose zero values replace the saved ones.
	Forget struct{ Zone, Join, GatewayOnly bool }
	// MemoryBytes bounds the store's memory. Zero is the store's default.
	MemoryBytes int64
	// Cores, which may be nil, returns how many processors the node may use now.
	Cores func() int
	// OpenTables bounds the files that the store keeps open. Zero is the store's default.
	OpenTables int
	// RebuildAfter is how long a node may stay silent before its replicas are rebuilt
	// on other nodes. The value of the catalog's leader counts. Zero is a minute.
	RebuildAfter time.Duration
	// LogBytes is how much Raft log calls for a checkpoint, and scales how much is
	// kept for replicas that lag. Zero is up to 384 MiB. Tests shrink it to force snapshots.
	LogBytes int64
	// DropLastWrite is the name that a refusal to start gave to the bad last write of an only copy.
	DropLastWrite string
	// Supports is the highest cluster version that the node follows. Zero is the latest.
	// Tests lower it to stand in for an older program.
	Supports uint32
	// AmendSetting, which may be nil, brings a setting that an older release wrote up to date. The
	// catalog's leader calls it for every setting just before it raises the cluster version.
	AmendSetting func(admin.Setting) admin.Setting
	// NoteLastSpace, which may be nil, is given the highest space ID of each catalog before any View has it.
	NoteLastSpace func(id uint64)
	// PID is shown in the cluster's status.
	PID int
	// Log may be nil.
	Log *slog.Logger
}

// App is the part of a node that serves tuples. Only OpenShard is called before
// Open returns.
type App interface {
	// OpenShard makes the state machine of a local replica.
	OpenShard(shard uint32, s *store.Shard, g consensus.Group) consensus.Machine
	// Deliver brings what another node passed to Send. payload is the callee's.
	Deliver(from NodeID, payload []byte)
	// LeaderChanged says that Leader(shard) now gives another answer.
	LeaderChanged(shard uint32)
	// Load counts the commands that the local leader of shard has applied, and those of them that any part of a wide bag could have had.
	// A large command counts as many, and bulk is the share that stands only for bytes.
	Load(shard uint32) (all, spread, bulk uint64)
	// Contents returns those that the local replica of shard will have once it has applied these entries.
	Contents(shard uint32, unapplied [][]byte) recovery.Contents
	// Relocate asks some of the clients in the last SetCensus to move.
	Relocate([]topology.Relocation)
}

// Stats are a node's counters, since it opened, and its gauges.
type Stats struct {
	// Members is how many nodes the cluster has, and Peers how many of them this
	// node exchanges heartbeats with. PeersDown of those are silent.
	Members, Peers, PeersDown int
	// Replicas is how many shards have a replica here. This node leads Leaders of them.
	Replicas, Leaders int
	// Elections counts the leaderships that this node has won.
	Elections uint64
	// LeaderMoves counts the leaderships that it has offered to other nodes.
	LeaderMoves uint64
	// LogBytes and Syncs count what was written to the Raft log.
	LogBytes, Syncs uint64
	// Snapshots counts whole replicas copied to and from this node.
	SnapshotsSent, SnapshotsReceived uint64
	// CatalogVersion is the View's version.
	CatalogVersion uint64
	// Unbridged is consensus.Host's count of that name.
	Unbridged int
	// DiskFull is set while this node's disk is nearly full.
	DiskFull bool
	// DiskFreeBytes is the room on that disk.
	DiskFreeBytes uint64
	// Consensus has the details, and counts the catalog's group too.
	Consensus consensus.Stats
}
