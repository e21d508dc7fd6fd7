// Package gatewaytest has the stand-ins and checks that the tests of several rooms share.
package gatewaytest

import (
	"time"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// Lone is a node that leads every shard, and whose clock stands still.
type Lone struct{ env.Env }

func (Lone) Now() time.Duration                    { return time.Hour }
func (Lone) Wall() time.Time                       { return time.Unix(1e9, 0) }
func (Lone) Random() uint64                        { return 1 }
func (Lone) Self() topology.NodeID                 { return 1 }
func (Lone) Send(string, env.Lane, []byte)         {}
func (Lone) Leader(uint32) (topology.NodeID, bool) { return 1, true }
func (Lone) View() *topology.View                  { return nil }
func (Lone) Neighbour() topology.NodeID            { return 0 }
func (Lone) Refresh(uint32)                        {}

// LoneRouter routes every call to a lone node.
type LoneRouter struct{ Lone }

func (LoneRouter) Send(topology.NodeID, []byte, []byte) {}

// Encode returns a tuple or pattern.
func Encode(values ...any) []byte {
	encoded, err := tuple.Append(nil, values...)
	if err != nil {
		panic(err)
	}
	return encoded
}

// FakeNode is node 1 of a cluster whose nodes lead the shards in turn. A test sets its clock and its view.
type FakeNode struct {
	LoneRouter
	kernel.Cluster
	Time    time.Duration
	Catalog *topology.View
	nodes   uint32
}

// NewFakeNode returns such a node among so many, and a kernel on it that has no rooms.
func NewFakeNode(nodes uint32) (*FakeNode, *kernel.Gateway) {
	node := &FakeNode{Time: time.Hour, nodes: nodes}
	e := fakeEnv{node: node}
	return node, kernel.New(e, link.NewForGateway(e, node), node, 1<<30, nil)
}

func (*FakeNode) Self() topology.NodeID  { return 1 }
func (n *FakeNode) View() *topology.View { return n.Catalog }

func (n *FakeNode) Leader(shard uint32) (topology.NodeID, bool) {
	return topology.NodeID(shard%n.nodes + 1), true
}

type fakeEnv struct {
	Lone
	node *FakeNode
}

func (e fakeEnv) Now() time.Duration { return e.node.Time }
