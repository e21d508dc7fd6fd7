package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/topology"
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

// A large cluster has no detours, so only a neighbour can relay for a node that sees no replica of a shard.
func TestANodeOfALargeClusterReachesAShardThroughItsNeighbour(t *testing.T) {
	t.Parallel()
	_, err := perform(1, nil, func(s *simulation, task *world.Task) {
		s.shape = shape{nodes: 6, gateways: topology.LargeCluster, replicas: 3, shards: 16, logBytes: 1 << 20, rebuildAfter: time.Hour}
		s.startServers()
		s.mend(task)
		task.Sleep(5*time.Second, 5*time.Second)
		s.space = 1
		v := s.servers[0]
		view, shard := v.node.Cluster().View(), uint32(0)
		for slices.Contains(view.Replicas(shard), v.id) {
			shard++
		}
		for _, other := range s.servers {
			if slices.Contains(view.Replicas(shard), other.id) {
				s.Net.Split([]*world.Machine{v.Machine}, []*world.Machine{other.Machine})
			}
		}
		call := s.newClientAt(v).start(wire.Request{Op: wire.OpRdp, Space: 1, Pattern: s.tupleOn(shard)}, forever)
		s.require(task.Await(5*time.Second, func() bool { return !call.open() }), "a request is stuck", s.openCalls)
		if call.reply.Code != "" {
			s.unexpected("a request through the neighbour", call.reply)
		}
	})
	require.NoError(t, err)
}

// Advice outlives the wait that prompted it, so it would part a worker from a job that it has got meanwhile.
func TestNoClientIsAdvisedToCrossAPartition(t *testing.T) {
	t.Parallel()
	_, err := perform(1, nil, func(s *simulation, task *world.Task) {
		s.shape = shape{nodes: 6, replicas: 3, shards: 16, logBytes: 1 << 20, rebuildAfter: time.Hour}
		s.startServers()
		s.mend(task)
		task.Sleep(5*time.Second, 5*time.Second)
		var sides [2][]*world.Machine
		for i, v := range s.servers {
			sides[i%2] = append(sides[i%2], v.Machine)
		}
		s.Net.Split(sides[0], sides[1])
		var calls []*call
		for _, v := range s.servers {
			c := &client{s: s, id: s.Rand.Uint64() | 1, only: v, machine: v.Addr()}
			s.clients = append(s.clients, c)
			c.watch()
			calls = append(calls, c.start(wire.Request{Op: wire.OpClaim, Space: 1, Pattern: encode(tuple.Any, "absent")}, forever))
		}
		task.Sleep(10*time.Second, 10*time.Second)
		for _, call := range calls {
			if !call.open() {
				s.unexpected("a claim without a match", call.reply)
			}
			if to := call.client.advisedTo; to != "" {
				s.Failf("a waiting worker was advised to go to %s", to)
			}
		}
	})
	require.NoError(t, err)
}

func TestAMoveNamesTheReplicasBeyondAPartition(t *testing.T) {
	t.Parallel()
	_, err := perform(1, nil, func(s *simulation, task *world.Task) {
		s.shape = shape{nodes: 6, replicas: 3, shards: 16, logBytes: 1 << 20, rebuildAfter: time.Hour}
		s.startServers()
		s.mend(task)
		task.Sleep(5*time.Second, 5*time.Second)
		s.space = 1
		var sides [2][]*world.Machine
		for i, v := range s.servers {
			sides[i%2] = append(sides[i%2], v.Machine)
		}
		s.Net.Split(sides[0], sides[1])
		task.Sleep(3*time.Second, 3*time.Second)
		view := s.servers[0].node.Cluster().View()
		for _, group := range []uint32{0, view.Shards} {
			request := wire.Request{Op: wire.OpRdp, Space: 1, Pattern: s.tupleOn(0)}
			if group == view.Shards {
				request = wire.Request{Op: wire.OpSpace, Name: "absent"}
			}
			for i, v := range s.servers {
				var beyond []string
				for j, other := range s.servers {
					if i%2 != j%2 && slices.Contains(view.Replicas(group), other.id) {
						beyond = append(beyond, other.Addr())
					}
				}
				if len(beyond) < 2 {
					continue
				}
				c := s.newClientAt(v)
				c.start(request, forever)
				task.Sleep(2*time.Second, 2*time.Second)
				if !slices.Equal(slices.Sorted(slices.Values(c.toward)), slices.Sorted(slices.Values(beyond))) {
					s.Failf("a move for group %d named %v, and not %v", group, c.toward, beyond)
				}
			}
		}
	})
	require.NoError(t, err)
}
