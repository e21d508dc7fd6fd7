package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// probeTrial times open probes at one node of five, over 64 shards, while trouble lasts.
type probeTrial struct {
	// contested adds a trickle of matches, and blocked takers on the other nodes.
	contested bool
	// latency is that of every message, as on starved machines or slow links.
	latency time.Duration
	trouble func(s *simulation, task *world.Task)
}

func (p probeTrial) run(t *testing.T) {
	t.Parallel()
	longest := map[string]time.Duration{}
	pattern := encode(tuple.Int, "item")
	_, err := perform(1, nil, func(s *simulation, task *world.Task) {
		s.shape = shape{nodes: 5, replicas: 5, shards: 64, logBytes: 1 << 20, rebuildAfter: time.Minute}
		s.startServers()
		s.mend(task)
		s.space, s.pace = 1, 100*time.Millisecond
		task.Sleep(4*time.Second, 4*time.Second) // the leaders spread
		for _, v := range s.servers[1:] {
			if !p.contested {
				break
			}
			s.actor(s.newClientAt(v), func(task *world.Task, c *client) {
				c.start(wire.Request{Op: wire.OpOut, Space: 1, Tuples: encode(s.Rand.IntN(251), "item")}, forever)
			})
			for taker := s.newClientAt(v); len(taker.calls) < 30; task.Sleep(0, 0) {
				s.Spawn(func(task *world.Task) {
					for {
						taker.must(task, wire.Request{Op: wire.OpIn, Pattern: pattern})
					}
				})
			}
		}
		open := 0
		for _, kind := range []string{"rdp", "inp", "named inp"} {
			s.actor(s.newClientAt(s.servers[0]), func(task *world.Task, c *client) {
				request := wire.Request{Op: wire.OpInp, Pattern: pattern}
				switch kind {
				case "rdp":
					request.Op = wire.OpRdp
				case "named inp":
					request.Name = s.newName()
				}
				began := s.Now()
				open++
				c.must(task, request)
				open--
				longest[kind] = max(longest[kind], s.Now()-began)
			})
		}
		s.Net.Latency = p.latency
		p.trouble(s, task)
		s.stopped = true
		s.require(task.Await(progressTime, func() bool { return open == 0 }), "probes are stuck", s.openCalls)
	})
	require.NoError(t, err)
	t.Log(longest)
	require.Len(t, longest, 3)
	for kind, wait := range longest {
		require.Less(t, wait, progressTime, kind)
	}
}

func TestOpenProbesEndWhileLeadersKeepMoving(t *testing.T) {
	probeTrial{latency: 60 * time.Millisecond, trouble: func(s *simulation, task *world.Task) {
		for range 4 {
			s.addServer(false).start()
			task.Sleep(3*time.Second, 3*time.Second)
		}
	}}.run(t)
}

func TestSlowTakersWinContestedTuples(t *testing.T) {
	probeTrial{latency: 100 * time.Millisecond, contested: true, trouble: func(_ *simulation, task *world.Task) {
		task.Sleep(20*time.Second, 20*time.Second)
	}}.run(t)
}

func TestOpenRequestsReachEveryOneOfManyShards(t *testing.T) {
	t.Parallel()
	const jobs = 20
	var counted, read, taken uint64
	_, err := perform(1, nil, func(s *simulation, task *world.Task) {
		c, pattern := s.stockKeyedBag(task, 200, jobs), encode("job", tuple.Int)
		counted = c.must(task, wire.Request{Op: wire.OpCount, Pattern: pattern}).Count
		for range jobs + 1 {
			read += c.must(task, wire.Request{Op: wire.OpRdp, Pattern: pattern}).Count
			taken += c.must(task, wire.Request{Op: wire.OpInp, Pattern: pattern}).Count
		}
	})
	require.NoError(t, err)
	require.Equal(t, []uint64{jobs, jobs, jobs}, []uint64{counted, read, taken})
}

func TestAnOpenInpEndsBesideATrickleToBlockedTakers(t *testing.T) {
	t.Parallel()
	var longest time.Duration
	pattern := encode(tuple.Int, "item")
	_, err := perform(1, nil, func(s *simulation, task *world.Task) {
		s.shape = shape{nodes: 5, replicas: 3, shards: 64, logBytes: 1 << 20, rebuildAfter: time.Minute}
		s.startServers()
		s.mend(task)
		s.space, s.pace = 1, 200*time.Millisecond
		for _, v := range s.servers[1:] {
			s.actor(s.newClientAt(v), func(_ *world.Task, c *client) {
				c.start(wire.Request{Op: wire.OpOut, Space: 1, Tuples: encode(s.Rand.IntN(1<<20), "item")}, forever)
			})
			for taker := s.newClientAt(v); len(taker.calls) < 20; task.Sleep(0, 0) {
				s.Spawn(func(task *world.Task) {
					for {
						taker.must(task, wire.Request{Op: wire.OpIn, Pattern: pattern})
					}
				})
			}
		}
		c := s.newClientAt(s.servers[0])
		s.Net.Latency = 40 * time.Millisecond
		for range 5 {
			task.Sleep(3*time.Second, 3*time.Second) // The last pool closes.
			began := s.Now()
			c.must(task, wire.Request{Op: wire.OpInp, Pattern: pattern})
			longest = max(longest, s.Now()-began)
		}
		s.stopped = true
	})
	require.NoError(t, err)
	t.Log(longest)
	require.Less(t, longest, 1500*time.Millisecond)
}
