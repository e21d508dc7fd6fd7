package upgrade

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

func TestNodesOfRelease05ThatARecoveryLeftOutConfirmNothing(t *testing.T) {
	released, present := build(t, release05.source(t), "./cmd/shardline"), clustertest.Binary(t)
	f := startFleet(t, released)
	for node := range f.Addrs() {
		f.Kill(node)
	}
	f.install(present)
	require.NoError(t, f.Restart(t.Context(), 0))
	f.mustRun(present, "recover", "--accept-loss")

	f.install(released)
	for node := 1; node <= 2; node++ {
		require.NoError(t, f.Restart(t.Context(), node))
		require.Eventually(t, func() bool { return strings.Contains(f.logOf(node), "a recovery has gone on without this node") }, maxWait, poll)
	}
	output, err := f.run(released, "out", `("lost", 1)`, "--addr", f.Addrs()[1], "--timeout", "3s")
	require.Error(t, err, output)
}
