//go:build linux

package faultcheck

import (
	"math/rand/v2"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/faultcheck/load"
	"github.com/shardline/shardline/internal/faultcheck/rig"
	"github.com/shardline/shardline/internal/faultcheck/verdict"
)

// TestShortForm runs each fault once, under every workload, at rates that 2 cores
// can carry. Two clusters share the faults. SHARDLINE_PYTHON adds Python workers.
func TestShortForm(t *testing.T) {
	binaries := t.TempDir()
	node, err := Build(t.Context(), binaries, NodeProgram)
	require.NoError(t, err)
	command, err := Build(t.Context(), binaries, "cmd/faultcheck")
	require.NoError(t, err)
	workers := map[string][]string{"Go": {command, "worker"}}
	if python := os.Getenv("SHARDLINE_PYTHON"); python != "" {
		workers["Python"] = load.PythonWorker(python)
	}
	const clusters, coresPerCluster = 2, 2
	faults := make([][]string, clusters)
	for i, name := range rig.Faults() {
		faults[i%clusters] = append(faults[i%clusters], name)
	}
	for i := range clusters {
		t.Run("", func(t *testing.T) {
			if runtime.GOMAXPROCS(0) >= coresPerCluster*clusters {
				t.Parallel()
			}
			dir, err := os.MkdirTemp("", "faultcheck-")
			require.NoError(t, err)
			v, err := Run(t.Context(), Options{
				Dir: dir, Faults: faults[i], MaxStall: verdict.Bound,
				Load: load.Config{Clients: 6, JobsPerSecond: 100, OpsPerSecond: 300, OpenTakers: 32, DeepTuples: 8000, Workers: workers},
				Rig:  rig.Config{Binary: node, Nodes: 4, Shards: 16, Replicas: 3, Args: SmallNode, Seed: uint64(rand.Uint32()), Hold: time.Second},
			}, t.Output())
			require.NoError(t, err)
			require.Empty(t, v.Broken(), "the evidence is in %s", dir)
			require.NoError(t, os.RemoveAll(dir))
		})
	}
}
