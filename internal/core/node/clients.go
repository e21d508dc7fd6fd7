package node

import (
	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/core/topology"
)

// The front counts and advises the clients, and the back talks of them to the catalog's leader.

func (f *front) reportCensus(census topology.Census) {
	f.post(func() { f.cluster.SetCensus(census) })
}

func (f *front) reportHoldup() {
	calls := f.links.Holdup()
	holdup := cluster.Holdup{Calls: calls.Lasting, Node: calls.Node, IsNodeBusy: calls.IsNodeBusy, IsShortOfMemory: f.gateway.IsShortOfMemory()}
	if holdup != f.holdup {
		f.holdup = holdup
		f.post(func() { f.cluster.SetHoldup(holdup) })
	}
}

// evacuate is called each tick.
func (b *back) evacuate() {
	if refuges := b.Peers().Refuges(); len(refuges) > 0 {
		b.post(func() { b.front.balancer.Evacuate(refuges) })
	}
	if b.Peers().HearsNobody() {
		b.post(b.front.gateway.MoveWaitingClients)
	}
}

func (b *back) Relocate(relocations []topology.Relocation) {
	b.post(func() { b.front.balancer.Relocate(relocations) })
}
