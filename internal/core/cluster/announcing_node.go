package cluster

import (
	"github.com/shardline/shardline/internal/core/cluster/announced"
	"github.com/shardline/shardline/internal/core/cluster/envelope"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Announced returns the node's part in announcing results. It may be called off the loop.
func (c *Cluster) Announced() *announced.Service { return c.announced }

// announcingNode is the Cluster as an announced.Node.
type announcingNode struct{ *Cluster }

func (n announcingNode) Members() (members []NodeID, isAnyDown bool) {
	if n.state == nil || n.View().ClusterVersion < wire.Version5 || n.outOfTouch() {
		return nil, false
	}
	for _, member := range n.state.Members {
		switch id := NodeID(member.ID); {
		case member.State == catalog.Replaced:
		case n.peers.IsDown(id):
			isAnyDown = true
		default:
			members = append(members, id)
		}
	}
	return members, isAnyDown
}

func (n announcingNode) SendPost(to NodeID, m *announced.Post) { n.post(to, envelope.Announcement, m) }

func (n announcingNode) SendReceipt(to NodeID, m *announced.Receipt) {
	n.post(to, envelope.Announced, m)
}

func (n announcingNode) Mark(content []byte) error { return n.folder.MarkExpecting(content) }
