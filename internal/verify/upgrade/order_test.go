package upgrade

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

// countsResults is a job that prints how many results it finds. It asks no gate, and tries the nodes from the first on.
const countsResults = `unset SHARDLINE_GATE; found=$("$0" count --addr "$FIRST" "('$1 result', ?int)" || "$0" count "('$1 result', ?int)") &&
echo "('$1 result', $found)"`

func TestLoneSlotsOfBothReleasesFindTheirResultsDuringAnUpgrade(t *testing.T) {
	released, present := build(t, release05.source(t), "./cmd/shardline"), clustertest.Binary(t)
	f := startFleet(t, released)
	client, workers := connect(t, f.Addrs()), map[string]*exec.Cmd{}
	for name, program := range map[string]string{"old": released, "new": present} {
		for job := range 1000 {
			require.NoError(t, client.Out(t.Context(), shardline.Tuple{name, job}))
		}
		worker := exec.CommandContext(t.Context(), program, "work", fmt.Sprintf("(%q, ?int)", name), "--", "sh", "-c", countsResults, program)
		worker.Env = append(os.Environ(), "SHARDLINE_ADDR="+strings.Join(f.Addrs(), ","), "FIRST="+f.Addrs()[0])
		worker.Stderr = t.Output()
		require.NoError(t, worker.Start())
		workers[name] = worker
	}
	awaitProgress := func() {
		for name := range workers {
			results := shardline.Pattern{name + " result", shardline.Int}
			before, err := client.Count(t.Context(), results)
			require.NoError(t, err)
			require.Eventually(t, func() bool {
				now, _ := client.Count(t.Context(), results)
				return now.Waiting >= before.Waiting+3
			}, maxWait, poll)
		}
	}
	for node := range f.Addrs() {
		awaitProgress()
		require.NoError(t, f.replace(node, present))
	}
	awaitProgress()

	// The last release's worker panics if SIGTERM comes just before a program's start, so it gets a notice.
	stops := map[string]os.Signal{"old": syscall.SIGUSR1, "new": syscall.SIGTERM}
	for name, worker := range workers {
		require.NoError(t, worker.Process.Signal(stops[name]))
		require.NoError(t, worker.Wait(), "the %s worker", name)
		var earlier int64
		for result, err := range client.Scan(t.Context(), shardline.Pattern{name + " result", shardline.Int}) {
			require.NoError(t, err)
			require.Equal(t, earlier, result.Int(1), "a job of the %s worker has missed a result", name)
			earlier++
		}
	}
}

func TestAnUpgradedNodeServesNobodyWhileAnnouncementsMayStand(t *testing.T) {
	present := clustertest.Binary(t)
	f := startFleet(t, present)
	mark, began := filepath.Join(f.DataDir(0), ".expecting-results"), time.Now()
	require.NoError(t, os.WriteFile(mark, nil, 0o600))
	require.NoError(t, f.replace(0, present))
	require.Greater(t, time.Since(began), 4*time.Second)
	require.NoFileExists(t, mark)
}
