package sim

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/require"
)

var memberSeeds = flag.Uint64("members", 4, "how many seeds of each fault of a successor or an operator to run")

func TestOneBadDiskAtTheWorstMomentLosesNothing(t *testing.T) {
	for _, fault := range memberFaults {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			struck := 0
			for seed := range *memberSeeds {
				report, err := strikeTwice(seed, fault)
				require.NoError(t, err, "seed %d", seed)
				struck += report.Counts["successors caught at their vote"] + report.Counts["vouches refused"]
			}
			require.Positive(t, struck)
		})
	}
}
