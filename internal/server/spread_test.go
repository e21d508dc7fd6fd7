package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
)

func TestWorkersOfOneNodeSpreadOverAllAndKeepTheirClaims(t *testing.T) {
	t.Parallel()
	// These are the fewest that are worth spreading. With more, a plan could come before the last had
	// connected, and the cluster rightly moves nobody for the small difference that is left.
	const workers, share = 46, 15
	f := start(t, 3)
	loader, claims := f.connect(), make([]*shardline.Claim, workers)
	for i := range claims {
		worker, err := shardline.Connect(f.ctx, f.Addrs()[:1])
		require.NoError(t, err)
		t.Cleanup(func() { _ = worker.Close() })
		require.NoError(t, loader.Out(f.ctx, shardline.Tuple{"job", i}))
		claims[i], err = worker.Claim(f.ctx, shardline.Pattern{"job", shardline.Int})
		require.NoError(t, err)
	}
	f.eventually(func() bool { return min(f.metric(1, "shardline_clients"), f.metric(2, "shardline_clients")) >= share-1 })
	for _, claim := range claims {
		require.NoError(t, claim.Finish(f.ctx, shardline.Effects{}))
	}
}
