// Package deployed_test runs the files of deploy/ against the real programs that they are for.
//
// A case is a script in testdata/SYSTEM, and testdata/SYSTEM.sh starts that system for it. Each case has its own
// network with only loopback, its own mounts, and its own tree of processes, which ends with it.
package deployed_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

// hangLimit is the only limit of a case, whose steps each wait for a state and never for a time.
const hangLimit = 10 * time.Minute

var isolated = []string{"--net", "--mount", "--uts", "--ipc", "--pid", "--fork", "--kill-child", "--mount-proc"}

func TestSlurm(t *testing.T) {
	runCases(t, "slurm", "slurmctld", "slurmd", "sbatch", "munged", "setpriv", "curl", "pgrep")
}

func TestKubernetes(t *testing.T) {
	runCases(t, "kubernetes", "etcd", "etcdctl", "kube-apiserver", "kube-controller-manager", "kube-scheduler", "kubectl", "openssl")
}

func TestPrometheus(t *testing.T) { runCases(t, "prometheus", "prometheus", "promtool", "curl") }

func runCases(t *testing.T, system string, programs ...string) {
	skipWithout(t, append(programs, "unshare", "ip"))
	t.Parallel()
	root, err := filepath.Abs("../../..")
	require.NoError(t, err)
	cases, err := filepath.Glob(filepath.Join("testdata", system, "*.sh"))
	require.NoError(t, err)
	require.NotEmpty(t, cases)
	for _, path := range cases {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".sh"), func(t *testing.T) {
			t.Parallel()
			dir, binary := t.TempDir(), clustertest.Binary(t)
			clustertest.KeepOnFailure(t, dir)
			ctx, cancel := context.WithTimeout(t.Context(), hangLimit)
			defer cancel()
			command := exec.CommandContext(ctx, "unshare", append(isolated, "bash", "testdata/enter.sh", binary, root, dir, system, filepath.Base(path))...)
			command.Env = []string{"PATH=" + os.Getenv("PATH")}
			output, err := command.CombinedOutput()
			require.NoError(t, err, "%s", output)
		})
	}
}

func skipWithout(t *testing.T, programs []string) {
	if runtime.GOOS != "linux" || os.Geteuid() != 0 {
		t.Skip("needs Linux and root")
	}
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			require.Empty(t, os.Getenv("CI"), "CI must install %s", program)
			t.Skipf("needs %s, which .ci/run installs", program)
		}
	}
	if output, err := exec.Command("unshare", append(isolated, "true")...).CombinedOutput(); err != nil {
		t.Skipf("needs namespaces: %s", output)
	}
}
