package bench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

func TestDeep(t *testing.T) {
	t.Parallel()
	config, deep := smallRun(nil), Deep{Results: 400_000, Jobs: 1000, Names: 500, Signatures: 500}
	_, err := Run(t.Context(), config, deep)
	require.ErrorContains(t, err, "leave out --addr")

	config.Rate = 200
	config.Cluster = &localcluster.Options{
		Binary: clustertest.Binary(t), Dir: t.TempDir(), Nodes: 3, Shards: 4, Args: []string{"--memory=128MiB"},
	}
	report := requireVerified(t, config, deep, "absent_p99_ms", "restart_ms", "rebuild_ms", "drained_results_per_s")
	require.Greater(t, report["results"], int64(400_000))
}
