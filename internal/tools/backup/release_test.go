package backup_test

import (
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

const releases = "../../../testdata/release"

var release = flag.String("release", "", "write this version's fixture into testdata/release/`NAME`, replacing it")

// fixture is what a release's folder holds. Logged was written after the last checkpoint,
// so it is only in the data folder's log. Spilled was written with small thresholds, which
// moved its records of requests to the store. Release 0.1 has none.
type fixture struct{ Spilled, Saved, Logged part }

// part is what was written in one go. Release 0.1 has only the sample.
type part struct {
	sample
	V2       *sampleV2   `json:",omitempty"`
	Campaign cutCampaign `json:",omitempty"`
}

func writePart(t *testing.T, client *shardline.Client, name string) part {
	return part{sample: writeSample(t, client, name), V2: writeSampleV2(t, client, name+"-v2")}
}

func checkParts(t *testing.T, client *shardline.Client, parts ...part) {
	for _, p := range parts {
		if p.Space != "" {
			p.check(t, client)
		}
		if p.V2 != nil {
			p.V2.check(t, client)
		}
		if p.Campaign != "" {
			p.Campaign.check(t, client)
		}
	}
}

func TestEveryReleaseOpensWhole(t *testing.T) {
	if *release != "" {
		// Only some cuts of a campaign fall between a finish and its delivery.
		dir := filepath.Join(releases, filepath.Base(*release))
		for tries := 0; tries == 0 || !hasUndeliveredResults(t, dir); tries++ {
			require.Less(t, tries, 30)
			writeFixture(t, dir)
		}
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
			checkParts(t, connect(t, openFolder(t, dir)), f.Spilled, f.Saved, f.Logged)
		})
		t.Run(filepath.Base(dir)+" backup", func(t *testing.T) {
			checkParts(t, connect(t, restore(t, filepath.Join(dir, "backup"), 3)), f.Spilled, f.Saved)
		})
	}
}

func openFolder(t *testing.T, dir string) *localcluster.Cluster {
	options := localcluster.Options{Dir: t.TempDir(), Nodes: 1}
	require.NoError(t, os.CopyFS(options.DataDir(0), os.DirFS(filepath.Join(dir, "node"))))
	return clustertest.Start(t, options)
}

// hasUndeliveredResults reports whether a fixture's folder and backup both store tuples once they are opened.
// Delayed tuples do that too, so it takes more than there are of those.
func hasUndeliveredResults(t *testing.T, dir string) bool {
	const delayed = 3
	stores := func(cluster *localcluster.Cluster) bool {
		defer cluster.Stop()
		client := connect(t, cluster)
		var bags admin.Bags
		until(t, "the outboxes are empty", func() bool {
			bags = admin.Bags{}
			require.NoError(t, client.Admin(bounded(t), admin.ListBags, nil, &bags))
			return bags.Outbox == 0 && len(bags.Missing) == 0
		})
		t.Logf("%d tuples were stored on opening", bags.Inserts)
		return bags.Inserts > delayed
	}
	return stores(openFolder(t, dir)) && stores(restore(t, filepath.Join(dir, "backup"), 1))
}

func writeFixture(t *testing.T, dir string) {
	options := localcluster.Options{Dir: t.TempDir(), Nodes: 1, Shards: 4, Wrap: []string{"env", threshold.Variable + "=1"}}
	cluster := clustertest.Start(t, options)
	f := fixture{Spilled: writePart(t, connect(t, cluster), "spilled")}
	cluster.Stop()

	options.Wrap = nil
	cluster = clustertest.Start(t, options)
	client, taker := connect(t, cluster), newTaker(t, cluster.Addrs()...)
	f.Saved = writePart(t, client, "saved")
	f.Saved.Campaign = "saved-campaign"
	var backup string
	f.Saved.Campaign.run(t, client, func() { backup = take(t, taker) }) // this also makes a checkpoint
	tables := func() []string {
		names, _ := filepath.Glob(filepath.Join(cluster.DataDir(0), "data", "store", "*.sst")) // the pattern is valid
		return names
	}
	saved := tables()
	f.Logged = writePart(t, client, "logged")
	f.Logged.Campaign = "logged-campaign"
	f.Logged.Campaign.run(t, client, func() { cluster.Kill(0) })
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
