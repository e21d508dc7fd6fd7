package gateway

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// seeded gives a rig real chance.
type seeded struct {
	env.Env
	source *rand.PCG
}

func (s seeded) Random() uint64 { return s.source.Uint64() }

func TestClientsThatConnectedTogetherDoNotAllMoveTogether(t *testing.T) {
	const clients = 100
	r := newRig(t, wire.LatestVersion)
	r.gateway.env = seeded{r.gateway.env, rand.NewPCG(1, 2)}
	var all []*Client
	for i := range clients {
		c := r.connect(uint64(i + 1)).client
		c.roamer.listens = true
		all = append(all, c)
	}
	balancer := NewBalancer(r.gateway)
	balancer.Relocate([]topology.Relocation{{Crowd: topology.Crowd{Machine: all[0].roamer.machine, Clients: clients / 2}, To: "other:7400"}})
	require.Len(t, balancer.moves, clients/2)
	late := slices.DeleteFunc(balancer.moves, func(m move) bool { return slices.Contains(all[:clients/2], m.client) })
	require.InDelta(t, clients/4, len(late), clients/5)
}
