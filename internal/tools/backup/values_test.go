package backup_test

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

func TestARestoreKeepsValuesAndThoseOfRunningJobs(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{Shards: 4})
	client, ctx, data := connect(t, cluster), bounded(t), bytes.Repeat([]byte("atom "), 300_000)
	stored, err := client.Put(ctx, bytes.NewReader(data))
	require.NoError(t, err)
	require.NoError(t, client.Out(ctx, shardline.Tuple{"job"}))
	held, err := client.Claim(ctx, shardline.Pattern{"job"}, longLease...)
	require.NoError(t, err)
	ofJob, err := held.Put(ctx, bytes.NewReader(data))
	require.NoError(t, err)

	client = connect(t, restore(t, take(t, newTaker(t, cluster.Addrs()...)), 3))
	require.ErrorIs(t, client.Get(ctx, ofJob, io.Discard), shardline.ErrNoValue)
	held, err = client.ResumeClaim(held.ID())
	require.NoError(t, err)
	require.NoError(t, held.Finish(ctx, shardline.Effects{}))
	for _, ref := range []string{stored, ofJob} {
		var got bytes.Buffer
		require.NoError(t, client.Get(ctx, ref, &got))
		require.True(t, bytes.Equal(data, got.Bytes()))
	}
}
