package upgrade

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

// The old nodes are killed in the middle of a campaign, so their logs differ and have undelivered results.
func TestAnOldReleaseIsUpgradedWithAllNodesStopped(t *testing.T) {
	for _, from := range oldReleases {
		t.Run(from.name, func(t *testing.T) { upgradeStopped(t, from) })
	}
}

func upgradeStopped(t *testing.T, from release) {
	const jobs = 5000
	source := from.source(t)
	released, present := build(t, source, "./cmd/shardline"), clustertest.Binary(t)
	oldWorker := build(t, source, absolute(t, "testdata/worker.go"))
	t.Run("flags and tokens", func(t *testing.T) { upgradeFlagsAndTokens(t, from, released, present) })
	f := startFleet(t, released)
	out := []string{"out"}
	for job := range jobs {
		out = append(out, fmt.Sprintf(`("job", %d)`, job))
	}
	f.mustRun(released, out...)

	f.requireRefusal("upgrade every node to release 0.5 or later", present, "count", `("job", ?int)`)
	f.checkNewNodeStaysOut(present, released)
	require.ErrorContains(t, f.replace(0, present), "stop every node")
	f.install(released)
	require.NoError(t, f.Restart(t.Context(), 0), "the refusal has left the folder to its release")

	worker := (&campaign{t: t, addrs: f.Addrs(), logs: f.logs()}).startWorker("doomed", source, oldWorker)
	require.Eventually(t, func() bool {
		output, _ := f.run(released, "count", `("result", ?int, ?string)`) // A failure shows no results.
		results, _ := strconv.Atoi(strings.TrimSpace(output))
		return results >= 100
	}, maxWait, poll)
	for node := range f.Addrs() {
		require.NoError(t, f.Signal(node, syscall.SIGKILL))
	}
	require.NoError(t, worker.Process.Kill())
	for node := range f.Addrs() {
		<-f.Exited(node)
	}

	f.install(present)
	require.NoError(t, f.Restart(t.Context(), 0))
	require.NoError(t, f.Restart(t.Context(), 1))
	f.mustRun(present, "out", `("later", 1)`, "--delay", "1h")
	require.Contains(t, f.mustRun(present, "cancel", `("later", ?int)`, "--json"), `"removed":1`, "delays work from the first request on")
	c := f.startCampaign(f.Addrs()[:2], jobs, map[string]string{"present": absolute(t, checkout)})
	c.awaitProgress("while the third node is down")

	f.install(released)
	require.NoError(t, f.Restart(t.Context(), 2))
	require.Eventually(t, func() bool { return strings.Contains(f.logOf(2), "stop every node") }, maxWait, poll, "a forgotten node is told what to do")
	require.NoError(t, f.replace(2, present))
	f.awaitLatestVersion(present)
	c.finish()
	if from.version < wire.Version4 {
		f.checkRulesInAnOldSpace(present)
	}
	if from.version > wire.Version1 {
		f.requireRefusal("releases before 0.5; upgrade them", released, "count", `("job", ?int)`)
	}
}

// checkNewNodeStaysOut starts a node on an empty folder, beside a cluster that it cannot follow.
func (f *fleet) checkNewNodeStaysOut(present, released string) {
	t := f.t
	addr, err := localcluster.FreeAddr()
	require.NoError(t, err)
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	ctx, stop := context.WithCancel(t.Context())
	node := exec.CommandContext(ctx, present, "serve", "--data", t.TempDir(), "--memory-dir", t.TempDir(), "--listen", addr, "--join", f.Addrs()[0])
	node.Stderr = log
	require.NoError(t, node.Start())
	require.Eventually(t, func() bool {
		text, _ := os.ReadFile(log.Name()) // This asks again.
		return strings.Contains(string(text), "stop every node")
	}, maxWait, poll, "a new node is told what to do")
	stop()
	_ = node.Wait() // It was killed.
	require.NoError(t, log.Close())
	require.NotContains(t, f.mustRun(released, "status"), addr)
}

func (f *fleet) checkRulesInAnOldSpace(program string) {
	work := func(flags ...string) []string {
		return append(append([]string{"work", `("scored", ?int)`, "--until-done", "--keep-min", "low:1"}, flags...), "--", "sh", "-c", `echo "('low', $1)"`)
	}
	f.mustRun(program, "out", `("scored", -11)`, `("low", 0)`)
	f.requireRefusal("--results", program, work()...)
	f.requireRefusal(`the stored ("low", 0)`, program, work("--results", `("low", ?float)`)...)
	f.mustRun(program, "in", `("low", 0)`)
	f.mustRun(program, work("--results", `("low", ?float)`)...)
	require.Equal(f.t, `("low", -11.0)`, strings.TrimSpace(f.mustRun(program, "scan", `("low", ?)`)))
}

func (f *fleet) awaitLatestVersion(program string) {
	require.Eventually(f.t, func() bool {
		status, _ := f.run(program, "status") // A failure shows no version.
		return strings.Contains(status, fmt.Sprintf("The cluster version is %d.", wire.LatestVersion))
	}, maxWait, poll)
}

func (f *fleet) logOf(node int) string {
	text, _ := os.ReadFile(f.LogPath(node)) // The caller asks again.
	return string(text)
}
