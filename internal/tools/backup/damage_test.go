package backup_test

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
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

func flipBit(t *testing.T, path string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[len(content)/2] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))
}

func filesIn(t *testing.T, dir string) (names []string) {
	require.NoError(t, fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			names = append(names, name)
		}
		return err
	}))
	return names
}

func verify(ctx context.Context, dir string) error {
	b, err := backup.Open(ctx, dir)
	if err != nil {
		return err
	}
	return b.Verify(ctx, func(int) {})
}

// Each file meets a history of its own, with three instants that build on each other.
func TestTheNextInstantsOutlastABadBitInAnyFile(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 2})
	client := connect(t, cluster)
	scores := writeScores(t, client, 5000)
	for file := range 3*3 + 1 {
		taker, dir, instants := newTaker(t, cluster.Addrs()...), t.TempDir(), 0
		ctx, stop := context.WithCancel(bounded(t))
		require.NoError(t, taker.Repeat(ctx, dir, time.Millisecond, func(*backup.Manifest) {
			require.NoError(t, verify(ctx, dir), "file %d, instant %d", file, instants)
			switch instants++; instants {
			case 3:
				names := filesIn(t, dir)
				require.Len(t, names, 3*3+1)
				flipBit(t, filepath.Join(dir, names[file]))
			case 4:
				taker.Keep = time.Nanosecond
			case 6:
				stop()
				return
			}
			scores = append(scores, writeScores(t, client, 50)...)
		}))
		stop()
		require.Equal(t, 6, instants)
		require.NoError(t, taker.Stop(bounded(t)))
		requireScores(t, restore(t, dir, 1), scores)
	}
}

func TestTheManifestsAreEnoughToFindTheInstants(t *testing.T) {
	t.Parallel()
	cluster, dir := clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 1}), t.TempDir()
	client, taker := connect(t, cluster), newTaker(t, cluster.Addrs()...)
	scores := writeScores(t, client, 5000)
	for range 3 {
		scores = append(scores, writeScores(t, client, 50)...)
		add(t, taker, dir)
	}
	want, err := backup.List(t.Context(), dir)
	require.NoError(t, err)
	path := filepath.Join(dir, "backup.json")
	index, err := os.ReadFile(path)
	require.NoError(t, err)
	for bit := 0; bit < 8*len(index); bit += 3 {
		damaged := slices.Clone(index)
		damaged[bit/8] ^= 1 << (bit % 8)
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		found, err := backup.List(t.Context(), dir)
		require.NoError(t, err, "%s", damaged)
		require.Equal(t, want, found)
	}
	require.NoError(t, os.WriteFile(path, index[:len(index)/2], 0o600))
	found, err := backup.List(t.Context(), dir)
	require.NoError(t, err)
	require.Equal(t, want, found)
	require.NoError(t, os.Remove(path))
	requireScores(t, restore(t, dir, 1), scores)
}

// The middle instant was never committed, and needs none of the files on which the last one builds.
func TestARebuiltIndexPrunesNoFileThatIsNeeded(t *testing.T) {
	t.Parallel()
	cluster, dir := clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 1}), t.TempDir()
	taker := newTaker(t, cluster.Addrs()...)
	writeScores(t, connect(t, cluster), 5000)
	add(t, taker, dir)
	other := take(t, taker)
	require.Len(t, add(t, taker, dir).Shards[0].Earlier, 1)
	middle, err := backup.Open(t.Context(), other)
	require.NoError(t, err)
	require.NoError(t, os.Rename(instantFolder(t, other), filepath.Join(dir, middle.Shards[0].Instant)))
	require.NoError(t, os.Remove(filepath.Join(dir, "backup.json")))
	taker.Cluster = meddler{taker.Cluster, func(command string, _ *wire.Reply) error {
		if command == admin.BeginBackup {
			taker.Keep = time.Since(middle.Taken)
		}
		return nil
	}}
	add(t, taker, dir)
	require.NoError(t, verify(t.Context(), dir))
}

// meddler sees each answer of a cluster.
type meddler struct {
	backup.Caller
	change func(command string, reply *wire.Reply) error
}

func (m meddler) Call(ctx context.Context, request *wire.Request) (wire.Reply, error) {
	reply, err := m.Caller.Call(ctx, request)
	if err == nil {
		err = m.change(request.Name, &reply)
	}
	return reply, err
}

var errNoRoom = errors.New("no room")

func failCopies(taker *backup.Taker) {
	taker.Cluster = meddler{taker.Cluster, func(command string, _ *wire.Reply) error {
		if command == admin.ReadBackup {
			return errNoRoom
		}
		return nil
	}}
}

func changeBegun(taker *backup.Taker, change func(*admin.Backup)) {
	taker.Cluster = meddler{taker.Cluster, func(command string, reply *wire.Reply) (err error) {
		var begun admin.Backup
		if command == admin.BeginBackup && json.Unmarshal(reply.Body, &begun) == nil {
			change(&begun)
			reply.Body, err = json.Marshal(begun)
		}
		return err
	}}
}

func TestABackupPrunesBeforeItWritesAndKeepsTheNewestSoundInstant(t *testing.T) {
	t.Parallel()
	cluster, dir := clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 1}), t.TempDir()
	taker := newTaker(t, cluster.Addrs()...)
	writeScores(t, connect(t, cluster), 5000)
	for range 4 {
		add(t, taker, dir)
	}
	all, err := backup.List(t.Context(), dir)
	require.NoError(t, err)
	flipBit(t, filepath.Join(instantFolder(t, dir), "shard-0000"))
	killed := filepath.Join(dir, "20270101T000000Z-AAAAAAAAAAAA")
	require.NoError(t, errors.Join(os.Mkdir(killed, 0o700), os.WriteFile(filepath.Join(killed, ".shard-00001"), []byte("half"), 0o600)))

	taker.Keep = time.Nanosecond
	failCopies(taker)
	_, err = taker.Take(bounded(t), dir)
	require.ErrorIs(t, err, errNoRoom)
	require.NoDirExists(t, killed)
	kept, err := backup.List(t.Context(), dir)
	require.NoError(t, err)
	require.Equal(t, all[2:], kept)
	b, err := backup.OpenAt(t.Context(), dir, kept[0].Taken)
	require.NoError(t, err)
	require.NoError(t, b.Verify(t.Context(), func(int) {}))
}

func TestAWrongClockNeitherPrunesNorMisdates(t *testing.T) {
	t.Parallel()
	cluster, dir := clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 1}), t.TempDir()
	const day = 24 * time.Hour
	// withClocks shifts the nodes' clocks, which is the same as shifting the command's the other way.
	withClocks := func(shifts ...time.Duration) (*backup.Manifest, error) {
		taker := newTaker(t, cluster.Addrs()...)
		taker.Keep = day
		changeBegun(taker, func(begun *admin.Backup) {
			require.Len(t, begun.Clocks, 1)
			clock := begun.Clocks[0]
			begun.Clocks = nil
			for _, shift := range shifts {
				begun.Clocks = append(begun.Clocks, clock.Add(shift))
			}
		})
		return taker.Take(bounded(t), dir)
	}
	for _, shifts := range [][]time.Duration{{-2 * day, -2 * day}, {-2 * day, -2 * day, day, -2 * day}, {-2 * day, -2 * day}} {
		m, err := withClocks(shifts...)
		require.NoError(t, err)
		require.WithinDuration(t, time.Now().Add(-2*day), m.Taken, time.Hour)
	}
	_, err := withClocks(-2 * day)
	require.ErrorContains(t, err, "cannot be dated")
	instants, err := backup.List(t.Context(), dir)
	require.NoError(t, err)
	require.Len(t, instants, 3)

	_, err = withClocks(2*day, 2*day)
	require.NoError(t, err)
	m, err := withClocks(0, 2*day)
	require.NoError(t, err)
	require.WithinDuration(t, time.Now(), m.Taken, time.Hour, "a misdated instant does not date the next")
}

func TestARebuiltIndexDoesNotEndWithAnInstantThatRelease06Misdated(t *testing.T) {
	t.Parallel()
	cluster, dir := clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 1}), t.TempDir()
	misdating := newTaker(t, cluster.Addrs()...)
	changeBegun(misdating, func(begun *admin.Backup) {
		ahead := time.Now().Add(48 * time.Hour)
		begun.Catalog.ClusterVersion, begun.Clocks = wire.Version6, []time.Time{ahead, ahead}
	})
	add(t, misdating, dir)
	scores := writeScores(t, connect(t, cluster), 100)
	add(t, newTaker(t, cluster.Addrs()...), dir)
	require.NoError(t, os.Remove(filepath.Join(dir, "backup.json")))
	requireScores(t, restore(t, dir, 1), scores)
}

func TestARunningCommandFollowsOnlyARecovery(t *testing.T) {
	t.Parallel()
	cluster, dir := clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 1}), t.TempDir()
	taker := newTaker(t, cluster.Addrs()...)
	first := add(t, taker, dir).Branch
	lineage := admin.Lineage{Branch: "copy", Ancestors: []string{first}}
	changeBegun(taker, func(begun *admin.Backup) { begun.Lineage = lineage })
	_, err := taker.Take(bounded(t), dir)
	require.ErrorContains(t, err, "another branch")
	lineage.Recovery++
	require.Equal(t, "copy", add(t, taker, dir).Branch)
}

func TestContinuousBackupsThatAreRefusedLeaveNoMark(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 1})
	taker := newTaker(t, cluster.Addrs()...)
	failCopies(taker)
	require.ErrorIs(t, taker.Repeat(bounded(t), t.TempDir(), time.Hour, nil), errNoRoom)
	reply, err := taker.Cluster.Call(bounded(t), &wire.Request{Op: wire.OpAdmin, Name: admin.GetBackups})
	require.NoError(t, err)
	var backups admin.Backups
	require.NoError(t, json.Unmarshal(reply.Body, &backups))
	require.False(t, backups.IsContinuous())

	hasCopied := false
	taker = newTaker(t, cluster.Addrs()...)
	taker.Cluster = meddler{taker.Cluster, func(command string, _ *wire.Reply) error {
		if command == admin.ReadBackup || command == admin.ListSettings && hasCopied {
			hasCopied = true
			return errcode.New(errcode.Forbidden, "the token was revoked")
		}
		return nil
	}}
	require.ErrorAs(t, taker.Repeat(bounded(t), t.TempDir(), time.Hour, nil), &backup.Abandoned{})
}

func TestAHistoryOfRelease06GoesOn(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	require.NoError(t, os.CopyFS(dir, os.DirFS(filepath.Join(releases, "0.6", "backup"))))
	before, err := backup.List(t.Context(), dir)
	require.NoError(t, err)
	first, err := backup.Open(t.Context(), dir)
	require.NoError(t, err)
	cluster := restore(t, dir, 1)
	taker := newTaker(t, cluster.Addrs()...)
	_, err = taker.Take(bounded(t), dir)
	require.ErrorContains(t, err, "has the backups of cluster")

	changeBegun(taker, func(begun *admin.Backup) { begun.Catalog.Cluster = first.Catalog.Cluster })
	scores := writeScores(t, connect(t, cluster), 100)
	add(t, taker, dir)
	for _, instant := range before {
		b, err := backup.OpenAt(t.Context(), dir, instant.Taken)
		require.NoError(t, err)
		require.NoError(t, b.Verify(t.Context(), func(int) {}))
	}
	requireScores(t, restore(t, dir, 1), scores)
}

func TestNoNodeOfARestoredClusterNamesAnAncestor(t *testing.T) {
	t.Parallel()
	cluster := restore(t, filepath.Join(releases, "0.6", "backup"), 3)
	for _, addr := range cluster.Addrs() {
		var lineage admin.Lineage
		taker := newTaker(t, addr)
		changeBegun(taker, func(begun *admin.Backup) { lineage = begun.Lineage })
		take(t, taker)
		require.NotEmpty(t, lineage.Branch)
		require.Empty(t, lineage.Ancestors, "a history of release 0.6 would refuse the node at %s", addr)
	}
}
