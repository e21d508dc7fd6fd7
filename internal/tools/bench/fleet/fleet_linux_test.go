package fleet

import (
	"encoding/json"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

func command(t *testing.T, flags string) *exec.Cmd {
	return exec.CommandContext(t.Context(), clustertest.Binary(t), strings.Fields("bench fleet "+flags)...)
}

func verifiedReport(t *testing.T, run *exec.Cmd) (report map[string]any) {
	run.Stderr = t.Output()
	output, err := run.Output()
	require.NoError(t, err, "%s", output)
	require.NoError(t, json.Unmarshal(output, &report))
	require.Equal(t, true, report["verified"])
	return report
}

// sharedFlags starts a cluster, and describes a run of two sites on it.
func sharedFlags(t *testing.T) string {
	cluster := clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 4})
	meet, err := localcluster.FreeAddr()
	require.NoError(t, err)
	return "--json --addr " + cluster.Addrs()[0] + " --meet " + meet + ` --slots 20 --machine-slots 2 --job-length 200ms --duration 8s --boot 0s
		--site share=1 --site rtt=1h,real=true`
}

func TestASmallFleetMeetsEveryKindOfTrouble(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	run := command(t, "--data "+dir+` --json --shards 4 --slots 120 --machine-slots 2,10 --job-length 200ms --duration 6s --boot 500ms --interval 1s
		--site share=1 --site rtt=20ms,mbit=100,cut-at=1s,cut-for=3s --params 3 --param-bytes 2000 --param-change 1s
		--preempt 40 --waves 2 --notice 1s --replace-after 200ms --freeze-leader --restart-after 1s --join 1`)
	report := verifiedReport(t, run)
	require.EqualValues(t, 120, report["slots"])
	require.Len(t, report["timeline"], 6)
	require.Contains(t, report, "unplanned_elections")
	figure := func(name string) float64 { return report[name].(float64) }
	for _, name := range []string{"jobs", "server_cores", "max_wait_ms"} {
		require.Positive(t, figure(name), name)
	}
	require.InDelta(t, 100, figure("lost_percent")+figure("counted_percent")+figure("killed_percent")+figure("stopped_percent")+figure("unended_percent"), 0.01)
	require.Greater(t, report["sites"].([]any)[1].(map[string]any)["idle_percent"], 10.0, "it was cut off for half the run")
	left, err := os.ReadDir(dir)
	require.NoError(t, err)
	require.Empty(t, left)
}

func TestSettingsThatMakeNoSenseAreRefused(t *testing.T) {
	t.Parallel()
	for flags, advice := range map[string]string{
		"--slots 0": "--slots", "--duration 5s": "--boot", "--preempt NaN": "--preempt", "--site cut-at=5s": "cut-for",
		"--interval 10ms": "multiples", "--nodes 1 --kill-leader": "3 nodes", "--rate 5": "--rate", "--waves-from 2m": "--waves-to",
		"--meet 127.0.0.1:0": "running cluster", "--run-site 0": "--meet", "--space bench-a": "running cluster",
		"--credentials none --join 1": "yourself", "--credentials none --space mine": "bench-",
	} {
		run := command(t, flags)
		output, _ := run.CombinedOutput()
		require.Equal(t, 2, run.ProcessState.ExitCode(), flags)
		require.Contains(t, string(output), advice)
	}
}

func TestSitesAndRealWorkersShareOneAccountOfARunningCluster(t *testing.T) {
	t.Parallel()
	flags := sharedFlags(t) + " --command-machines 2"
	kinds := []string{"simulated", "command"}
	if python := os.Getenv("SHARDLINE_PYTHON"); python != "" {
		flags, kinds = flags+" --python-machines 2 --python "+python, kindNames[:]
	}
	var sites errgroup.Group
	for _, site := range []string{"0", "1"} {
		run := command(t, flags+" --run-site "+site)
		run.Stderr = t.Output()
		sites.Go(run.Run)
	}
	report := verifiedReport(t, command(t, flags))
	require.NoError(t, sites.Wait())
	for _, site := range report["sites"].([]any) {
		require.Positive(t, site.(map[string]any)["counted_percent"])
		require.EqualValues(t, 10, site.(map[string]any)["paid_slots"])
	}
	require.Len(t, report["workers"], len(kinds))
	for i, workers := range report["workers"].([]any) {
		require.Equal(t, kinds[i], workers.(map[string]any)["kind"])
		require.Positive(t, workers.(map[string]any)["counted_percent"], kinds[i])
	}
}

func TestASiteWithOtherFlagsIsRefused(t *testing.T) {
	t.Parallel()
	flags := sharedFlags(t)
	site := command(t, flags+" --run-site 0 --seed 2")
	require.NoError(t, site.Start())
	output, err := command(t, flags).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "other flags")
	require.Error(t, site.Wait())

	output, _ = command(t, flags).CombinedOutput()
	require.Contains(t, string(output), "the space bench-fleet exists")
}
