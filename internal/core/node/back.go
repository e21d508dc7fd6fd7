package node

import (
	"bytes"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/core/cluster/recovery"
	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/leader"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/topology/catalog"
)

// back is the half of a node that holds replicas and faces other nodes.
type back struct {
	*cluster.Cluster
	links *link.Links
	host  *leader.Host
	front *front
	mailbox
}

// flushRounds bounds how often one turn follows the work that it makes for itself.
const flushRounds = 8

// flush reports whether it has more to do, and whether it has mailed the front.
func (b *back) flush() (more, mailed bool) {
	b.open()
	more = b.work() || b.unopened()
	b.front.self.Store(uint64(b.Self()))
	// After a failure, nothing that was read from the disk can be trusted.
	return more, b.Err() == nil && b.passTo(&b.front.mailbox)
}

func (b *back) work() (more bool) {
	for range flushRounds {
		b.links.Flush()
		b.host.Flush()
		more = b.Flush()
		if b.host.Flush() {
			more = b.Flush()
		}
		if again := b.links.Flush(); more || !again {
			return more || again || b.host.Busy()
		}
	}
	return true
}

// Send makes the back a link.Router. What it sends to its own node is for the gateway.
func (b *back) Send(to cluster.NodeID, head, tail []byte) {
	switch {
	case to != b.Self():
		b.SendPacket(to, cluster.NewPacket(head, tail))
	case len(tail) > 0 && link.IsForGateway(head):
		// A tail is large, and the front has more time to copy it.
		head := bytes.Clone(head)
		b.post(func() { b.front.links.Receive(to, bytes.Join([][]byte{head, tail}, nil)) })
	default:
		b.Deliver(to, bytes.Join([][]byte{head, tail}, nil))
	}
}

// The rest is the node as the cluster sees it.

func (b *back) OpenShard(shard uint32, s *store.Shard, group consensus.Group) consensus.Machine {
	return b.host.Open(shard, s, group)
}

func (b *back) Contents(shard uint32, unapplied [][]byte) recovery.Contents {
	held := b.host.Contents(shard, unapplied)
	contents := recovery.Contents{Spaces: held.Spaces}
	for _, bag := range held.WideBags {
		contents.WideBags = append(contents.WideBags, catalog.Bag{Space: bag.Space, Signature: bag.Signature})
	}
	for _, c := range held.Caps {
		contents.CappedBags = append(contents.CappedBags, catalog.Bag{Space: c.Space, Signature: c.Signature, Cap: catalog.Cap(c.Cap)})
	}
	return contents
}

func (b *back) Deliver(from cluster.NodeID, payload []byte) {
	if link.IsForGateway(payload) {
		b.post(func() { b.front.links.Receive(from, payload) })
	} else {
		b.receive(func() { b.links.Receive(from, payload) })
	}
}

func (b *back) LeaderChanged(shard uint32) {
	b.links.LeaderChanged(shard)
	leader, _ := b.Leader(shard)
	b.post(func() { b.front.leaderChanged(shard, leader) })
}

func (b *back) Load(shard uint32) (all, spread, bulk uint64) { return b.host.Load(shard) }
