package node

import "github.com/shardline/shardline/internal/core/topology"

// The front counts and advises the clients, and the back talks of them to the catalog's leader.

func (f *front) reportCensus(census topology.Census) {
	f.post(func() { f.cluster.SetCensus(census) })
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
