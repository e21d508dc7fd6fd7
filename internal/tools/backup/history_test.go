package backup_test

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/tools/backup"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

func add(t *testing.T, taker *backup.Taker, dir string) *backup.Manifest {
	m, err := taker.Take(bounded(t), dir)
	require.NoError(t, err)
	return m
}

// writeScores writes tuples that do not compress.
func writeScores(t *testing.T, client *shardline.Client, count int) (tuples []shardline.Tuple) {
	for range count {
		tuples = append(tuples, shardline.Tuple{"score", rand.Int64(), fmt.Sprintf("%x%x", rand.Uint64(), rand.Uint64())})
	}
	for batch := range slices.Chunk(tuples, 10_000) {
		require.NoError(t, client.OutMany(bounded(t), batch))
	}
	return tuples
}

func requireScores(t *testing.T, cluster *localcluster.Cluster, want []shardline.Tuple) {
	got := scan(t, connect(t, cluster), "score", shardline.Int, shardline.String)
	require.Len(t, got, len(want))
	for i := range want {
		require.Equal(t, want[i], got[i])
	}
	cluster.Stop()
}

func folderBytes(t *testing.T, dir string) (total int64) {
	require.NoError(t, filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			total += info.Size()
		}
		return err
	}))
	return total
}

func TestEveryInstantOfAHistoryHoldsEveryJobOnce(t *testing.T) {
	t.Parallel()
	cluster, dir := clustertest.Start(t, localcluster.Options{Shards: 4}), t.TempDir()
	client := connect(t, cluster)
	_, err := client.CreateSpace(bounded(t), "screen", map[string]int{"job": 1})
	require.NoError(t, err)
	ballast, bulk := writeScores(t, client, 20_000), writeBulk(t, client)
	c, taker := startCampaign(t, client.Space("screen")), newTaker(t, cluster.Addrs()...)
	before, longest := map[time.Time]int64{}, 0
	for i := range 6 {
		finished, node := c.goOn(t), i%3
		if i > 0 {
			time.AfterFunc(rand.N(30*time.Millisecond), func() { cluster.Kill(node) })
		}
		m := add(t, taker, dir)
		before[m.Taken] = finished
		for _, shard := range m.Shards {
			longest = max(longest, len(shard.Earlier))
		}
		if i > 0 {
			<-cluster.Exited(node)
			require.NoError(t, cluster.Restart(bounded(t), node))
			require.NoError(t, cluster.WaitReady(bounded(t)))
		}
	}
	require.Equal(t, 5, longest, "a new leader goes on with the chain")
	c.stop()
	cluster.Stop()
	for taken, finished := range before {
		restored := restoreAt(t, dir, taken, 1)
		client := connect(t, restored)
		c.audit(t, client.Space("screen"), finished)
		requireBulk(t, client, bulk)
		requireScores(t, restored, ballast)
	}
}

func TestAnIncrementHasEveryFeature(t *testing.T) {
	t.Parallel()
	cluster, dir := clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: fixtureShards}), t.TempDir()
	client, taker := connect(t, cluster), newTaker(t, cluster.Addrs()...)
	for i := range 32 { // Every shard gets enough for its chain to go on.
		noise := make([]byte, 768<<10)
		_, _ = cryptorand.Read(noise) // It never fails.
		require.NoError(t, client.Out(bounded(t), shardline.Tuple{fmt.Sprint("ballast", i), noise}))
	}
	older := writeNewestPart(t, client, "older")
	add(t, taker, dir)
	newer := writeNewestPart(t, client, "newer")
	add(t, taker, dir)
	for _, shard := range add(t, taker, dir).Shards {
		require.Len(t, shard.Earlier, 2)
	}
	checkParts(t, connect(t, restore(t, dir, 1)), older, newer)
}

func TestALongHistorySendsLittleAndStaysSmall(t *testing.T) {
	t.Parallel()
	cluster, dir := clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 1}), t.TempDir()
	client, taker := connect(t, cluster), newTaker(t, cluster.Addrs()...)
	scores := writeScores(t, client, 100_000)
	whole, sent, counts := add(t, taker, dir).Sent(), int64(0), map[time.Time]int{}
	const instants = 40
	for range instants {
		scores = append(scores, writeScores(t, client, 1000)...)
		m := add(t, taker, dir)
		require.Less(t, len(m.Shards[0].Earlier), 16)
		sent, counts[m.Taken] = sent+m.Sent(), len(scores)
	}
	require.Less(t, sent/instants, whole/20)

	all, err := backup.List(t.Context(), dir)
	require.NoError(t, err)
	taker.Keep = time.Since(all[30].Taken)
	counts[add(t, taker, dir).Taken] = len(scores)
	kept, err := backup.List(t.Context(), dir)
	require.NoError(t, err)
	require.Less(t, len(kept), 13)
	require.GreaterOrEqual(t, kept[len(kept)-1].Taken.Sub(kept[0].Taken), taker.Keep)
	for _, instant := range kept {
		b, err := backup.OpenAt(t.Context(), dir, instant.Taken)
		require.NoError(t, err)
		require.NoError(t, b.Verify(t.Context(), func(int) {}))
	}
	requireScores(t, restoreAt(t, dir, kept[0].Taken, 1), scores[:counts[kept[0].Taken]])

	require.NoError(t, client.EmptySpace(bounded(t), "default"))
	taker.Keep = time.Nanosecond
	for range 3 {
		add(t, taker, dir)
	}
	require.Less(t, folderBytes(t, dir), whole/100, "what is gone from the cluster leaves the history too")
}

func TestAnInstantDoesNotBuildOnAMissingLayer(t *testing.T) {
	t.Parallel()
	cluster, dir := clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 1}), t.TempDir()
	client, taker := connect(t, cluster), newTaker(t, cluster.Addrs()...)
	scores := writeScores(t, client, 10_000)
	var folders []string
	for range 3 {
		scores = append(scores, writeScores(t, client, 500)...)
		add(t, taker, dir)
		folders = append(folders, instantFolder(t, dir))
	}
	require.NoError(t, os.RemoveAll(folders[1]))
	require.Len(t, add(t, taker, dir).Shards[0].Earlier, 1)
	requireScores(t, restore(t, dir, 1), scores)

	require.NoError(t, os.Remove(filepath.Join(dir, "backup.json")))
	require.Len(t, add(t, taker, dir).Shards[0].Earlier, 2)
	instants, err := backup.List(t.Context(), dir)
	require.NoError(t, err)
	require.Len(t, instants, 4, "the index is made again from the manifests")
	old := t.TempDir()
	require.NoError(t, os.CopyFS(old, os.DirFS(filepath.Join(releases, "0.5", "backup"))))
	_, err = taker.Take(bounded(t), old)
	require.ErrorContains(t, err, "before 0.6")
}

// A cluster that goes on from copies of its folders may be a rehearsal.
func TestAHistoryRefusesAnotherBranch(t *testing.T) {
	t.Parallel()
	options, dir, older := localcluster.Options{Dir: t.TempDir(), Nodes: 1, Shards: 1}, t.TempDir(), t.TempDir()
	cluster := clustertest.Start(t, options)
	shared := writeScores(t, connect(t, cluster), 1000)
	cluster.Stop()
	data := options.DataDir(0)
	require.NoError(t, os.CopyFS(older, os.DirFS(data)))

	cluster = clustertest.Start(t, options)
	writeScores(t, connect(t, cluster), 5000)
	add(t, newTaker(t, cluster.Addrs()...), dir)
	cluster.Stop()

	require.NoError(t, os.RemoveAll(data))
	require.NoError(t, os.CopyFS(data, os.DirFS(older)))
	options.Args = []string{"--memory-dir", t.TempDir()} // Another machine does not know that the disk is older.
	cluster = clustertest.Start(t, options)
	client := connect(t, cluster)
	for range 20 {
		shared = append(shared, writeScores(t, client, 500)...)
	}
	taker, before := newTaker(t, cluster.Addrs()...), folderBytes(t, dir)
	taker.Keep = time.Nanosecond
	_, err := taker.Take(bounded(t), dir)
	require.ErrorContains(t, err, "another branch of this cluster")
	require.NoError(t, os.Rename(filepath.Join(dir, "backup.json"), filepath.Join(dir, "backup.json.away")))
	_, err = taker.Take(bounded(t), dir)
	require.ErrorContains(t, err, "another branch of this cluster")
	require.Equal(t, before, folderBytes(t, dir))
	requireScores(t, restore(t, take(t, taker), 1), shared)
}

// Both histories begin their term with a backup of an idle cluster, so their logs first differ in the middle of that term.
func TestAnInstantDoesNotBuildOnAHistoryThatForkedWithinATerm(t *testing.T) {
	t.Parallel()
	options, dir, older := localcluster.Options{Dir: t.TempDir(), Nodes: 1, Shards: 1}, t.TempDir(), t.TempDir()
	cluster := clustertest.Start(t, options)
	scores := writeScores(t, connect(t, cluster), 1000)
	cluster.Stop()
	data := options.DataDir(0)
	require.NoError(t, os.CopyFS(older, os.DirFS(data)))

	cluster = clustertest.Start(t, options)
	taker := newTaker(t, cluster.Addrs()...)
	take(t, taker)
	writeScores(t, connect(t, cluster), 5000)
	add(t, taker, dir)
	cluster.Stop()

	// The folders stay, so the node cannot tell that its disk has gone back.
	require.NoError(t, filepath.WalkDir(data, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return os.Remove(path)
	}))
	require.NoError(t, os.CopyFS(data, os.DirFS(older)))
	options.Args = []string{"--memory-dir", t.TempDir()}
	cluster = clustertest.Start(t, options)
	client, taker := connect(t, cluster), newTaker(t, cluster.Addrs()...)
	take(t, taker)
	for range 20 {
		scores = append(scores, writeScores(t, client, 500)...)
	}
	add(t, taker, dir)
	requireScores(t, restore(t, dir, 1), scores)
	require.Len(t, add(t, taker, dir).Shards[0].Earlier, 1, "the new history goes on in increments")
}

func TestAnInstantDoesNotBuildOnADamagedLayer(t *testing.T) {
	t.Parallel()
	cluster, dir := clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 1}), t.TempDir()
	scores := writeScores(t, connect(t, cluster), 100_000)
	taker, warnings := newTaker(t, cluster.Addrs()...), 0
	taker.Warn = func(err error) {
		require.ErrorIs(t, err, backup.ErrDamaged)
		warnings++
	}
	buildOnAndDamage := func() {
		path := filepath.Join(instantFolder(t, dir), "shard-0000")
		require.Len(t, add(t, taker, dir).Shards[0].Earlier, 1)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		content[len(content)/2] ^= 1
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	add(t, taker, dir)
	buildOnAndDamage()
	add(t, taker, dir)
	requireScores(t, restore(t, dir, 1), scores)
	require.Equal(t, 1, warnings)

	buildOnAndDamage()
	ctx, stop := context.WithCancel(bounded(t))
	defer stop()
	require.NoError(t, taker.Repeat(ctx, dir, time.Second, func(m *backup.Manifest) {
		if len(m.Shards[0].Earlier) == 0 {
			stop()
		}
	}))
	requireScores(t, restore(t, dir, 1), scores)
	require.Equal(t, 2, warnings)
}
