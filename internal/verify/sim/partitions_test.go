package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

func TestEveryNodeOfARingWithAGatewayServes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		_, err := perform(seed+1, nil, func(s *simulation, task *world.Task) {
			s.shape = shape{nodes: 4, gateways: 1, replicas: 3, shards: 32, logBytes: 1 << 20, rebuildAfter: time.Hour}
			s.startServers()
			s.mend(task)
			task.Sleep(5*time.Second, 5*time.Second)
			for i, v := range s.servers {
				s.Net.Split([]*world.Machine{v.Machine}, []*world.Machine{s.servers[(i+2)%5].Machine})
			}
			task.Sleep(5*time.Second, 5*time.Second)
			for _, v := range s.servers {
				c := s.newClientAt(v)
				for _, request := range []wire.Request{
					{Op: wire.OpRdp, Space: 1, Pattern: encode(tuple.Any, "absent")}, {Op: wire.OpSpace, Name: "default"},
				} {
					call := c.start(request, forever)
					s.require(task.Await(2*time.Second, func() bool { return !call.open() }), "a request is stuck", s.openCalls)
					if call.reply.Code != "" {
						s.unexpected("a request in the ring", call.reply)
					}
				}
			}
		})
		require.NoError(t, err)
	}
}

func TestAStuckClientIsAdvisedToCrossThePartition(t *testing.T) {
	t.Parallel()
	_, err := perform(1, nil, func(s *simulation, task *world.Task) {
		s.shape = shape{nodes: 7, gateways: 1, replicas: 3, shards: 16, logBytes: 1 << 20, rebuildAfter: time.Hour}
		s.startServers()
		s.mend(task)
		task.Sleep(5*time.Second, 5*time.Second)
		var sides [2][]*world.Machine
		for i, v := range s.servers {
			sides[i%2] = append(sides[i%2], v.Machine)
		}
		s.Net.Split(sides[0], sides[1])
		task.Sleep(3*time.Second, 3*time.Second)

		for i, v := range s.servers {
			var calls []*call
			for name := range 32 {
				c := &client{s: s, id: s.Rand.Uint64() | 1, only: v, machine: "worker"}
				s.clients = append(s.clients, c)
				c.watch()
				calls = append(calls, c.start(wire.Request{Op: wire.OpRdp, Space: 1, Pattern: encode(name, "absent")}, forever))
			}
			task.Sleep(1200*time.Millisecond, 1200*time.Millisecond)
			if !slices.ContainsFunc(calls, (*call).open) {
				s.Failf("%s reaches every shard", v.Addr())
			}
			for _, call := range calls {
				to := call.client.advisedTo
				crosses := slices.ContainsFunc(sides[(i+1)%2], func(m *world.Machine) bool { return m.Addr() == to })
				if call.open() && !crosses {
					s.Failf("a client that is stuck on %s was advised to go to %q", v.Addr(), to)
				}
			}
		}
	})
	require.NoError(t, err)
}
