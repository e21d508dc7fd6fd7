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

func failedReport(t *testing.T, run *exec.Cmd) (report map[string]any) {
	output, _ := run.Output()
	require.Equal(t, 4, run.ProcessState.ExitCode(), "%s", output)
	require.NoError(t, json.Unmarshal(output, &report))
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

// requireWholeBill checks that the causes explain all that was lost.
func requireWholeBill(t *testing.T, report map[string]any) (causes map[string]any) {
	causes, sum := report["lost_by_cause"].(map[string]any), 0.0
	for _, share := range causes {
		sum += share.(float64)
	}
	require.InDelta(t, report["lost_percent"], sum, 0.01)
	require.InDelta(t, report["lost_percent"], 100-100*report["useful_s"].(float64)/report["paid_s"].(float64), 0.01)
	return causes
}

func TestAWholeCampaignRunsItsStepsOnMachinesThatKeepDying(t *testing.T) {
	t.Parallel()
	for _, replacing := range []string{"--hold", "--steps 2"} {
		report := verifiedReport(t, command(t, replacing+` --json --nodes 1 --shards 4 --slots 40 --machine-slots 2 --boot 0s --work 4s --duration 10m
			--job-length 200ms --sigma 0 --lifetime 4s --waves-to 4s --noticed 50 --crashed 25 --notice 1s --replace-after 100ms`))
		require.Equal(t, true, report["complete"])
		require.InDelta(t, 800, report["jobs"], 2)
		require.InDelta(t, 0.2*report["jobs"].(float64), report["useful_s"], 0.01)
		require.Positive(t, report["mean_lifetime_s"])
		require.Greater(t, report["reported_paid_s"], 0.9*report["useful_s"].(float64))
		require.InDelta(t, report["reported_lost_percent"], report["lost_percent"].(float64)+report["reported_gap_points"].(float64), 0.01)
		require.Less(t, report["least_s"], report["seconds"])
		require.Len(t, report["waits"], int(kindsOfWait))
		require.Len(t, report["phases"], len(phases))
		for _, line := range report["timeline"].([]any) {
			require.GreaterOrEqual(t, line.(map[string]any)["no_job_percent"], 0.0, "no idle time has two causes")
		}
		requireWholeBill(t, report)
	}
}

func TestRealWorkersLeaveAtTheEndOfAWholeCampaign(t *testing.T) {
	t.Parallel()
	flags := "--json --nodes 1 --shards 4 --slots 4 --machine-slots 2 --boot 0s --work 2s --steps 2 --duration 10m --job-length 200ms --command-machines 1"
	if python := os.Getenv("SHARDLINE_PYTHON"); python != "" {
		flags += " --python-machines 1 --python " + python
	}
	report := verifiedReport(t, command(t, flags))
	require.Equal(t, true, report["complete"])
	require.Less(t, report["seconds"], 600.0, "the benchmark had to stop the workers")
	requireWholeBill(t, report)
}

func TestACampaignThatNeverEndsIsPaidForUntilTheRunGivesUp(t *testing.T) {
	t.Parallel()
	report := failedReport(t, command(t, "--json --nodes 1 --shards 4 --slots 4 --boot 0s --work 1s --duration 3s --job-length 200ms --hung 100"))
	require.Equal(t, true, report["verified"])
	require.Equal(t, false, report["complete"])
	require.EqualValues(t, 12, report["paid_s"])
	require.EqualValues(t, 100, requireWholeBill(t, report)["sick"])
}

// interrupter stops a run once it has logged its first progress.
type interrupter struct{ run *exec.Cmd }

func (i interrupter) Write(log []byte) (int, error) {
	if strings.Contains(string(log), "4 slots are busy") {
		_ = i.run.Process.Signal(os.Interrupt) // the test fails otherwise
	}
	return len(log), nil
}

func TestARunThatIsStoppedStillHasFigures(t *testing.T) {
	t.Parallel()
	run := command(t, "--json --nodes 1 --shards 4 --slots 4 --boot 0s --work 1h --job-length 10m --interval 1s")
	run.Stderr = interrupter{run}
	report := failedReport(t, run)
	require.Equal(t, false, report["verified"])
	require.Positive(t, requireWholeBill(t, report)["unended"])
}

func TestJobsThatOutliveTheirMachinesResume(t *testing.T) {
	t.Parallel()
	for _, size := range []string{"100", "50000"} {
		report := verifiedReport(t, command(t, "--state-bytes "+size+` --json --nodes 1 --shards 4 --slots 20 --machine-slots 2 --boot 0s --work 3s --duration 10m
			--job-length 3s --sigma 0 --save-every 100ms --lifetime 2s --waves-to 3s --notice 2s --grace 1s --replace-after 100ms --lease 1s --hang-up-after 10ms`))
		require.EqualValues(t, 60, report["useful_s"])
		require.Positive(t, report["resumed_runs"])
		requireWholeBill(t, report)
	}
}

func TestJobsThatAreLeftWithSavedProgressPassTheAudit(t *testing.T) {
	t.Parallel()
	report := verifiedReport(t, command(t, "--json --nodes 1 --shards 4 --slots 20 --machine-slots 2 --boot 0s --duration 4s --job-length 1000h --save-every 100ms --state-bytes 50000"))
	require.Positive(t, report["left_states"])
	require.Zero(t, report["jobs"])
}

func TestSettingsThatMakeNoSenseAreRefused(t *testing.T) {
	t.Parallel()
	for flags, advice := range map[string]string{
		"--slots 0": "--slots", "--duration 5s": "--boot", "--preempt NaN": "--preempt", "--site cut-at=5s": "cut-for",
		"--interval 10ms": "multiples", "--nodes 1 --kill-leader": "3 nodes", "--rate 5": "--rate", "--waves-from 2m": "--waves-to",
		"--meet 127.0.0.1:0": "running cluster", "--run-site 0": "--meet", "--space bench-a": "running cluster",
		"--credentials none --join 1": "yourself", "--credentials none --space mine": "bench-",
		"--campaign mine": "simulations", "--compress 10": "--campaign", "--steps 2": "--work", "--work 1m --warm-up 1s": "--warm-up",
		"--lifetime 1m --preempt 5": "--lifetime", "--slow 60 --hung 60": "--hung", "--longest-job 1s": "--longest-job",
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
