package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// stockKeyedBag founds three nodes with a keyed bag of jobs.
func (s *simulation) stockKeyedBag(task *world.Task, shards, jobs int) (operator *client) {
	s.shape = shape{nodes: 3, replicas: 3, shards: shards, logBytes: 1 << 20, rebuildAfter: time.Minute, keyed: true}
	s.startServers()
	s.mend(task)
	task.Sleep(5*time.Second, 5*time.Second) // the leaders spread
	operator = s.newClient()
	s.space = operator.createSpace(task, admin.Space{Name: "keyed", Keys: map[string]int{"job": 1, "result": 1}}).ID
	var batch []byte
	for ; s.jobs.loaded < jobs; s.jobs.loaded++ {
		batch = append(batch, encode("job", s.jobs.loaded)...)
	}
	operator.must(task, wire.Request{Op: wire.OpOut, Tuples: batch})
	return operator
}

func TestPlentifulClaimsStayOnTheirNodeAndNeedNoOffer(t *testing.T) {
	t.Parallel()
	const workers, jobsEach = 100, 10
	var near, offers int
	_, err := perform(1, nil, func(s *simulation, task *world.Task) {
		s.stockKeyedBag(task, 6, 12_000)
		home, working := s.servers[0].node.Cluster(), workers
		for range workers {
			s.Spawn(func(task *world.Task) {
				c := s.newClientAt(s.servers[0])
				for range jobsEach {
					task.Sleep(200*time.Millisecond, 400*time.Millisecond) // longer than a take's hint lasts
					claim := c.must(task, wire.Request{Op: wire.OpClaim, Pattern: encode("job", tuple.Int)}).Claims[0]
					if leader, _ := home.Leader(claim.Shard); leader == home.Self() {
						near++
					}
					c.must(task, wire.Request{Op: wire.OpFinish, Claim: &claim})
				}
				working--
			})
		}
		s.require(task.Await(time.Minute, func() bool { return working == 0 }), "workers are stuck", s.openCalls)
		offers = s.counts["offers accepted"]
	})
	require.NoError(t, err)
	require.Greater(t, near, workers*jobsEach*9/10)
	require.Less(t, offers, workers*2, "only a worker's first claim and a few scouts need one")
}

// The campaigns of TestSimulation keep their bags nearly empty. These start full and run dry.
func TestFullKeyedBagCountsEachJobOnceUnderFaults(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			report, err := perform(seed+1, nil, func(s *simulation, task *world.Task) {
				operator := s.stockKeyedBag(task, 4, 3000)
				s.pace = 60 * time.Millisecond
				s.startCampaign()
				for range 12 {
					s.Spawn(func(task *world.Task) {
						for !s.jobs.over {
							s.work(task, s.newClient())
						}
					})
				}
				s.wreak(task)
				s.paused, s.stopped = true, true
				s.mend(task)
				s.finishCampaign(task, operator)
				s.auditCampaign(task, operator)
			})
			require.NoError(t, err)
			require.Positive(t, report.Counts["hints used"])
		})
	}
}
