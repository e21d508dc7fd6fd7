package sim_test

import (
	"testing"

	"github.com/shardline/shardline/internal/verify/sim"
)

func TestRatesAndTags(t *testing.T) {
	playSeeds(t, sim.RunRates, "claims refused for their tag", "second copies under a rate", "jobs moved under a rate", "pauses that end by themselves")
}
