package server_test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/server/auth"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

func TestAlertsAndTheManualNameRealMetrics(t *testing.T) {
	f := startSecure(t, 1)
	f.mustRun("out", `("job", 1)`)
	f.background(f.command("work", `("job", ?int)`, "--", "/bin/sh", "-c", ":"))
	var served string
	token := f.newToken("prometheus", "--role", "read-only")
	f.eventually(func() bool {
		_, served = f.request(f.Addrs()[0], "/metrics", "", "Authorization", "Bearer "+token)
		return strings.Contains(served, "\nshardline_workers{") && strings.Contains(served, "\nshardline_bag_job_median_seconds{")
	})
	require.NotContains(t, served, "_total_total")
	for path, stranger := range map[string]string{"/metrics": "a", "/v1/bags?fleets=true": "b"} {
		_, seen := f.request(f.Addrs()[0], path, "", "Authorization", "Bearer "+token)
		require.Contains(t, seen, "busy_slots")
		_, seen = f.request(f.Addrs()[0], path, "", "Authorization", "Bearer "+f.newToken(stranger, "--space", "other"))
		require.NotContains(t, seen, "busy_slots")
	}
	for _, path := range []string{"../../deploy/prometheus/alerts.yml", "../../deploy/grafana/shardline.json", "../../docs/reference/metrics.md"} {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		names := regexp.MustCompile(`\bshardline_\w+`).FindAllString(string(text), -1)
		require.NotEmpty(t, names)
		for _, name := range names {
			require.True(t, strings.Contains(served, "\n"+name), "%s names %s", path, name)
		}
	}
}

// The scripts run with the variables that Slurm would set, and their "machines" are loopback addresses.
func TestSlurmScriptsOutliveARequeueAndANewAllocation(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs more than one loopback address")
	}
	t.Parallel()
	f, dir, tools := newFixture(t), t.TempDir(), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(tools, "double"), []byte("#!/bin/sh\necho \"(\\\"result\\\", $(($2 * 2)))\"\n"), 0o700))
	_, port, err := net.SplitHostPort(f.freeAddr())
	require.NoError(t, err)
	batch := func(args ...string) *exec.Cmd {
		command := exec.CommandContext(f.ctx, "bash", args...)
		command.Dir = "../../deploy/slurm"
		command.Env = []string{
			"PATH=" + tools + ":" + filepath.Dir(clustertest.Binary(t)) + ":" + os.Getenv("PATH"), "SHARDLINE_PORT=" + port, "SLURM_CPUS_PER_TASK=2",
		}
		return command
	}
	var servers [4]*exec.Cmd
	lastHost := 1
	// Every other machine has a name that only Slurm knows.
	names := []string{"127.0.0.", "batch..node-"}
	require.NoError(t, os.WriteFile(filepath.Join(tools, "scontrol"), []byte("#!/bin/sh\necho \"   NodeAddr=127.0.0.${3#*-} NodeHostName=other\"\n"), 0o700))
	// Each start is on a machine that has never been used, and so has no mirror.
	startElsewhere := func(server int) {
		lastHost++
		servers[server] = batch("cluster.sbatch", dir, "--memory-dir", t.TempDir())
		servers[server].Env = append(servers[server].Env, fmt.Sprint("SLURM_ARRAY_TASK_ID=", server), fmt.Sprint("SLURMD_NODENAME=", names[server%2], lastHost))
		f.background(servers[server])
	}
	kill := func(server int) {
		require.NoError(t, servers[server].Process.Kill())
		_ = servers[server].Wait()
	}
	credentials := "--credentials=" + filepath.Join(dir, "credentials", "worker.json")
	awaitAllUp := func() {
		f.eventually(func() bool {
			output, _ := f.command("status", "--timeout", "1s", credentials).Output()
			return strings.HasPrefix(string(output), "4 of 4 nodes are up, and 64 of 64") && !strings.Contains(string(output), "unvouched")
		})
	}

	for server := range servers {
		startElsewhere(server)
	}
	awaitAllUp()
	require.Contains(t, f.mustRun("status", credentials), "64 of 64 shards have a majority of their replicas on one machine")
	authority := f.readFile(filepath.Join(dir, "credentials", "worker.json")).CA
	kill(0)
	f.mustRun("out", `("job", 21)`, credentials)
	startElsewhere(0)
	awaitAllUp()

	for server := range servers {
		kill(server)
	}
	for server := range servers {
		startElsewhere(server)
	}
	awaitAllUp()
	require.Equal(t, authority, f.readFile(filepath.Join(dir, "credentials", "worker.json")).CA, "running workers must still trust the servers")
	output, err := batch("workers.sbatch", dir, `("job", ?int)`, "double").CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Equal(t, `("result", 42)`, f.mustRun("inp", `("result", ?int)`, credentials))
}

func TestASlurmServerMovesWithoutTheAuthoritysKey(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs more than one loopback address")
	}
	t.Parallel()
	f, dir := newFixture(t), t.TempDir()
	_, port, err := net.SplitHostPort(f.freeAddr())
	require.NoError(t, err)
	folder := filepath.Join(dir, "credentials")
	batch := func(host string) *exec.Cmd {
		command := exec.CommandContext(f.ctx, "bash", "../../deploy/slurm/cluster.sbatch", dir, "--memory-dir", t.TempDir(), "--replicas", "1", "--shards", "4")
		command.Env = []string{
			"PATH=" + filepath.Dir(clustertest.Binary(t)) + ":" + os.Getenv("PATH"), "SHARDLINE_PORT=" + port,
			"SLURM_ARRAY_TASK_ID=0", "SLURMD_NODENAME=" + host,
		}
		return command
	}
	runJob := func(host string, request ...string) {
		server := f.background(batch(host))
		f.eventually(func() bool { return listening(net.JoinHostPort(host, port)) })
		f.mustRun(append(request, "--credentials", filepath.Join(folder, "worker.json"))...)
		require.NoError(t, server.Process.Signal(syscall.SIGTERM))
		require.NoError(t, server.Wait())
	}

	runJob("127.0.0.40", "out", `("job", 1)`)
	require.NoError(t, os.Remove(filepath.Join(folder, "ca.key")))
	runJob("127.0.0.41", "inp", `("job", 1)`)

	output, err := f.command("credentials", "renew", folder, "--addr", "a:7400").CombinedOutput()
	require.ErrorContains(t, err, "exit status 4")
	require.Contains(t, string(output), "the certificate was not renewed")
	require.Contains(t, f.mustRefuse("credentials", "renew", folder), "ca.key")
}

func TestSlurmServersFoundOrJoinInAnyOrderAfterAFailedJob(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs more than one loopback address")
	}
	t.Parallel()
	f, dir := newFixture(t), t.TempDir()
	_, port, err := net.SplitHostPort(f.freeAddr())
	require.NoError(t, err)
	firstPort, err := strconv.Atoi(port)
	require.NoError(t, err)
	batch := func(server, host int, flags ...string) *exec.Cmd {
		command := exec.CommandContext(f.ctx, "bash", append([]string{"../../deploy/slurm/cluster.sbatch", dir, "--memory-dir", t.TempDir()}, flags...)...)
		command.Env = []string{
			"PATH=" + filepath.Dir(clustertest.Binary(t)) + ":" + os.Getenv("PATH"), "SHARDLINE_PORT=" + port,
			fmt.Sprint("SLURM_ARRAY_TASK_ID=", server), fmt.Sprint("SLURMD_NODENAME=127.0.0.", host+server),
		}
		return command
	}
	credentials := "--credentials=" + filepath.Join(dir, "credentials", "admin.json")
	runJob := func(host int) {
		var servers []*exec.Cmd
		for _, server := range []int{1, 2, 0, 3} {
			servers = append(servers, f.background(batch(server, host, "--shards", "4")))
			f.eventually(func() bool { return listening(fmt.Sprintf("127.0.0.%d:%d", host+server, firstPort+server)) })
		}
		f.eventually(func() bool {
			output, _ := f.command("status", "--timeout", "1s", credentials).Output()
			return strings.HasPrefix(string(output), "4 of 4 nodes are up, and 4 of 4")
		})
		f.mustRun("backup", filepath.Join(dir, fmt.Sprint("backup", host)), credentials)
		for _, server := range servers {
			require.NoError(t, server.Process.Signal(syscall.SIGTERM))
		}
		for _, server := range servers {
			require.NoError(t, server.Wait())
		}
	}

	for server := range 4 {
		require.Error(t, batch(server, 10, "--mistyped").Run())
	}
	runJob(20)
	for server := range 4 {
		require.NoError(t, os.RemoveAll(filepath.Join(dir, fmt.Sprint("node", server))))
	}
	f.mustRun("restore", filepath.Join(dir, "backup20"), "--data", filepath.Join(dir, "node0"))
	runJob(30)
}

func TestANodeWhoseOwnNameMapsToLoopbackListensForOtherMachines(t *testing.T) {
	name, err := os.Hostname()
	require.NoError(t, err)
	if addr, err := net.ResolveIPAddr("ip", name); runtime.GOOS != "linux" || name == "localhost" || err != nil || !addr.IP.IsLoopback() {
		t.Skip("this machine's name does not map to loopback")
	}
	f, folder := newFixture(t), auth.Folder(t.TempDir())
	f.mustRun("credentials", "create", string(folder))
	_, port, err := net.SplitHostPort(f.freeAddr())
	require.NoError(t, err)
	f.background(f.command("serve", "--data", t.TempDir(), "--memory-dir", t.TempDir(), "--listen", name+":"+port, "--credentials", folder.Path(auth.NodeFile)))
	f.eventually(func() bool { return listening("127.0.0.77:" + port) })
}
