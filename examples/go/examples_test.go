// Package examples_test runs each example on a real cluster.
package examples_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

func TestExamples(t *testing.T) {
	programs := t.TempDir()
	output, err := exec.Command("go", "build", "-buildvcs=false", "-o", programs, "./...").CombinedOutput()
	require.NoError(t, err, "%s", output)
	cluster := clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 4})
	round := func(n string) string { return strings.Repeat("working on round "+n+"\n", 4) }
	for name, want := range map[string]string{
		"worker":       "the squares of 1 to 100 add up to 338350\n",
		"barrier":      round("0") + round("1") + round("2"),
		"semaphore":    strings.Repeat("holding a licence\n", 8) + "2 licences are free\n",
		"pipeline":     "18 letters\n",
		"requestreply": "ping -> PING\nhello -> HELLO\n",
	} {
		t.Run(name, func(t *testing.T) {
			for range 2 { // a second run must not trip over the first one's tuples
				command := exec.CommandContext(t.Context(), filepath.Join(programs, name))
				command.Env = append(os.Environ(), "SHARDLINE_ADDR="+cluster.Addrs()[0], "SHARDLINE_CREDENTIALS=")
				output, err := command.CombinedOutput()
				require.NoError(t, err, "%s", output)
				require.Equal(t, want, string(output))
			}
		})
	}
}
