package server_test

import (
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
)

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
			"$(ZONE)", fmt.Sprint("zone-", pod%3),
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
