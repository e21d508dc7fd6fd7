package backup_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/tools/backup"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

func TestAnEmptyThatABackupCaughtDeletesNothingWrittenAfterTheRestore(t *testing.T) {
	t.Parallel()
	cluster, ctx := clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 4}), bounded(t)
	require.NoError(t, connect(t, cluster).Out(ctx, shardline.Tuple{"row", "old"}))
	b, err := backup.Open(t.Context(), take(t, newTaker(t, cluster.Addrs()...)))
	require.NoError(t, err)
	note := admin.Setting{Key: fmt.Sprint(admin.DropPrefix, b.Catalog.Spaces[0].ID), Value: admin.EmptySpace}
	b.Catalog.Settings = slices.Insert(b.Catalog.Settings, 0, note)

	options := localcluster.Options{Binary: clustertest.Binary(t), Dir: t.TempDir(), Nodes: 1}
	require.NoError(t, options.Complete())
	require.NoError(t, b.Restore(ctx, options.DataDir(0), options.Replicas, func(int) {}))
	restored := clustertest.Start(t, options)
	client := connect(t, restored)
	require.NoError(t, client.Out(ctx, shardline.Tuple{"row", "new"}))
	taker := newTaker(t, restored.Addrs()...)
	until(t, "the empty has ended", func() bool {
		later, err := taker.Take(ctx, t.TempDir())
		require.NoError(t, err)
		return !slices.ContainsFunc(later.Catalog.Settings, func(s admin.Setting) bool { return strings.HasPrefix(s.Key, admin.DropPrefix) })
	})
	require.Equal(t, []shardline.Tuple{{"row", "new"}}, scan(t, client, "row", shardline.String))
}
