//go:build linux

package faultcheck

import (
	"math/rand/v2"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
	"github.com/shardline/shardline/internal/verify/faultcheck/load"
	"github.com/shardline/shardline/internal/verify/faultcheck/rig"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// TestShortForm runs each fault once, under every workload, at rates that 2 cores
// can carry. Two clusters share the faults, and a third has those that differ with five
// replicas. A fourth has some again, with wide bags. SHARDLINE_PYTHON adds Python workers.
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
	type cluster struct {
		nodes, shards, replicas int
		faults                  []string
	}
	clusters := []cluster{{4, 16, 3, nil}, {4, 16, 3, nil}, {5, 8, 5, []string{"two-disks", "two-disks", "replace"}},
		{4, 16, 3, []string{"failovers", "filling-disks", "backups", "recover"}}}
	for i, name := range rig.Faults() {
		clusters[i%2].faults = append(clusters[i%2].faults, name)
	}
	const wideCluster, smallCluster = 3, 1 // the ones that run with changing spans, and with small thresholds
	for i, c := range clusters {
		t.Run("", func(t *testing.T) {
			const coresPerCluster = 2
			if runtime.GOMAXPROCS(0) >= coresPerCluster*max(2, i+1) {
				t.Parallel()
			}
			dir, err := os.MkdirTemp("", "faultcheck-")
			require.NoError(t, err)
			clustertest.KeepOnFailure(t, dir)
			v, err := Run(t.Context(), Options{
				Dir: dir, Faults: c.faults, MaxStall: verdict.Bound,
				Load: load.Config{Wide: i == wideCluster, Clients: 6, JobsPerSecond: 100, OpsPerSecond: 300, OpenTakers: 32, DeepTuples: 8000, Workers: workers, Program: []string{command, "shardline"}},
				Rig:  rig.Config{Binary: node, Nodes: c.nodes, Shards: c.shards, Replicas: c.replicas, Args: SmallNode, Seed: uint64(rand.Uint32()), Hold: time.Second, SmallThresholds: i == smallCluster},
			}, t.Output())
			require.NoError(t, err)
			require.Empty(t, v.Broken(), "the nodes' folders are in %s", dir)
			require.NoError(t, os.RemoveAll(dir))
		})
	}
}
