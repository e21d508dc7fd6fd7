package backup_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/backup"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

// cutOff is a connection whose first node reaches no other.
type cutOff struct {
	backup.Caller
	left bool
}

func (c *cutOff) Call(ctx context.Context, request *wire.Request) (wire.Reply, error) {
	if !c.left {
		return wire.Reply{}, errcode.New(errcode.Unavailable, "shard 0 has no leader")
	}
	return c.Caller.Call(ctx, request)
}

func (c *cutOff) Leave() {
	c.left = true
	c.Caller.Leave()
}

func TestABackupLeavesANodeThatIsCutOff(t *testing.T) {
	t.Parallel()
	taker := newTaker(t, clustertest.Start(t, localcluster.Options{Nodes: 3, Shards: 2}).Addrs()...)
	taker.Cluster, taker.MaxWait = &cutOff{Caller: taker.Cluster}, 30*time.Second
	take(t, taker)
}

func TestARestoreDatesARevocationByName(t *testing.T) {
	t.Parallel()
	b, err := backup.Open(t.Context(), take(t, newTaker(t, clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 2}).Addrs()...)))
	require.NoError(t, err)
	b.Catalog.Settings = []admin.Setting{{Key: admin.TokenPrefix + "worker", Value: `{"name":"worker"}`}}
	dir := t.TempDir()
	require.NoError(t, b.Restore(bounded(t), dir, 0, func(int) {}))
	restored, err := os.ReadFile(filepath.Join(dir, "data", "catalog"))
	require.NoError(t, err)
	require.Contains(t, string(restored), fmt.Sprintf(`{"name":"worker","hides_until":%d}`, b.Taken.UnixNano()))
}
