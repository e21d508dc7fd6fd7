package server_test

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

func TestAlertsAndTheManualNameRealMetrics(t *testing.T) {
	f := startSecure(t, 1)
	_, served := f.request(f.Addrs()[0], "/metrics", "", "Authorization", "Bearer "+f.newToken("prometheus", "--role", "read-only", "--space", "none"))
	for _, path := range []string{"../../deploy/prometheus/alerts.yml", "../../docs/operating.md"} {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		names := regexp.MustCompile(`\bshardline_\w+`).FindAllString(string(text), -1)
		require.NotEmpty(t, names)
		for _, name := range names {
			require.True(t, strings.Contains(served, "\n"+name), "%s names %s", path, name)
		}
	}
}

// The scripts run with stand-ins for Slurm's commands, whose "machines" are loopback addresses.
func TestSlurmScriptsRunACampaignAcrossTwoAllocations(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs more than one loopback address")
	}
	t.Parallel()
	f, dir, tools := newFixture(t), t.TempDir(), t.TempDir()
	for name, script := range map[string]string{
		"scontrol": `echo "$3" | tr , '\n'`,
		"srun":     `shift 3; exec "$@" --memory-dir "` + t.TempDir() + `/$SLURM_JOB_ID"`,
		"double":   `echo "(\"result\", $(($2 * 2)))"`,
	} {
		require.NoError(t, os.WriteFile(filepath.Join(tools, name), []byte("#!/bin/sh\n"+script+"\n"), 0o700))
	}
	_, port, err := net.SplitHostPort(f.freeAddr())
	require.NoError(t, err)
	batch := func(args ...string) *exec.Cmd {
		command := exec.CommandContext(f.ctx, "bash", args...)
		command.Dir, command.SysProcAttr = "../../deploy/slurm", &syscall.SysProcAttr{Setpgid: true}
		command.Env = []string{
			"PATH=" + tools + ":" + filepath.Dir(clustertest.Binary(t)) + ":" + os.Getenv("PATH"), "SHARDLINE_PORT=" + port, "SLURM_CPUS_PER_TASK=2",
		}
		return command
	}
	credentials := "--credentials=" + filepath.Join(dir, "credentials", "worker.json")
	allocation := func(id, hosts string, use func()) {
		job := batch("cluster.sbatch", dir)
		job.Env = append(job.Env, "SLURM_JOB_ID="+id, "SLURM_JOB_NODELIST="+hosts)
		f.background(job)
		defer func() {
			require.NoError(t, syscall.Kill(-job.Process.Pid, syscall.SIGKILL))
			for host := range strings.SplitSeq(hosts, ",") {
				f.eventually(func() bool { return !listening(net.JoinHostPort(host, port)) })
			}
		}()
		f.eventually(func() bool { return f.command("count", "(?,)", "--timeout", "1s", credentials).Run() == nil })
		use()
	}

	allocation("1", "127.0.0.2,127.0.0.3,127.0.0.4", func() { f.mustRun("out", `("job", 21)`, credentials) })
	allocation("2", "127.0.0.5,127.0.0.6,127.0.0.7", func() {
		output, err := batch("workers.sbatch", dir, `("job", ?int)`, "double").CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Equal(t, `("result", 42)`, f.mustRun("inp", `("result", ?int)`, credentials))
	})
}
