package node

import "github.com/shardline/shardline/internal/core/topology"

// The front counts and advises the clients, and the back talks of them to the catalog's leader.

func (f *front) reportCensus(census topology.Census) {
	f.post(func() {
		f.cluster.SetCensus(census)
		if refuges := f.cluster.Refuges(); len(refuges) > 0 {
			f.back.post(func() { f.balancer.Evacuate(refuges) })
		}
	})
}

func (b *back) Relocate(relocations []topology.Relocation) {
	b.post(func() { b.front.balancer.Relocate(relocations) })
}
