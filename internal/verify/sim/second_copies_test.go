package sim_test

import (
	"testing"

	"github.com/shardline/shardline/internal/verify/sim"
)

func TestSecondCopies(t *testing.T) {
	playSeeds(t, sim.RunSecondCopies, "snapshots", "second copies", "hung runs stopped", "hung copies stopped",
		"copies failed beside their holders", "saves of copies", "saves that ended their runs")
}

func TestSickFleet(t *testing.T) {
	playSeeds(t, sim.RunSickFleet, "hung runs stopped", "bad jobs parked", "sound jobs requeued", "jobs handed on")
}
