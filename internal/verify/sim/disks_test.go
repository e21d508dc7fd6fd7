package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/verify/sim/world"
)

var diskSeeds = flag.Uint64("disks", 3, "how many seeds of each disk fault to run")

func TestFailingAndDamagedDisksLoseNothing(t *testing.T) {
	for _, fault := range diskFaults {
		for seed := range *diskSeeds {
			t.Run(fmt.Sprint(fault.name, " ", seed), func(t *testing.T) {
				t.Parallel()
				replicas := []int{3, 3, 5}[seed%3]
				report := strikeDisksTwice(t, seed, shape{nodes: replicas + int(seed%2), replicas: replicas, shards: 4, logBytes: 16 << 10, rebuildAfter: time.Minute}, fault)
				require.Positive(t, report.Counts["calls failed"]+report.Counts["stores damaged"]+report.Counts["stops for a failed call"])
			})
		}
	}
}

func TestRecoveryFromTheLogLosesNothing(t *testing.T) {
	for _, fault := range logFaults {
		for seed := range *diskSeeds * fault.rarity {
			t.Run(fmt.Sprint(fault.name, " ", seed), func(t *testing.T) {
				t.Parallel()
				replicas := []int{3, 3, 5}[seed%3]
				report := strikeDisksTwice(t, seed, shape{
					nodes: replicas + fault.spareNodes, replicas: replicas, shards: 4, logBytes: fault.logBytes, rebuildAfter: fault.rebuildAfter,
				}, fault.mishap)
				require.Positive(t, report.Counts["log bits flipped"]+report.Counts["stores damaged"])
			})
		}
	}
}

// strikeDisksTwice runs a bag and a campaign through two rounds of one fault, and audits them.
func strikeDisksTwice(t *testing.T, seed uint64, cluster shape, fault mishap) Report {
	report, err := perform(seed, nil, func(s *simulation, task *world.Task) {
		s.shape = cluster
		s.startServers()
		s.mend(task)
		s.space, s.pace = 1, 20*time.Millisecond
		operator := s.newClient()
		s.startBag()
		s.startCampaign()
		for range 2 {
			s.paused = false
			task.Sleep(0, 2*time.Second)
			fault.strike(s, task, world.Pick(s.World, s.servers...))
			s.paused = true
			s.mend(task)
			s.require(task.Await(progressTime, s.atRest), "requests are stuck in a whole cluster", s.openCalls)
			s.bag.cancelSleepers()
		}
		s.stopped = true
		s.finishBag(task, operator)
		s.finishCampaign(task, operator)
		s.require(task.Await(progressTime, func() bool { return s.busy == 0 }), "requests are stuck at the end", s.openCalls)
		s.auditBag(task, operator)
		s.auditCampaign(task, operator)
	})
	require.NoError(t, err)
	return report
}
