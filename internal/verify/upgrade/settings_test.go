package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

// At each step, the commands of both releases change settings through each node. Only a new cap has to wait for the last node.
func TestSettingsDuringAnUpgrade(t *testing.T) {
	const jobs, best = `("job", ?int)`, `("best", ?int)`
	released, present := build(t, release05.source(t), "./cmd/shardline"), clustertest.Binary(t)
	f := startFleet(t, released)
	f.mustRun(released, "bag", "set", best, "--keep", "1", "--field", "1")
	requireKept := func(bag, want string) {
		f.mustRun(present, "out", bag+", 1)", bag+", 2)", bag+", 3)")
		require.Equal(t, want+"\n", f.mustRun(present, "count", bag+", ?int)"))
	}
	changeSettings := func() {
		for _, addr := range f.Addrs() {
			for _, programs := range [][2]string{{released, present}, {present, released}} {
				one, other := programs[0], programs[1]
				f.mustRun(one, "pause", jobs, "--addr", addr)
				f.mustRun(one, "out", `("job", 1)`)
				output, err := f.run(other, "claim", jobs, "--timeout", "200ms")
				require.Error(t, err, output)
				f.mustRun(other, "unpause", jobs, "--addr", addr)
				require.Contains(t, f.mustRun(other, "claim", jobs, "--lease", "1h"), `("job", 1)`)
				f.mustRun(one, "space", "set", "default", "--max-bytes", "1GiB", "--addr", addr)
				require.Contains(t, f.mustRun(other, "space", "list", "--json", "--addr", addr), "1073741824")
				f.mustRun(other, "space", "set", "default", "--max-bytes", "2GiB", "--addr", addr)
				require.Contains(t, f.mustRun(one, "space", "list", "--json", "--addr", addr), "2147483648")
			}
		}
		requireKept(`("best"`, "1")
	}
	newCap := []string{"bag", "set", `("new", ?int)`, "--keep", "2", "--field", "1"}
	for node := range f.Addrs() {
		changeSettings()
		if node > 0 { // The first node, which gets the request, runs the present release.
			f.requireRefusal(wire.ErrNeedsUpgrade.Message, present, newCap...)
			f.requireRefusal(wire.ErrNeedsUpgrade.Message, released, newCap...)
		}
		require.NoError(t, f.replace(node, present))
	}
	f.awaitLatestVersion(present)
	changeSettings()
	f.mustRun(present, newCap...)
	requireKept(`("new"`, "2")
	f.mustRun(released, "bag", "set", best, "--keep", "all")
	requireKept(`("best"`, "4")
}
