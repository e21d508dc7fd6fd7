package backup_test

import (
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

const releases = "../../../testdata/release"

var release = flag.String("release", "", "write this version's fixture into testdata/release/`NAME`, replacing it")

// fixture is what a release's folder holds. Logged was written after the last checkpoint,
// so it is only in the data folder's log.
type fixture struct{ Saved, Logged sample }

func TestEveryReleaseOpensWhole(t *testing.T) {
	if *release != "" {
		writeFixture(t, filepath.Join(releases, filepath.Base(*release)))
	}
	t.Parallel()
	found, err := filepath.Glob(filepath.Join(releases, "*", "samples.json"))
	require.NoError(t, err)
	require.NotEmpty(t, found)
	for _, path := range found {
		dir := filepath.Dir(path)
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		var f fixture
		require.NoError(t, json.Unmarshal(text, &f))
		t.Run(filepath.Base(dir)+" data folder", func(t *testing.T) {
			options := localcluster.Options{Dir: t.TempDir(), Nodes: 1}
			require.NoError(t, os.CopyFS(options.DataDir(0), os.DirFS(filepath.Join(dir, "node"))))
			client := connect(t, clustertest.Start(t, options))
			f.Saved.check(t, client)
			f.Logged.check(t, client)
		})
		t.Run(filepath.Base(dir)+" backup", func(t *testing.T) {
			f.Saved.check(t, connect(t, restore(t, filepath.Join(dir, "backup"), 3)))
		})
	}
}

func writeFixture(t *testing.T, dir string) {
	cluster := clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 4})
	client := connect(t, cluster)
	f := fixture{Saved: writeSample(t, client, "saved")}
	backup := take(t, newTaker(t, cluster.Addrs()...)) // this also makes a checkpoint
	tables := func() []string {
		names, _ := filepath.Glob(filepath.Join(cluster.DataDir(0), "data", "store", "*.sst")) // the pattern is valid
		return names
	}
	saved := tables()
	f.Logged = writeSample(t, client, "logged")
	cluster.Kill(0)
	require.NotEmpty(t, saved)
	require.Equal(t, saved, tables(), "a later checkpoint left no log to replay")

	require.NoError(t, os.RemoveAll(dir))
	require.NoError(t, os.CopyFS(filepath.Join(dir, "backup"), os.DirFS(backup)))
	require.NoError(t, os.CopyFS(filepath.Join(dir, "node"), os.DirFS(cluster.DataDir(0))))
	spares, _ := filepath.Glob(filepath.Join(dir, "node", "data", "log", "*.spare")) // only zeros
	for _, spare := range spares {
		require.NoError(t, os.Remove(spare))
	}
	text, err := json.MarshalIndent(f, "", "  ")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "samples.json"), append(text, '\n'), 0o644))
}
