package gateway

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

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
	r.gateway.Env = seeded{r.gateway.Env, rand.NewPCG(1, 2)}
	var all []*worker
	for i := range clients {
		all = append(all, r.connectFrom("machine", uint64(i+1)))
	}
	balancer := r.gateway.NewBalancer()
	relocator(balancer)(clients / 2)
	r.now += time.Second
	balancer.Tick(func(topology.Census) {})
	countMoved := func(workers []*worker) (moved int) {
		for _, w := range workers {
			if slices.ContainsFunc(w.replies, func(reply wire.Reply) bool { return reply.Redirect }) {
				moved++
			}
		}
		return moved
	}
	require.Equal(t, clients/2, countMoved(all))
	require.InDelta(t, clients/4, countMoved(all[clients/2:]), clients/5)
}
