package backup_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/backup"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

// The last job's shard comes from an earlier backup, as if a recovery had taken it back.
func TestGroupsOfAnOlderBackupAreCountedAgain(t *testing.T) {
	t.Parallel()
	cluster, ctx := clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 4}), bounded(t)
	client, taker := connect(t, cluster), newTaker(t, cluster.Addrs()...)
	shardOf := func(name string) uint32 {
		bag, err := client.Bag(ctx, shardline.Pattern{name})
		require.NoError(t, err)
		return bag.Shards[0]
	}
	last, job := "last", shardline.Pattern{"job"}
	for shardOf(last) == shardOf("job") {
		last += "+"
	}
	finish := func(effects shardline.Effects) {
		claim, err := client.Claim(ctx, job)
		require.NoError(t, err)
		require.NoError(t, claim.Finish(ctx, effects))
	}
	require.NoError(t, client.Out(ctx, shardline.Tuple{"job"}))
	earlierDir := take(t, taker)
	finish(shardline.Effects{Groups: []shardline.Group{{Members: []shardline.Tuple{{"job"}}, Then: shardline.Tuple{last}}}})
	time.Sleep(time.Second) // The sender drops its copy of the last job, or a restore would deliver that again.
	dir := take(t, taker)

	earlier, err := backup.Open(t.Context(), earlierDir)
	require.NoError(t, err)
	b, err := backup.Open(t.Context(), dir)
	require.NoError(t, err)
	lost := shardOf(last)
	require.NoError(t, os.Rename(instantFolder(t, earlierDir), filepath.Join(dir, earlier.Shards[lost].Instant)))
	b.Shards[lost], b.Catalog.ClusterVersion = earlier.Shards[lost], wire.Version4

	options := localcluster.Options{Binary: clustertest.Binary(t), Dir: t.TempDir(), Nodes: 1}
	require.NoError(t, options.Complete())
	require.NoError(t, b.Restore(ctx, options.DataDir(0), options.Replicas, func(int) {}))
	client = connect(t, clustertest.Start(t, options))
	finish(shardline.Effects{})
	require.NoError(t, client.Wait(ctx, job))
}
