package fleet

import (
	"encoding/json"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

func command(t *testing.T, dir, flags string) *exec.Cmd {
	return exec.CommandContext(t.Context(), clustertest.Binary(t), append([]string{"bench", "fleet", "--data", dir}, strings.Fields(flags)...)...)
}

func TestASmallFleetMeetsEveryKindOfTrouble(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	run := command(t, dir, `--json --shards 4 --slots 120 --machine-slots 2,10 --job-length 200ms --duration 6s --boot 500ms --interval 1s
		--site share=1 --site rtt=20ms,mbit=100,cut-at=1s,cut-for=3s --params 3 --param-bytes 2000 --param-change 1s
		--preempt 40 --waves 2 --notice 1s --replace-after 200ms --freeze-leader --restart-after 1s --join 1`)
	run.Stderr = t.Output()
	output, err := run.Output()
	require.NoError(t, err, "%s", output)
	var report map[string]any
	require.NoError(t, json.Unmarshal(output, &report))
	require.Equal(t, true, report["verified"])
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
	dir := t.TempDir()
	for flags, advice := range map[string]string{
		"--slots 0": "--slots", "--duration 5s": "--boot", "--preempt NaN": "--preempt", "--site cut-at=5s": "cut-for",
		"--interval 10ms": "multiples", "--nodes 1 --kill-leader": "3 nodes", "--rate 5": "--rate",
	} {
		run := command(t, dir, flags)
		output, _ := run.CombinedOutput()
		require.Equal(t, 2, run.ProcessState.ExitCode(), flags)
		require.Contains(t, string(output), advice)
	}
}
