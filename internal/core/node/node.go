// Package node wires a node's core together: the gateway, the shard replicas, the
// links between them and the cluster.
//
// The core is deterministic and is driven by one goroutine, the loop. A turn of the
// loop is any number of events and then Flush, so batches form across clients by themselves.
package node

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/gateway"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/leader"
	"github.com/shardline/shardline/internal/core/shard/machine"
)

// Config is a node's settings.
type Config = cluster.Config

// Node is one member of a cluster.
type Node struct {
	front front
	back  back
}

// Stats is what a node has done, for metrics.
type Stats struct {
	Cluster cluster.Stats
	Gateway gateway.Stats
	Shards  leader.Stats
}

// Open starts a node from its data folder. It does not wait for the network.
func Open(e env.Env, config Config) (*Node, error) {
	n := &Node{}
	f, b := &n.front, &n.back
	f.back, b.front, f.leaders = b, f, map[uint32]cluster.NodeID{}
	b.links = link.New(e, b)
	b.host = leader.NewHost(e, b.links,
		func(shard uint32) bool { return b.DiskFull(shard) },
		func(shard uint32) bool { return b.OutOfRoom(shard) },
		func(shard uint32) bool { return b.MajorityOutOfRoom(shard) })
	b.host.MemoryBytes = config.MemoryBytes
	var err error
	if b.Cluster, err = cluster.Open(e, config, b); err != nil {
		return nil, err
	}
	b.host.ListBag, b.host.DecideCap, b.host.AllowsDrop = b.ListBag, b.DecideCap, b.AllowsDrop
	var seed []byte
	for len(seed) < 32 {
		seed = binary.BigEndian.AppendUint64(seed, e.Random())
	}
	own := frontEnv{e, rand.NewChaCha8([32]byte(seed)).Uint64}
	f.cluster, f.links = b.Cluster, link.NewForGateway(own, f)
	f.gateway = gateway.New(own, f.links, f, config.MemoryBytes)
	f.balancer = f.gateway.NewBalancer()
	f.self.Store(uint64(b.Self()))
	return n, nil
}

// Receive takes a message from another node, and keeps it.
func (n *Node) Receive(fromAddr string, msg []byte) {
	n.front.gateway.HeardFromPeer()
	n.back.Receive(fromAddr, msg)
}

// PeerClosed says that a connection to another node broke or was refused.
func (n *Node) PeerClosed(addr string) { n.back.PeerClosed(addr) }

// Tick is called every env.TickInterval.
func (n *Node) Tick() {
	n.back.Tick()
	n.back.links.Tick()
	n.back.host.Tick()
	if jobs := n.back.host.RelieveDisk(n.back.DiskLack()); jobs > 0 {
		n.back.WarnOfJobsTakenBack(jobs)
	}
	n.back.evacuate()
	n.back.post(n.front.tick)
}

// Flush ends a turn. If it reports more, the next turn should not wait for an event.
func (n *Node) Flush() (more bool) {
	n.front.flush()
	more, _ = n.FlushBack()
	frontHasMore, mailed := n.front.flush()
	return more || frontHasMore || mailed
}

// FlushBack and FlushFront are Flush in two halves, for a node that needs two cores.
// The front is the Gateway, and may run on another goroutine than the rest. Each half
// reports whether it has mailed the other, which must then take a turn.
func (n *Node) FlushBack() (more, mailed bool) {
	defer n.back.host.EndTurn()
	return n.back.flush()
}

// FlushFront is described with FlushBack.
func (n *Node) FlushFront() (more, mailed bool) { return n.front.flush() }

// NoteTurn says how long the last turn of the back took. Gateways send less to a node whose turns are long.
func (n *Node) NoteTurn(took time.Duration) { n.back.host.NoteTurn(took) }

// ApplyFollowersOffLoop says whether the node has a core to spare for the shards that it follows.
func (n *Node) ApplyFollowersOffLoop(isOn bool) { n.back.host.ApplyFollowersOffLoop(isOn) }

// Err is a failure that the node cannot go on after. It must be checked after Flush,
// before the turn's messages and replies leave.
func (n *Node) Err() error { return n.back.Err() }

// Close is called once all of env.Go's work has ended.
func (n *Node) Close() error { return n.back.Close() }

// Cluster is the node's view of its cluster.
func (n *Node) Cluster() *cluster.Cluster { return n.back.Cluster }

// Gateway is where clients connect.
func (n *Node) Gateway() *gateway.Gateway { return n.front.gateway }

// WatchEntries sets leader.Host.OnApplied.
func (n *Node) WatchEntries(watch func(shard uint32, index uint64, m *machine.Machine)) {
	n.back.host.OnApplied = watch
}

// Stats returns the node's counters.
func (n *Node) Stats() Stats { return Stats{n.back.Stats(), n.front.gateway.Stats, n.back.host.Stats} }
