package sim_test

import (
	"testing"

	"github.com/shardline/shardline/internal/verify/sim"
)

func TestLostRunsAreStopped(t *testing.T) {
	playSeeds(t, sim.RunLostRuns, "hung runs stopped", "runs stopped")
}

func TestALoneSlotFindsNoCompany(t *testing.T) {
	playSeeds(t, sim.RunLoneSlot, "lone workers killed", "claims listed by a slot")
}
