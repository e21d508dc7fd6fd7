package backup_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/tools/backup"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

// writeBulk gives one shard several chunks.
func writeBulk(t *testing.T, client *shardline.Client) (tuples []shardline.Tuple) {
	for i := range int64(8) {
		noise := make([]byte, 512<<10)
		_, _ = rand.Read(noise) // never fails
		tuples = append(tuples, shardline.Tuple{"bulk", i, noise})
		require.NoError(t, client.Out(bounded(t), tuples[i]))
	}
	return tuples
}

func requireBulk(t *testing.T, client *shardline.Client, want []shardline.Tuple) {
	require.True(t, assert.ObjectsAreEqual(want, scan(t, client, "bulk", shardline.Int, shardline.Bytes)), "the bulk differs")
}

func TestChangesDuringTheCopyStayOutOfIt(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Shards: 8})
	client := connect(t, cluster)
	written, bulk := writeSample(t, client, "sample"), writeBulk(t, client)
	taker, ctx := newTaker(t, cluster.Addrs()...), bounded(t)
	empty := sync.OnceFunc(func() {
		assert.NoError(t, client.EmptySpace(ctx, "default"))
		assert.NoError(t, client.DropSpace(ctx, "sample"))
		// Another backup checkpoints all that.
		_, err := newTaker(t, cluster.Addrs()...).Take(ctx, t.TempDir())
		assert.NoError(t, err)
	})
	taker.Progress = func(int) { empty() }
	restored := connect(t, restore(t, take(t, taker), 4))
	written.check(t, restored)
	requireBulk(t, restored, bulk)
}

func TestABackupStartsOverWhenANodeDies(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Shards: 24})
	bulk := writeBulk(t, connect(t, cluster))
	taker, restarts := newTaker(t, cluster.Addrs()[2]), 0
	kill := sync.OnceFunc(func() { cluster.Kill(2) })
	taker.Progress, taker.StartingOver = func(int) { kill() }, func(error) { restarts++ }
	dir := take(t, taker)
	require.Equal(t, 1, restarts)
	requireBulk(t, connect(t, restore(t, dir, 1)), bulk)
}

func TestAnInterruptedBackupLeavesNothing(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 8})
	taker, dir := newTaker(t, cluster.Addrs()...), t.TempDir()
	ctx, cancel := context.WithCancel(t.Context())
	taker.Progress = func(int) {
		_, err := backup.Open(t.Context(), dir)
		assert.ErrorContains(t, err, "never finished")
		_, err = taker.Take(ctx, dir)
		assert.ErrorContains(t, err, "in use by another backup")
		cancel()
	}
	_, err := taker.Take(ctx, dir)
	require.ErrorIs(t, err, context.Canceled)
	left, _ := os.ReadDir(dir)
	require.Empty(t, left)
}

func TestABadBackupIsRefused(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 2})
	writeSample(t, connect(t, cluster), "sample")
	taker := newTaker(t, cluster.Addrs()...)
	good := take(t, taker)
	require.NoError(t, connect(t, cluster).Out(bounded(t), shardline.Tuple{"later"}))
	later, err := os.ReadFile(filepath.Join(instantFolder(t, take(t, taker)), "shard-0001"))
	require.NoError(t, err)
	cluster.Stop()

	flip := func(at int) func([]byte) []byte {
		return func(b []byte) []byte { b[(at+len(b))%len(b)] ^= 1; return b }
	}
	replace := func(from, to string) func([]byte) []byte {
		return func(b []byte) []byte { return bytes.Replace(b, []byte(from), []byte(to), 1) }
	}
	halve := func(b []byte) []byte { return b[:len(b)/2] }
	for name, test := range map[string]struct {
		file   string
		change func([]byte) []byte // nil removes the file
		cause  string
	}{
		"newer format":           {"backup.json", replace(`"format":6`, `"format":99`), "format 99"},
		"newer manifest":         {"instant.json", replace(`"format":7`, `"format":99`), "format 99"},
		"missing manifest":       {"instant.json", nil, "instant.json"},
		"truncated manifest":     {"instant.json", halve, "instant.json fails its checksum"},
		"edited manifest":        {"instant.json", replace(`"job":1`, `"job":2`), "instant.json fails its checksum"},
		"missing shard":          {"shard-0001", nil, "shard-0001"},
		"truncated shard":        {"shard-0001", halve, "bytes, not"},
		"huge length":            {"shard-0001", func(b []byte) []byte { b[0] = 0xff; return b }, "shard-0001 fails its checksum"},
		"wrong length":           {"shard-0001", flip(3), "shard-0001 fails its checksum"},
		"flipped bit":            {"shard-0001", flip(100), "shard-0001 fails its checksum"},
		"flipped last bit":       {"shard-0000", flip(-1), "shard-0000 fails its checksum"},
		"another backup's shard": {"shard-0001", func([]byte) []byte { return later }, "damaged"},
	} {
		t.Run(name, func(t *testing.T) {
			dir, dataDir := t.TempDir(), t.TempDir()
			require.NoError(t, os.CopyFS(dir, os.DirFS(good)))
			path := filepath.Join(dir, test.file)
			if test.file != "backup.json" {
				path = filepath.Join(instantFolder(t, dir), test.file)
			}
			content, _ := os.ReadFile(path)
			require.NoError(t, os.Remove(path))
			if test.change != nil {
				require.NoError(t, os.WriteFile(path, test.change(content), 0o600))
			}
			b, err := backup.Open(t.Context(), dir)
			if err == nil {
				require.ErrorContains(t, b.Verify(t.Context(), func(int) {}), test.cause)
				err = b.Restore(t.Context(), dataDir, 0, func(int) {})
			}
			require.ErrorContains(t, err, test.cause)
			require.NoFileExists(t, filepath.Join(dataDir, "identity"))
			require.NoDirExists(t, filepath.Join(dataDir, "data"))
		})
	}
}

func TestAKilledRestoreNeverServesAndCanBeRepeated(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 4})
	written := writeSample(t, connect(t, cluster), "sample")
	b, err := backup.Open(t.Context(), take(t, newTaker(t, cluster.Addrs()...)))
	require.NoError(t, err)

	// A copy of the folder made midway is what a kill would leave.
	first, options, chunks := t.TempDir(), localcluster.Options{Binary: clustertest.Binary(t), Dir: t.TempDir(), Nodes: 1}, 0
	require.NoError(t, b.Restore(t.Context(), first, 0, func(int) {
		chunks++
		if chunks == 3 {
			require.NoError(t, os.CopyFS(options.DataDir(0), os.DirFS(first)))
		}
	}))
	_, err = localcluster.Start(bounded(t), options)
	require.ErrorContains(t, err, "was interrupted")
	require.NoError(t, b.Restore(t.Context(), options.DataDir(0), 0, func(int) {}))
	require.ErrorContains(t, b.Restore(t.Context(), options.DataDir(0), 0, func(int) {}), "already holds a node")
	written.check(t, connect(t, clustertest.Start(t, options)))
}

func TestARestoreKeepsPrioritiesAndDelays(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 4})
	client, ctx, jobs := connect(t, cluster), bounded(t), shardline.Pattern{"job", shardline.Int}
	for priority, delay := range []time.Duration{0, 0, time.Second, time.Hour, 0} {
		require.NoError(t, client.Out(ctx, shardline.Tuple{"job", priority}, shardline.WithPriority(priority), shardline.WithDelay(delay)))
	}
	held, err := client.Claim(ctx, jobs, longLease...)
	require.NoError(t, err)
	b, err := backup.Open(t.Context(), take(t, newTaker(t, cluster.Addrs()...)))
	require.NoError(t, err)
	options := localcluster.Options{Dir: t.TempDir(), Nodes: 1}
	require.NoError(t, b.Restore(ctx, options.DataDir(0), 0, func(int) {}))

	client = connect(t, clustertest.Start(t, options))
	held, err = client.ResumeClaim(held.ID())
	require.NoError(t, err)
	require.NoError(t, held.Release(ctx))
	_, err = client.Rd(ctx, shardline.Pattern{"job", 2})
	require.NoError(t, err)
	for _, priority := range []int{4, 2, 1, 0} {
		claim, err := client.Claim(ctx, jobs)
		require.NoError(t, err)
		require.Equal(t, []int{priority, priority}, []int{int(claim.Tuple.Int(1)), claim.Priority})
	}
	counts, err := client.Count(ctx, jobs)
	require.NoError(t, err)
	require.Equal(t, shardline.Counts{Claimed: 5, Delayed: 1}, counts)
}
