package gateway

import (
	"time"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// lone is a node that leads every shard, and whose clock stands still.
type lone struct{ env.Env }

func (lone) Now() time.Duration                    { return time.Hour }
func (lone) Wall() time.Time                       { return time.Unix(1e9, 0) }
func (lone) Random() uint64                        { return 1 }
func (lone) Self() topology.NodeID                 { return 1 }
func (lone) Send(string, env.Lane, []byte)         {}
func (lone) Leader(uint32) (topology.NodeID, bool) { return 1, true }
func (lone) View() *topology.View                  { return nil }
func (lone) Neighbour() topology.NodeID            { return 0 }
func (lone) Refresh(uint32)                        {}

// loneRouter routes every call to a lone node.
type loneRouter struct{ lone }

func (loneRouter) Send(topology.NodeID, []byte, []byte) {}

// encodeValues returns a tuple or pattern.
func encodeValues(values ...any) []byte {
	encoded, err := tuple.Append(nil, values...)
	if err != nil {
		panic(err)
	}
	return encoded
}

// fakeNode is node 1 of a cluster whose nodes lead the shards in turn. A test sets its clock and its view.
type fakeNode struct {
	loneRouter
	Cluster
	Time    time.Duration
	Catalog *topology.View
	nodes   uint32
}

// newFakeNode returns such a node among so many, and a kernel on it that has no rooms.
func newFakeNode(nodes uint32) (*fakeNode, *Gateway) {
	node := &fakeNode{Time: time.Hour, nodes: nodes}
	e := fakeEnv{node: node}
	return node, newKernel(e, link.NewForGateway(e, node), node, 1<<30, nil)
}

func (*fakeNode) Self() topology.NodeID  { return 1 }
func (n *fakeNode) View() *topology.View { return n.Catalog }

func (n *fakeNode) Leader(shard uint32) (topology.NodeID, bool) {
	return topology.NodeID(shard%n.nodes + 1), true
}

type fakeEnv struct {
	lone
	node *fakeNode
}

func (e fakeEnv) Now() time.Duration { return e.node.Time }
