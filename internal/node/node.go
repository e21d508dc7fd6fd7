// Package node wires a node's core together: the gateway, the shard replicas, the
// links between them and the cluster.
//
// The core is deterministic and runs on one goroutine, the loop. A turn of the loop
// is any number of events and then Flush, so batches form across clients by themselves.
package node

import (
	"github.com/shardline/shardline/internal/cluster"
	"github.com/shardline/shardline/internal/consensus"
	"github.com/shardline/shardline/internal/env"
	"github.com/shardline/shardline/internal/gateway"
	"github.com/shardline/shardline/internal/leader"
	"github.com/shardline/shardline/internal/link"
	"github.com/shardline/shardline/internal/store"
)

// Config is a node's settings.
type Config = cluster.Config

// Node is one member of a cluster.
type Node struct {
	cluster *cluster.Cluster
	links   *link.Links
	host    *leader.Host
	gateway *gateway.Gateway
}

// Stats is what a node has done, for metrics.
type Stats struct {
	Cluster cluster.Stats
	Gateway gateway.Stats
	Shards  leader.Stats
}

// Open starts a node from its data folder. It does not wait for the network.
func Open(e env.Env, config Config) (*Node, error) {
	n := &Node{links: link.New(e)}
	n.host = leader.NewHost(e, n.links, func(shard uint32) bool { return n.cluster.DiskFull(shard) })
	var err error
	if n.cluster, err = cluster.Open(e, config, app{n}); err != nil {
		return nil, err
	}
	n.links.Attach(n.cluster)
	n.gateway = gateway.New(e, n.links, n.cluster)
	return n, nil
}

// Receive takes a message from another node, and keeps it.
func (n *Node) Receive(fromAddr string, msg []byte) {
	n.gateway.HeardFromPeer()
	n.cluster.Receive(fromAddr, msg)
}

// PeerClosed says that a connection to another node broke or was refused.
func (n *Node) PeerClosed(addr string) { n.cluster.PeerClosed(addr) }

// Tick is called every env.TickInterval.
func (n *Node) Tick() {
	n.cluster.Tick()
	n.links.Tick()
	n.host.Tick()
	n.gateway.Tick()
}

// flushRounds bounds how often one turn follows the work that it makes for itself.
const flushRounds = 8

// Flush ends a turn. If it reports more, the next turn should not wait for an event.
func (n *Node) Flush() (more bool) {
	for range flushRounds {
		n.links.Flush()
		n.host.Flush()
		more = n.cluster.Flush()
		if n.host.Flush() {
			more = n.cluster.Flush()
		}
		if !n.links.Flush() {
			return more || n.host.Busy()
		}
	}
	return true
}

// Err is a failure that the node cannot go on after. It must be checked after Flush,
// before the turn's messages and replies leave.
func (n *Node) Err() error { return n.cluster.Err() }

// Close is called once all of env.Go's work has ended.
func (n *Node) Close() error { return n.cluster.Close() }

// Cluster is the node's view of its cluster.
func (n *Node) Cluster() *cluster.Cluster { return n.cluster }

// Gateway is where clients connect.
func (n *Node) Gateway() *gateway.Gateway { return n.gateway }

// Stats returns the node's counters.
func (n *Node) Stats() Stats { return Stats{n.cluster.Stats(), n.gateway.Stats, n.host.Stats} }

// app is the node as the cluster sees it.
type app struct{ *Node }

func (a app) OpenShard(shard uint32, s *store.Shard, group consensus.Group) consensus.Machine {
	return a.host.Open(shard, s, group)
}

func (a app) Deliver(from cluster.NodeID, payload []byte) { a.links.Receive(from, payload) }

func (a app) LeaderChanged(shard uint32) { a.links.LeaderChanged(shard) }

func (a app) Load(shard uint32) uint64 { return a.host.Load(shard) }
