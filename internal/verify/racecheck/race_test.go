// Package racecheck runs real nodes and the Go library under the race detector. The
// simulation cannot see a data race, because it takes every turn on one goroutine.
package racecheck

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

// Each benchmark starts three nodes of its own program, and checks every answer.
var workloads = []string{
	"campaign --jobs 5000 --kill-leader --restart-after 500ms",
	"campaign --jobs 5000 --keyed --freeze-leader --restart-after 1s",
	"campaign --jobs 5000 --workers 1500 --rate 600 --kill-leader --restart-after 500ms", // read in rounds
	"hot --mode take",
	"wildcard",
	"storm --mode open",
	withSmallThresholds,
}

// With small thresholds, the nodes also apply followers' entries off the loop, and spill records beside checkpoints.
const withSmallThresholds = "campaign --jobs 20000 --workers 16 --keyed --form work --kill-leader --restart-after 500ms"

func TestNodesAndClientsHaveNoDataRace(t *testing.T) {
	binary := filepath.Join(t.TempDir(), "shardline")
	build := exec.Command("go", "build", "-race", "-pgo=off", "-buildvcs=false", "-o", binary, "github.com/shardline/shardline/cmd/shardline")
	build.Env = append(os.Environ(), "CGO_ENABLED=1")
	output, err := build.CombinedOutput()
	require.NoError(t, err, "the race detector needs a C compiler: %s", output)

	for _, workload := range workloads {
		t.Run(workload, func(t *testing.T) {
			dir := t.TempDir()
			clustertest.KeepOnFailure(t, dir)
			args := "bench " + strings.Replace(workload+" ", " ", " --workers 64 --shards 8 --duration 3s --json ", 1) // its own flags win
			bench := exec.CommandContext(t.Context(), binary, append(strings.Fields(args), "--data", dir)...)
			// The nodes inherit this, and each process that sees a race writes a file.
			bench.Env = append(os.Environ(), "GORACE=log_path="+filepath.Join(dir, "race"))
			if workload == withSmallThresholds {
				bench.Env = append(bench.Env, threshold.Variable+"=1")
			}
			output, runErr := bench.CombinedOutput()
			reports, err := filepath.Glob(filepath.Join(dir, "race.*"))
			require.NoError(t, err)
			for _, path := range reports {
				report, err := os.ReadFile(path)
				require.NoError(t, err)
				t.Errorf("%s", report)
			}
			require.NoError(t, runErr, "%s", output)
			require.Contains(t, string(output), `"verified":true`)
		})
	}
}
