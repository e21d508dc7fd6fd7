package exporter

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
	"github.com/shardline/shardline/internal/tools/tabular"
)

// copyCluster stops a cluster of one node, and returns the options that start it on a copy of its folder.
func copyCluster(t *testing.T, cluster *localcluster.Cluster, options localcluster.Options) localcluster.Options {
	cluster.Stop()
	copied := options
	copied.Dir, copied.Args = t.TempDir(), []string{"--memory-dir", t.TempDir()}
	require.NoError(t, os.CopyFS(copied.DataDir(0), os.DirFS(options.DataDir(0))))
	return copied
}

func TestADrainGoesOnOnlyInACopyThatHasItsTakes(t *testing.T) {
	options, dir := localcluster.Options{Dir: t.TempDir(), Nodes: 1, Shards: 2}, t.TempDir()
	cluster := clustertest.Start(t, options)
	for _, name := range []string{"file", "folder", "unfinished"} {
		benchIn(t, cluster).out(name, 1)
	}
	older := copyCluster(t, cluster, options)
	drainAll := func(b bench) (errs [3]error) {
		_, errs[0] = b.export("file", tuple.Int).Drain(t.Context(), dir+"/file.csv", "cluster")
		e := b.export("folder", tuple.Int)
		e.Layout.Format = tabular.Parquet
		_, errs[1] = e.DrainToFolder(t.Context(), Folder{Path: dir + "/parts/"}, "cluster")
		_, errs[2] = b.export("unfinished", tuple.Int).Drain(t.Context(), dir+"/unfinished.csv", "cluster")
		return errs
	}

	cluster = clustertest.Start(t, options)
	b := benchIn(t, cluster)
	require.Zero(t, drainAll(b))
	b.path = dir + "/unfinished.csv"
	require.NoError(t, os.Rename(lastDrainsPath(b.path), dir+"/states"))
	states := strings.TrimSuffix(strings.TrimPrefix(contents(t, dir+"/states")[0], "["), "]")
	require.NoError(t, os.WriteFile(b.path+stateSuffix, []byte(states), 0o600)) // So it is just before a drain ends.
	newer := copyCluster(t, cluster, options)

	errs := drainAll(benchIn(t, clustertest.Start(t, older)))
	require.ErrorContains(t, errs[0], "would give some of them again")
	require.ErrorContains(t, errs[1], "would give some of them again")
	require.ErrorContains(t, errs[2], "older than the file's rows")

	b = benchIn(t, clustertest.Start(t, newer))
	begun := b.export("begun", tuple.Int)
	b.leave(begun, func(*fileDrain) {})
	_, err := begun.Drain(t.Context(), b.path, "cluster")
	require.NoError(t, err, "a drain that has saved no take")
	for _, name := range []string{"file", "folder", "unfinished"} {
		b.out(name, 2)
	}
	require.Zero(t, drainAll(b))
	require.Equal(t, []string{"file,1\nfile,2\n", "unfinished,1\nunfinished,2\n"}, contents(t, dir+"/file.csv", dir+"/unfinished.csv"))
	parts, _ := filepath.Glob(dir + "/parts/part-*")
	require.Len(t, parts, 2)
}

func TestARunningDrainSavesNothingFromAnotherBranch(t *testing.T) {
	b := newBench(t)
	b.out("r", 1)
	d, err := b.export("r", tuple.Int).openDrain(b.path)
	require.NoError(t, err)
	defer d.close()
	d.Progress = func(uint64, uint8) { d.backups.Branch = "that of its last answer" }
	_, err = d.complete(t.Context(), "cluster")
	require.ErrorAs(t, err, &Unfinished{})
	require.ErrorContains(t, err, "during the drain")
	require.Zero(t, d.kept.Take)
}

func TestARunningDrainFollowsItsClusterThroughAMove(t *testing.T) {
	options := localcluster.Options{Dir: t.TempDir(), Nodes: 1, Shards: 2}
	cluster := clustertest.Start(t, options)
	b := benchIn(t, cluster)
	b.out("r", 1)
	e := b.export("r", tuple.Int)
	move := sync.OnceFunc(func() {
		copied := copyCluster(t, cluster, options)
		require.NoError(t, os.RemoveAll(options.DataDir(0)))
		require.NoError(t, os.Rename(copied.DataDir(0), options.DataDir(0)))
		options.Args = copied.Args
		clustertest.Start(t, options)
	})
	e.Progress = func(uint64, uint8) { move() }
	count, err := e.Drain(t.Context(), b.path, "cluster")
	require.NoError(t, err)
	require.EqualValues(t, 1, count)
	require.Equal(t, []string{"r,1\n"}, contents(t, b.path))
	var last []drainState
	require.NoError(t, readState(lastDrainsPath(b.path), &last))
	moved := drain{Export: e}
	require.NoError(t, moved.askCluster(t.Context()))
	require.NotEmpty(t, moved.backups.Ancestors)
	require.Equal(t, moved.backups.Branch, last[0].Branch)
}
