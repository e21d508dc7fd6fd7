package upgrade

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/backup"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

func TestContinuousBackupsGoOnThroughAnUpgradeAndLeaveTheWayBack(t *testing.T) {
	t.Parallel()
	released, present := build(t, release06.source(t), "./cmd/shardline"), clustertest.Binary(t)
	f, dir := startFleet(t, released), t.TempDir()
	keepBackingUp := func(program string) (stop func()) {
		command := exec.CommandContext(t.Context(), program, "backup", dir, "--every", "1s", "--addr", strings.Join(f.Addrs(), ","))
		command.Stderr = os.Stderr
		require.NoError(t, command.Start())
		return func() {
			require.NoError(t, command.Process.Signal(syscall.SIGTERM))
			require.NoError(t, command.Wait())
		}
	}
	// awaitInstants returns the time of the last.
	awaitInstants := func(more int) string {
		before, _ := backup.List(t.Context(), dir) // There may be none yet.
		var instants []backup.Instant
		require.Eventually(t, func() bool {
			instants, _ = backup.List(t.Context(), dir)
			return len(instants) >= len(before)+more
		}, maxWait, poll)
		return instants[len(instants)-1].Taken.Format(backup.TimeLayout)
	}
	restore := func(at ...string) []string {
		return append([]string{"restore", dir, "--data", filepath.Join(t.TempDir(), "data")}, at...)
	}

	f.mustRun(released, "out", `("result", 1)`)
	f.mustRun(present, "backup", dir)
	f.mustRun(released, restore()...)
	stop := keepBackingUp(released)
	awaitInstants(1)
	for node := range f.Addrs() {
		require.NoError(t, f.replace(node, present))
	}
	wayBack := awaitInstants(4)
	status, _ := f.run(present, "status") // A shard may just be changing its leader.
	require.Contains(t, status, "The cluster version stays at 6")

	stop()
	stop = keepBackingUp(present)
	f.awaitLatestVersion(present)
	awaitInstants(2)
	stop()
	f.mustRun(released, restore("--at", wayBack)...)
	f.requireRefusal("the backup has format 7", released, restore()...)
	f.mustRun(present, restore()...)

	f.mustRun(present, "backup", "--stop")
	f.requireRefusal("take the backup with a newer program", released, "backup", t.TempDir(), "--every", "1s")
	f.mustRun(present, "export", `("result", ?int)`, "--drain", "-o", t.TempDir()+"/")
}
