package sim_test

import (
	"testing"

	"github.com/shardline/shardline/internal/verify/sim"
)

func TestFollowersThatApplyOffTheLoop(t *testing.T) {
	playSeeds(t, sim.RunFollowersOffLoop, "entries off the loop", "snapshots", "elections")
}
