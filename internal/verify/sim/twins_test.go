package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/verify/sim/world"
)

var twinSeeds = flag.Uint64("twins", 4, "how many seeds of each fault with a copied folder to run")

func TestACopiedFolderNeverCountsBesideItsOriginal(t *testing.T) {
	for _, fault := range twinFaults {
		for seed := range *twinSeeds {
			t.Run(fmt.Sprint(fault.name, " ", seed), func(t *testing.T) {
				t.Parallel()
				report, err := strikeTwice(seed, fault)
				require.NoError(t, err)
				require.GreaterOrEqual(t, report.Counts["copies started"], 2)
			})
		}
	}
}

// strikeTwice plays one fault alone, under load, and accounts for every tuple.
func strikeTwice(seed uint64, fault mishap) (Report, error) {
	return perform(seed, nil, func(s *simulation, task *world.Task) {
		replicas := []int{3, 3, 3, 5}[seed%4]
		s.shape = shape{nodes: replicas, replicas: replicas, shards: 4, logBytes: 64 << 10, rebuildAfter: time.Minute}
		s.startServers()
		s.mend(task)
		s.space, s.pace = 1, 60*time.Millisecond
		operator := s.newClient()
		s.startBag()
		for range 2 {
			s.paused = false
			fault.strike(s, task, world.Pick(s.World, s.servers...))
			s.paused = true
			s.mend(task)
			s.require(task.Await(progressTime, s.atRest), "requests are stuck in a whole cluster", s.openCalls)
			s.bag.cancelSleepers()
		}
		s.stopped = true
		s.finishBag(task, operator)
		s.require(task.Await(progressTime, func() bool { return s.busy == 0 }), "requests are stuck at the end", s.openCalls)
		s.auditBag(task, operator)
	})
}
