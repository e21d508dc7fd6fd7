package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

var rebuilds = flag.Uint64("rebuilds", 8, "how many seeds of rebuilding in a storm to run")

// No machine loses power here, so no operator may be needed.
func TestADeadNodesShardsServeAfterAStormDuringTheirRebuild(t *testing.T) {
	storm := slices.DeleteFunc(slices.Clone(passingFaults), func(m mishap) bool {
		return !slices.Contains([]string{"kill", "freeze", "one-way partition", "slow links", "slow disk", "broken connection"}, m.name)
	})
	storm = append(storm, storm[0], storm[0])
	for seed := range *rebuilds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			_, err := perform(seed, nil, func(s *simulation, task *world.Task) {
				s.shape = shape{nodes: 4, replicas: 3, shards: 32, logBytes: 16 << 10, rebuildAfter: time.Minute}
				s.startServers()
				s.mend(task)
				s.space, s.pace = 1, 60*time.Millisecond
				for range 3 {
					s.newClient()
				}
				s.startBag()
				for range 3 {
					s.paused = false
					dead := world.Pick(s.World, s.members()...)
					dead.Kill()
					dead.gone = true
					s.addServer(false).start()
					s.command(task, admin.RemoveNode, dead)
					for range 3 {
						s.Spawn(func(task *world.Task) { s.strike(task, 3*time.Second, storm) })
					}
					s.strike(task, 3*time.Second, storm)
					s.paused = true
					s.require(task.Await(progressTime, s.atRest), "requests are stuck after the storm", s.openCalls)
					s.mend(task)
				}
			})
			require.NoError(t, err)
		})
	}
}
