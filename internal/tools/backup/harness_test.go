package backup_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/tools/backup"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

// maxWait only keeps a broken test from hanging.
const maxWait = 2 * time.Minute

// TestMain turns off the cache of values, which would hide a lost one.
func TestMain(m *testing.M) {
	_ = os.Setenv("SHARDLINE_CACHE_GIB", "0") // The name is valid.
	m.Run()
}

func bounded(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), maxWait)
	t.Cleanup(cancel)
	return ctx
}

func until(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline, ticks := time.Now().Add(maxWait), time.Tick(5*time.Millisecond); !holds(); <-ticks {
		require.True(t, time.Now().Before(deadline), "waiting until %s", what)
	}
}

func connect(t *testing.T, cluster *localcluster.Cluster) *shardline.Client {
	client, err := shardline.Connect(bounded(t), cluster.Addrs(), shardline.WithoutEnvironment())
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func dial(t *testing.T, config session.Config) *session.Session {
	s, err := session.Dial(bounded(t), config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func newTaker(t *testing.T, addrs ...string) *backup.Taker {
	return &backup.Taker{Cluster: dial(t, session.Config{Addrs: addrs}), MaxWait: maxWait, Progress: func(int) {}, StartingOver: func(error) {}}
}

func take(t *testing.T, taker *backup.Taker) (dir string) {
	dir = filepath.Join(t.TempDir(), "backup")
	_, err := taker.Take(bounded(t), dir)
	require.NoError(t, err)
	return dir
}

// instantFolder returns the folder of a backup's last instant.
func instantFolder(t *testing.T, dir string) string {
	instants, err := backup.List(t.Context(), dir)
	require.NoError(t, err)
	return filepath.Join(dir, instants[len(instants)-1].Name)
}

// restore starts a new cluster from a backup.
func restore(t *testing.T, dir string, nodes int) *localcluster.Cluster {
	return restoreAt(t, dir, time.Time{}, nodes)
}

func restoreAt(t *testing.T, dir string, at time.Time, nodes int) *localcluster.Cluster {
	options := localcluster.Options{Binary: clustertest.Binary(t), Dir: t.TempDir(), Nodes: nodes}
	require.NoError(t, options.Complete())
	b, err := backup.OpenAt(t.Context(), dir, at)
	require.NoError(t, err)
	require.NoError(t, b.Restore(bounded(t), options.DataDir(0), options.Replicas, func(int) {}))
	return clustertest.Start(t, options)
}

func scan(t *testing.T, client *shardline.Client, pattern ...any) (tuples []shardline.Tuple) {
	for tuple, err := range client.Scan(bounded(t), pattern) {
		require.NoError(t, err)
		tuples = append(tuples, tuple)
	}
	return tuples
}
