package server_test

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/admin"
)

func (f *fixture) status(client *shardline.Client) (status admin.Status) {
	f.t.Helper()
	require.NoError(f.t, client.Admin(f.ctx, admin.GetStatus, nil, &status))
	return status
}

// holds reports whether the node at addr has a full replica of every shard.
func (f *fixture) holds(client *shardline.Client, addr string) bool {
	return !slices.ContainsFunc(f.status(client).Shards, func(s admin.ShardStatus) bool { return !slices.Contains(s.Replicas, addr) })
}

// keepBusy writes and takes tuples until the returned function is called, which
// checks that no request failed and that nothing was lost or repeated.
func (f *fixture) keepBusy() (check func()) {
	running, stop := context.WithCancel(f.ctx)
	var workers errgroup.Group
	for worker := range 8 {
		client := f.connect()
		workers.Go(func() (err error) {
			for i := 0; err == nil && running.Err() == nil; i++ {
				if err = client.Out(f.ctx, shardline.Tuple{worker, "busy", i}); err == nil {
					_, err = client.In(f.ctx, shardline.Pattern{worker, "busy", i})
				}
			}
			return err
		})
	}
	f.t.Cleanup(stop)
	return func() {
		stop()
		require.NoError(f.t, workers.Wait())
		require.Equal(f.t, "0", f.mustRun("count", `(?int, "busy", ?int)`))
	}
}

func (f *fixture) startDev(args ...string) (dev *exec.Cmd, addrs []string) {
	dev = f.command(append([]string{"dev", "--port", "0", "--shards", "4"}, args...)...)
	output, err := dev.StdoutPipe()
	require.NoError(f.t, err)
	f.background(dev)
	line, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(f.t, err)
	list, found := strings.CutPrefix(strings.TrimSpace(line), "ready ")
	require.True(f.t, found, line)
	return dev, strings.Split(list, ",")
}

func listening(addr string) bool {
	conn, err := net.Dial("tcp", addr)
	return err == nil && conn.Close() == nil
}

func TestDevKeepsItsDataAndTakesItsNodesWithIt(t *testing.T) {
	t.Parallel()
	f, dir := newFixture(t), t.TempDir()
	flags := []string{"--data", dir, "--", "--memory-dir", t.TempDir()}
	dev, addrs := f.startDev(flags...)
	require.Len(t, addrs, 3)
	f.mustRun("out", `("kept", 1)`, "--addr", addrs[0])
	require.NoError(t, dev.Process.Signal(syscall.SIGTERM))
	require.NoError(t, dev.Wait())
	require.False(t, slices.ContainsFunc(addrs, listening))

	dev, addrs = f.startDev(flags...)
	client := f.connectAs("", addrs...)
	nodes := f.status(client).Nodes
	killed := nodes[slices.IndexFunc(nodes, func(n admin.NodeStatus) bool { return n.Addr == addrs[1] })]
	require.NoError(t, syscall.Kill(killed.PID, syscall.SIGKILL))
	f.eventually(func() bool { return syscall.Kill(killed.PID, 0) != nil })
	f.roundTrip(client)
	f.background(f.command("serve", "--data", filepath.Join(dir, "node1")))
	f.awaitReady(addrs[1])
	require.Equal(t, `("kept", 1)`, f.mustRun("rd", `("kept", ?)`, "--addr", addrs[1]))

	require.NoError(t, dev.Process.Kill())
	f.eventually(func() bool { return !listening(addrs[0]) && !listening(addrs[2]) })
}

func TestMistakesAtStartAreRefusedByName(t *testing.T) {
	f := start(t, 1)
	fresh := func(flags ...string) string {
		return f.mustRefuse(append([]string{"serve", "--data", t.TempDir(), "--memory-dir", t.TempDir(), "--listen", f.freeAddr()}, flags...)...)
	}
	require.Contains(t, f.mustRefuse("serve"), "--data")
	require.Contains(t, fresh("--listen", "7400"), "host:port")
	require.Contains(t, fresh("--listen", f.Addrs()[0]), "in use")
	require.Contains(t, fresh("--memory", "1MiB"), "at least")
	require.Contains(t, fresh("--shards", "8"), "--found")
	require.Contains(t, fresh("--found", "--shards", "5000"), "4096")
	require.Contains(t, fresh("--credentials", filepath.Join(t.TempDir(), "missing.json")), "missing.json")
	require.Contains(t, f.mustRefuse("dev", "--data", t.TempDir(), "--nodes", "2", "--replicas", "3"), "3 replicas")

	flags := filepath.Join(f.DataDir(0), "flags.json")
	saved, err := os.ReadFile(flags)
	require.NoError(t, err)
	require.Contains(t, fresh("--data", f.DataDir(0)), "another process")
	after, err := os.ReadFile(flags)
	require.NoError(t, err)
	require.Equal(t, string(saved), string(after))
	require.NotContains(t, string(saved), "found")
	f.roundTrip(f.connect())
}

func TestRestartingEveryNodeInTurnFailsNoRequest(t *testing.T) {
	f := start(t, 3)
	check := f.keepBusy()
	for node := range 3 {
		require.NoError(t, f.Signal(node, syscall.SIGTERM))
		<-f.Exited(node)
		require.NotContains(t, f.log(node), "still leading")
		require.NotContains(t, f.log(node), "shardline: ")
		require.NoError(t, f.Restart(f.ctx, node))
		require.NoError(t, f.WaitReady(f.ctx))
	}
	check()
}

func TestAnEmptiedFolderRejoinsAndSoDoesTheOneItReplaced(t *testing.T) {
	f := start(t, 3)
	check, client := f.keepBusy(), f.connect()
	f.mustRun("out", `("kept", 1)`)
	rejoined := func() {
		f.eventually(func() bool {
			status, _ := f.request(f.Addrs()[0], "/readyz", "")
			return status == http.StatusOK && f.holds(client, f.Addrs()[0]) && len(f.status(client).Nodes) == 3 && f.metric(0, "shardline_replicas") == 8
		})
	}
	first := filepath.Join(t.TempDir(), "first")
	f.Kill(0)
	require.NoError(t, os.Rename(f.DataDir(0), first))
	require.NoError(t, f.Restart(f.ctx, 0))
	rejoined()
	f.eventually(func() bool { return strings.Contains(f.log(1), "has left the cluster for good") })

	f.Kill(0)
	require.NoError(t, os.RemoveAll(f.DataDir(0)))
	require.NoError(t, os.Rename(first, f.DataDir(0)))
	require.NoError(t, f.Restart(f.ctx, 0))
	f.eventually(func() bool { return strings.Count(f.log(0), "joined the cluster") == 3 })
	require.Contains(t, f.log(0), "restarting the node", "it finds out only once it runs")
	rejoined()
	check()
	require.Equal(t, `("kept", 1)`, f.mustRun("rd", `("kept", ?)`, "--addr", f.Addrs()[0]))
}

func TestANodeWithAnOlderFolderCatchesUp(t *testing.T) {
	f := start(t, 3)
	client, old := f.connect(), filepath.Join(t.TempDir(), "old")
	f.Kill(2)
	require.NoError(t, os.CopyFS(old, os.DirFS(f.DataDir(2))))
	require.NoError(t, f.Restart(f.ctx, 2))
	require.NoError(t, f.WaitReady(f.ctx))
	f.Kill(1) // so that node 2 is in the majority that stores the tuple
	f.mustRun("out", `("kept", 1)`)
	require.NoError(t, f.Restart(f.ctx, 1))
	require.NoError(t, f.WaitReady(f.ctx))

	f.Kill(2)
	require.NoError(t, os.RemoveAll(f.DataDir(2)))
	require.NoError(t, os.Rename(old, f.DataDir(2)))
	require.NoError(t, f.Restart(f.ctx, 2))
	f.awaitReady(f.Addrs()[2])
	f.eventually(func() bool { return f.metric(2, "shardline_replicas") == 8 && f.holds(client, f.Addrs()[2]) })
	require.Equal(t, `("kept", 1)`, f.mustRun("rd", `("kept", ?)`, "--addr", f.Addrs()[2]))
}

func TestANodeIsReplacedUnderLoad(t *testing.T) {
	f := start(t, 3)
	check, client, old, added := f.keepBusy(), f.connect(), f.Addrs()[0], f.freeAddr()
	require.NotEmpty(t, f.mustRefuse("node", "drain", old), "three replicas need three nodes")
	f.background(f.command("serve", "--data", t.TempDir(), "--memory-dir", t.TempDir(), "--listen", added, "--join", f.Addrs()[1]))
	f.awaitReady(added)
	f.mustRun("node", "drain", old)
	require.True(t, f.holds(client, added))
	f.mustRun("node", "remove", old)
	f.eventually(func() bool { return len(f.status(client).Nodes) == 3 })
	f.Kill(0)
	check()
}

func TestRemovingByAnAddressThatHasChangedHands(t *testing.T) {
	f := start(t, 5)
	client, addr := f.connect(), f.Addrs()[3]
	at := func(addr string) []admin.NodeStatus {
		return slices.DeleteFunc(f.status(client).Nodes, func(node admin.NodeStatus) bool { return node.Addr != addr })
	}
	dead, moved := at(addr)[0].ID, at(f.Addrs()[4])[0].ID
	f.Kill(3)
	require.NoError(t, f.Signal(4, syscall.SIGTERM))
	<-f.Exited(4)
	f.background(f.command("serve", "--data", f.DataDir(4), "--listen", addr))
	f.awaitReady(addr)
	f.eventually(func() bool { nodes := at(addr); return len(nodes) == 2 && nodes[0].Up != nodes[1].Up })

	require.Contains(t, f.mustRefuse("node", "remove", addr), "shardline node remove "+dead+"   # not answering")
	require.Contains(t, f.mustRefuse("node", "remove", "node3"), "neither")
	f.mustRun("node", "remove", dead)
	f.eventually(func() bool { return len(at(addr)) == 1 })
	f.mustRun("node", "remove", dead)
	require.Contains(t, f.mustRefuse("node", "remove", addr), "is up and not drained")
	require.Equal(t, moved, at(addr)[0].ID)
}

func TestAnOperatorVouchesForARebootedNode(t *testing.T) {
	t.Parallel()
	f := startSecure(t, 3)
	f.mustRun("out", `("kept", 1)`)
	for node := range 3 {
		f.Kill(node)
	}
	require.NoError(t, os.RemoveAll(filepath.Join(filepath.Dir(f.DataDir(0)), "memory")))
	for node := range 2 {
		require.NoError(t, f.Restart(f.ctx, node))
	}
	f.eventually(func() bool { return strings.Contains(f.mustRun("status", "--json"), "node vouch") })
	for node := range 2 {
		f.mustRun("node", "vouch", f.Addrs()[node])
	}
	require.Equal(t, `("kept", 1)`, f.mustRun("rd", `("kept", ?)`))
}
