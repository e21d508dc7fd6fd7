package server_test

import (
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

var followedWorkers = flag.Int("workers", 6, "how many workers the Slurm recipe may start")

// Each pod is a process with the manifest's arguments, in which its name is a loopback address.
func TestKubernetesPodsOutliveARolloutAndALostVolume(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs more than one loopback address")
	}
	t.Parallel()
	f, dir := newFixture(t), t.TempDir()
	manifest, err := os.ReadFile("../../deploy/kubernetes/servers.yaml")
	require.NoError(t, err)
	_, port, err := net.SplitHostPort(f.freeAddr())
	require.NoError(t, err)
	f.mustRun("credentials", "create", dir, "--addr", "127.0.50.10:"+port+",127.0.50.11:"+port)
	credentials := "--credentials=" + filepath.Join(dir, "worker.json")
	volume := func(pod int) string { return filepath.Join(dir, fmt.Sprint("volume", pod)) }

	var pods [4]*exec.Cmd
	start := func(pod int) {
		text := strings.NewReplacer("$(POD)", fmt.Sprint("shardline-", pod), "0.0.0.0", fmt.Sprint("127.0.50.1", pod),
			"7400", port, "/data", volume(pod), "/credentials/", dir+"/").Replace(string(manifest))
		text = regexp.MustCompile(`shardline-(\d)\.shardline`).ReplaceAllString(text, "127.0.50.1$1")
		flags := regexp.MustCompile(`--\w+=\S+`).FindAllString(text, -1)
		pods[pod] = f.background(f.command(append([]string{"serve", "--memory-dir", t.TempDir()}, flags...)...))
	}
	stop := func(pod int, signal syscall.Signal) {
		require.NoError(t, pods[pod].Process.Signal(signal))
		_ = pods[pod].Wait()
	}
	written := 0
	writeOnceWhole := func() {
		f.eventually(func() bool {
			output, _ := f.command("status", "--timeout", "1s", credentials).Output()
			return strings.HasPrefix(string(output), "4 of 4 nodes are up, and 64 of 64") && !strings.Contains(string(output), "unvouched")
		})
		written++
		f.mustRun("out", fmt.Sprintf(`("job", %d)`, written), credentials)
		require.Equal(t, fmt.Sprint(written), f.mustRun("count", `("job", ?int)`, credentials))
	}

	for pod := range slices.Backward(pods[:]) {
		start(pod)
	}
	writeOnceWhole()
	for pod := range slices.Backward(pods[:]) {
		stop(pod, syscall.SIGTERM)
		start(pod)
		writeOnceWhole()
	}
	// The founder must not found a second cluster.
	stop(0, syscall.SIGKILL)
	require.NoError(t, os.RemoveAll(volume(0)))
	start(0)
	writeOnceWhole()
}

// Slurm's stand-ins run each worker at once, and keep a file for as long as it runs.
var slurmStandIns = map[string]string{
	"sbatch": `export SLURM_CPUS_PER_TASK=$4; count=${6#1-}; shift 6
for _ in $(seq "$count"); do file=$(mktemp -p "$STATE/queue"); (bash "$@"; echo $? >>"$STATE/exits"; rm "$file") & done`,
	"squeue":  `ls "$STATE/queue"`,
	"scancel": "",
	"dock":    `echo "$2" >>"$STATE/runs"; until [ -e "$STATE/go-$3" ]; do sleep 0.5; done`,
}

func TestSlurmWorkersFollowTheQueueAndRunNoJobTwice(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the stand-ins need GNU's tools")
	}
	f, state, most := startSecure(t, 1), t.TempDir(), *followedWorkers
	for name, script := range slurmStandIns {
		require.NoError(t, os.WriteFile(filepath.Join(state, name), []byte("#!/bin/bash\n"+script+"\n"), 0o700))
	}
	require.NoError(t, os.Mkdir(filepath.Join(state, "queue"), 0o700))
	require.NoError(t, os.Symlink(string(f.folder), filepath.Join(state, "credentials")))
	lines := func(name string) []string {
		text, _ := os.ReadFile(filepath.Join(state, name)) // It may not exist yet.
		return strings.Fields(string(text))
	}
	burst := func(first, count int) {
		jobs := []string{"out"}
		for i := range count {
			jobs = append(jobs, fmt.Sprintf(`("job", %d, %d)`, first+i, first))
		}
		f.mustRun(jobs...)
		f.eventually(func() bool { return len(lines("runs")) == first+min(count, most) })
		require.NoError(t, os.WriteFile(filepath.Join(state, fmt.Sprint("go-", first)), nil, 0o600))
		f.eventually(func() bool {
			queue, _ := os.ReadDir(filepath.Join(state, "queue"))
			return len(queue) == 0 && len(lines("runs")) >= first+count
		})
	}

	// A delayed job keeps the campaign open between the bursts.
	const pattern = `("job", ?int, ?int)`
	f.mustRun("out", `("job", -1, 0)`, "--delay", "1h")
	follow := exec.CommandContext(f.ctx, "bash", "../../deploy/slurm/follow.sh", fmt.Sprint(most), state, pattern, "dock")
	follow.Env = []string{
		"PATH=" + state + ":" + filepath.Dir(clustertest.Binary(t)) + ":" + os.Getenv("PATH"), "STATE=" + state,
		"SHARDLINE_ADDR=" + f.Addrs()[0], "SHARDLINE_SLOTS=1", "SHARDLINE_IDLE=2s", "SHARDLINE_INTERVAL=0.2",
	}
	f.background(follow)
	burst(0, 3*most)
	burst(3*most, 2)
	f.mustRun("cancel", pattern)
	require.NoError(t, follow.Wait())
	require.Len(t, lines("runs"), 3*most+2)
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(lines("runs")))), 3*most+2)
	require.Equal(t, []string{"0"}, slices.Compact(lines("exits")))
}
