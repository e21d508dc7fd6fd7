package cluster

import (
	"errors"
	"log/slog"
)

// NodeID names one life of a data folder. It is random and never zero. A node
// that loses its data comes back under a new one.
type NodeID uint64

// ErrRestart is in the Err of a node that can repair itself: Close it, then Open
// it again.
var ErrRestart = errors.New("the node must restart")

// Config is how a node is started. Addr, Zone, Join and GatewayOnly are saved in
// the data folder, and the saved values stand in for zero ones.
type Config struct {
	// Dir is the data folder, on the Env's Disk.
	Dir string
	// Addr is the address that other nodes and clients reach this one at.
	Addr string
	// Zone is the node's failure domain, if it is wider than its host.
	Zone string
	// MemoryDir is this node's own folder on the Env's Memory.
	MemoryDir string
	// Join holds addresses of members.
	Join []string
	// Found lets an empty node found a cluster of Shards shards with Replicas
	// replicas each, once every node in Join has answered that it is in none.
	// Zero sizes are 64 and 3.
	Found    bool
	Shards   int
	Replicas int
	// GatewayOnly nodes serve clients and hold no replicas.
	GatewayOnly bool
	// MemoryBytes bounds the store's memory. Zero is the store's default.
	MemoryBytes int64
	// PID is shown in the cluster's status.
	PID int
	// Log may be nil.
	Log *slog.Logger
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
	// DiskFull is set while this node's disk is nearly full.
	DiskFull bool
}
