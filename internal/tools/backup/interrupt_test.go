package backup_test

import (
	"context"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/backup"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

// endingContext is cancelled just after it has been looked at so many times.
type endingContext struct {
	context.Context
	looks int
}

func (c *endingContext) Err() error {
	if c.looks--; c.looks < 0 {
		return context.Canceled
	}
	return nil
}

func TestAnInterruptionLooksNeitherLikeDamageNorLikeSuccess(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 1})
	writeBulk(t, connect(t, cluster))
	b, err := backup.Open(t.Context(), take(t, newTaker(t, cluster.Addrs()...)))
	require.NoError(t, err)

	ending := func() context.Context { return &endingContext{t.Context(), 1} }
	require.ErrorIs(t, b.Verify(ending(), func(int) {}), context.Canceled)
	require.ErrorIs(t, b.Restore(ending(), filepath.Join(t.TempDir(), "data"), 0, func(int) {}), context.Canceled)
}
