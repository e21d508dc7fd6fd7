package sim

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/threshold"
)

func TestWithSmallThresholds(t *testing.T) {
	runAgainWith(t, threshold.Variable, "TestSimulation|TestLoopsThatWorkAhead|TestAWorker.*|TestAJob.*|TestWatches|TestCappedBags|TestIndexesAgreeWithAScan|FuzzFrames", "-first=1001", "-seeds=12")
}

func TestWithRestlessSpans(t *testing.T) {
	runAgainWith(t, threshold.RestlessVariable, "TestSimulation|TestLoopsThatWorkAhead|TestAnUpgradeUnderFaults|TestARecovery.*",
		"-first=2001", "-seeds=6", "-upgrades=2", "-recoveries=2")
}

// A process chooses its thresholds as it starts, so runAgainWith runs tests in another.
func runAgainWith(t *testing.T, variable, names string, flags ...string) {
	if threshold.Small || threshold.RestlessSpans {
		t.Skip("this process has thresholds of its own")
	}
	tests := exec.CommandContext(t.Context(), os.Args[0], append(flags, "-test.run=^("+names+")$")...)
	tests.Env = append(os.Environ(), variable+"=1")
	output, err := tests.CombinedOutput()
	require.NoError(t, err, "replay with %s=1:\n%s", variable, output)
}
