package backup_test

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

const releases = "../../../testdata/release"

const fixtureShards = 4

var release = flag.String("release", "", "write this version's fixture into testdata/release/`NAME`, replacing it")

// fixture is what a release's folder holds. Logged was written after the last checkpoint,
// so it is only in the data folder's log. Spilled was written with small thresholds, which
// moved its records of requests to the store. Release 0.1 has none.
type fixture struct {
	Spilled, Saved, Logged part
	// FirstInstant is that of a backup of Spilled alone, on which the last one builds. Releases before 0.6 have none.
	FirstInstant time.Time `json:",omitzero"`
}

// part is what was written in one go. Release 0.1 has only the sample.
type part struct {
	sample
	V2       *sampleV2   `json:",omitempty"`
	V3       *sampleV3   `json:",omitempty"`
	V4       *sampleV4   `json:",omitempty"`
	V5       sampleV5    `json:",omitempty"`
	V6       *sampleV6   `json:",omitempty"`
	Campaign cutCampaign `json:",omitempty"`
	Move     cutMove     `json:",omitempty"`
}

func writePart(t *testing.T, client *shardline.Client, name string) part {
	p := writeNewestPart(t, client, name)
	p.sample, p.V2 = writeSample(t, client, name), writeSampleV2(t, client, name+"-v2")
	return p
}

// writeNewestPart leaves out the samples that released folders hold, which wait for leases to run out.
func writeNewestPart(t *testing.T, client *shardline.Client, name string) part {
	return part{
		V3: writeSampleV3(t, client, name+"-v3"), V4: writeSampleV4(t, client, name+"-v4"),
		V5: writeSampleV5(t, client, name+"-v5"), V6: writeSampleV6(t, client, name+"-v6"),
	}
}

// cutOff calls cut in the middle of a campaign and of a move.
func (p *part) cutOff(t *testing.T, client *shardline.Client, name string, cut func()) {
	p.Campaign, p.Move = cutCampaign(name+"-campaign"), cutMove(name+"-move")
	p.Move.run(t, client, func() { p.Campaign.run(t, client, cut) })
}

func checkParts(t *testing.T, client *shardline.Client, parts ...part) {
	for _, p := range parts {
		if p.Space != "" {
			p.check(t, client)
		}
		if p.V2 != nil {
			p.V2.check(t, client)
		}
		if p.V3 != nil {
			openSpace(t, client, p.V3.Space).check(t, p.V3.aspects())
		}
		if p.V4 != nil {
			openSpace(t, client, p.V4.Space).check(t, p.V4.aspects())
		}
		if p.V5 != "" {
			openSpace(t, client, string(p.V5)).check(t, aspectsV5)
		}
		if p.V6 != nil {
			openSpace(t, client, p.V6.Space).check(t, p.V6.aspects())
		}
		if p.Move != "" {
			p.Move.check(t, client)
		}
		if p.Campaign != "" {
			p.Campaign.check(t, client)
		}
	}
}

func TestEveryReleaseOpensWhole(t *testing.T) {
	if *release != "" {
		// Only some cuts of a campaign fall between a finish and its delivery, and only some of a move inside a shipment.
		dir := filepath.Join(releases, filepath.Base(*release))
		for tries := 0; !writeFixture(t, dir, writePart) || !expectsShipment(t, dir) || !hasUndeliveredResults(t, dir); tries++ {
			require.Less(t, tries, 30)
		}
	}
	t.Parallel()
	found, err := filepath.Glob(filepath.Join(releases, "*", "samples.json"))
	require.NoError(t, err)
	require.NotEmpty(t, found)
	for _, path := range found {
		checkFixture(t, filepath.Dir(path))
	}
	current := filepath.Join(t.TempDir(), "this build's")
	writeFixture(t, current, writeNewestPart)
	checkFixture(t, current)
}

func checkFixture(t *testing.T, dir string) {
	text, err := os.ReadFile(filepath.Join(dir, "samples.json"))
	require.NoError(t, err)
	var f fixture
	require.NoError(t, json.Unmarshal(text, &f))
	t.Run(filepath.Base(dir)+" data folder", func(t *testing.T) {
		t.Parallel()
		checkParts(t, connect(t, openFolder(t, dir)), f.Spilled, f.Saved, f.Logged)
	})
	t.Run(filepath.Base(dir)+" backup", func(t *testing.T) {
		t.Parallel()
		checkParts(t, connect(t, restore(t, filepath.Join(dir, "backup"), 3)), f.Spilled, f.Saved)
	})
	if !f.FirstInstant.IsZero() {
		t.Run(filepath.Base(dir)+" backup's first instant", func(t *testing.T) {
			t.Parallel()
			checkParts(t, connect(t, restoreAt(t, filepath.Join(dir, "backup"), f.FirstInstant, 1)), f.Spilled)
		})
	}
}

// backupHolds reports whether one shard of a backup has all these bytes. No request shows the things that it looks for.
func backupHolds(t *testing.T, backup string, wanted ...[]byte) bool {
	shards, _ := filepath.Glob(filepath.Join(instantFolder(t, backup), "shard-*")) // the pattern is valid
	return slices.ContainsFunc(shards, func(path string) bool {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		return !slices.ContainsFunc(wanted, func(one []byte) bool { return !bytes.Contains(data, one) })
	})
}

// expectsShipment reports whether a ledger in a fixture's backup, and so in its checkpoint, lists an expected shipment.
func expectsShipment(t *testing.T, dir string) bool {
	return backupHolds(t, filepath.Join(dir, "backup"), []byte("\xa2ex\x91\x94")) // the field "ex", with one record of four values
}

// awaitShelf returns once the shard that keeps a sample's large answer has a shelf for its space.
func awaitShelf(t *testing.T, cluster *localcluster.Cluster, s *sampleV3) {
	listed := binary.BigEndian.AppendUint64([]byte("u"), rawSpace(t, connect(t, cluster), s.Space).ID)
	taker := newTaker(t, cluster.Addrs()...)
	until(t, "records are spilled", func() bool { return backupHolds(t, take(t, taker), listed, encode(t, largeAnswer...)) })
}

func openFolder(t *testing.T, dir string) *localcluster.Cluster {
	options := localcluster.Options{Dir: t.TempDir(), Nodes: 1}
	require.NoError(t, os.CopyFS(options.DataDir(0), os.DirFS(filepath.Join(dir, "node"))))
	return clustertest.Start(t, options)
}

// hasUndeliveredResults reports whether a fixture's folder and backup both store tuples once they are opened.
// Delayed and moved tuples do that too, so it takes more than there are of those.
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
		return bags.Inserts > delayed+movers
	}
	return stores(openFolder(t, dir)) && stores(restore(t, filepath.Join(dir, "backup"), 1))
}

// writeFixture reports whether its last part is only in the log. A checkpoint may have come in between.
func writeFixture(t *testing.T, dir string, write func(*testing.T, *shardline.Client, string) part) (isLogged bool) {
	options := localcluster.Options{Dir: t.TempDir(), Nodes: 1, Shards: fixtureShards, Wrap: []string{"env", threshold.Variable + "=1"}}
	cluster := clustertest.Start(t, options)
	f := fixture{Spilled: write(t, connect(t, cluster), "spilled")}
	awaitShelf(t, cluster, f.Spilled.V3)
	cluster.Stop()

	options.Wrap = nil
	cluster = clustertest.Start(t, options)
	client, taker := connect(t, cluster), newTaker(t, cluster.Addrs()...)
	backup := t.TempDir()
	f.FirstInstant = add(t, taker, backup).Taken
	f.Saved = write(t, client, "saved")
	f.Saved.cutOff(t, client, "saved", func() { // A backup also makes a checkpoint.
		require.NotEmpty(t, add(t, taker, backup).Shards[0].Earlier, "the second instant builds on the first")
	})
	tables := func() []string {
		names, _ := filepath.Glob(filepath.Join(cluster.DataDir(0), "data", "store", "*.sst")) // the pattern is valid
		return names
	}
	saved := tables()
	f.Logged = write(t, client, "logged")
	f.Logged.cutOff(t, client, "logged", func() { cluster.Kill(0) })
	require.NotEmpty(t, saved)

	require.NoError(t, os.RemoveAll(dir))
	require.NoError(t, os.CopyFS(filepath.Join(dir, "backup"), os.DirFS(backup)))
	require.NoError(t, os.CopyFS(filepath.Join(dir, "node"), os.DirFS(cluster.DataDir(0))))
	spares, _ := filepath.Glob(filepath.Join(dir, "node", "data", "log", "*.spare"))     // only zeros
	ballast, _ := filepath.Glob(filepath.Join(dir, "node", "data", "store", "BALLAST*")) // megabytes that a start deletes
	for _, spare := range slices.Concat(spares, ballast) {
		require.NoError(t, os.Remove(spare))
	}
	text, err := json.MarshalIndent(f, "", "  ")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "samples.json"), append(text, '\n'), 0o644))
	return slices.Equal(saved, tables())
}
