package server_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSlurmServersAreAdmittedOneAtATimeToOtherMachines(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs flock")
	}
	t.Parallel()
	script, err := os.ReadFile("../../deploy/slurm/cluster.sbatch")
	require.NoError(t, err)
	require.Contains(t, string(script), "#SBATCH --array=0-3%1\n")
	for pending, want := range map[string]string{
		"7_2 \n7_3 ": "JobId=7_2 ExcNodeList=bad[1-2],n1,n2\nJobId=7_3 ExcNodeList=bad[1-2],n1,n2\nJobId=7 ArrayTaskThrottle=3\n",
		"7_2 n1":     "JobId=7 ArrayTaskThrottle=3\n",
		"":           "JobId=7 ArrayTaskThrottle=1\n",
	} {
		dir := t.TempDir()
		for name, body := range map[string]string{
			"squeue":   `case "$*" in *%x) echo "bad[1-2]";; *pending*) echo "$PENDING";; *) printf 'n1\nn2\n';; esac`,
			"scontrol": `echo "$2 $3" >>"$DIR/updates"`,
			// The loop ends at its first pause, and the job once the loop has come that far.
			"sleep":     `: >"$DIR/paused"; kill $PPID`,
			"shardline": `until [ -e "$DIR/paused" ]; do /bin/sleep 0.05; done; exit 1`,
		} {
			require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte("#!/bin/sh\n"+body+"\n"), 0o700))
		}
		job := exec.CommandContext(newFixture(t).ctx, "bash", "../../deploy/slurm/cluster.sbatch", dir)
		job.Env = []string{
			"PATH=" + dir + ":" + os.Getenv("PATH"), "DIR=" + dir, "PENDING=" + pending,
			"SLURM_ARRAY_JOB_ID=7", "SLURM_ARRAY_TASK_ID=1", "SLURMD_NODENAME=127.0.0.1",
		}
		output, _ := job.CombinedOutput() // The stand-in for the program fails.
		require.Empty(t, strings.TrimSpace(string(output)))
		updates, err := os.ReadFile(filepath.Join(dir, "updates"))
		require.NoError(t, err)
		require.Equal(t, want, string(updates))
	}
}
