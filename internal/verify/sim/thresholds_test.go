package sim

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/threshold"
)

// A process chooses its thresholds as it starts, so this runs the tests again in another.
func TestWithSmallThresholds(t *testing.T) {
	if threshold.Small {
		t.Skip("every test of this process has them")
	}
	tests := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^(TestSimulation|TestLoopsThatWorkAhead|TestAWorker.*|TestAJob.*|FuzzFrames)$", "-first=1001", "-seeds=12")
	tests.Env = append(os.Environ(), threshold.Variable+"=1")
	output, err := tests.CombinedOutput()
	require.NoError(t, err, "replay with %s=1:\n%s", threshold.Variable, output)
}
