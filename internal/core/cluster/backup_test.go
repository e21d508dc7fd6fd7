package cluster_test

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// passBaton has each shard count one more as soon as the one before it has, round and
// round. At any one instant, the counts therefore fall by at most one from first to last.
func (r *rig) passBaton(shards uint32) (laps func() uint64) {
	var shard uint32
	var lap uint64
	var asked *counter
	var look func()
	look = func() {
		r.After(50*time.Microsecond, look)
		n := r.leader(shard)
		if n == nil {
			return
		}
		c := n.counters[shard]
		if c.value > lap {
			shard, asked = (shard+1)%shards, nil
			if shard == 0 {
				lap++
			}
		} else if asked == nil {
			asked = c
			n.Life().Post(func() {
				if !c.group.Propose([]byte{1}) {
					asked = nil
				}
			})
		}
	}
	look()
	return func() uint64 { return lap }
}

func (r *rig) readChunk(n *testNode, request admin.BackupChunk) (chunk []byte, err error) {
	body, _ := json.Marshal(request)
	answered := false
	n.Life().Post(func() {
		n.Admin(admin.ReadBackup, body, func(reply []byte, failure error) { answered, chunk, err = true, reply, failure })
	})
	require.True(r.t, r.RunUntil(time.Minute, func() bool { return answered }))
	return chunk, err
}

// readBackup returns a backup whose shards have one chunk each, and their counts.
func (r *rig) readBackup(n *testNode, b admin.Backup) (seed cluster.Seed, counts []uint64) {
	seed.Catalog = b.Catalog
	for shard, holder := range b.Pin.Holders {
		request := admin.BackupChunk{ID: b.Pin.ID, Holder: holder, Shard: uint32(shard)}
		chunk, err := r.readChunk(n, request)
		require.NoError(r.t, err)
		again, _ := r.readChunk(n, request)
		require.Equal(r.t, chunk, again)
		last, err := store.CheckChunk(chunk, 0)
		require.True(r.t, last, err)
		// The count is the only record, and is followed by the flag and the checksum.
		counts = append(counts, binary.BigEndian.Uint64(chunk[len(chunk)-17:]))
		seed.Shards = append(seed.Shards, func(yield func([]byte, error) bool) { yield(chunk, nil) })
	}
	return seed, counts
}

func TestBackupsAreOneInstantHoweverLateTheirOrdersCome(t *testing.T) {
	const shards = 6
	r := found(t, 4, cluster.Config{Shards: shards})
	n := r.add(func(c *cluster.Config) { c.GatewayOnly = true })
	r.whole(5 * time.Second)
	r.Run(5 * time.Second)
	laps, taken := r.passBaton(shards), 0
	for range 30 {
		before := laps()
		r.within(5*time.Second, "the baton goes round", func() bool { return laps() > before })
		r.Net.Weather = world.Fair
		r.Net.Straggling, r.Net.MaxStraggle, r.Net.Duplication = 0.1, 30*time.Millisecond, 0.01
		var b admin.Backup
		err := r.admin(n, admin.BeginBackup, latestReader, &b)
		r.Net.Weather = world.Fair
		if err != nil {
			r.Run(100 * time.Millisecond)
			continue
		}
		_, counts := r.readBackup(n, b)
		slices.Reverse(counts)
		require.True(t, slices.IsSorted(counts) && counts[shards-1]-counts[0] <= 1 && counts[0] > before, "counts, last first: %v", counts)
		require.NoError(t, r.admin(n, admin.EndBackup, b.Pin, nil))
		taken++
	}
	require.Greater(t, taken, 15)
}

func TestAbandonedBackupsAreBoundedAndLetGo(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 3})
	n, backups := r.nodes[0], make([]admin.Backup, limits.Backups)
	for i := range backups {
		require.NoError(t, r.admin(n, admin.BeginBackup, latestReader, &backups[i]))
	}
	require.ErrorContains(t, r.admin(n, admin.BeginBackup, latestReader, nil), "which is the limit")
	for range 3 {
		r.Run(limits.BackupIdle / 2)
		require.NoError(t, r.admin(n, admin.KeepBackup, backups[0].Pin, nil))
	}
	r.readBackup(n, backups[0])
	_, err := r.readChunk(n, admin.BackupChunk{ID: backups[1].Pin.ID, Holder: backups[1].Pin.Holders[0]})
	require.ErrorContains(t, err, "let go of the backup")
	require.NoError(t, r.admin(n, admin.BeginBackup, latestReader, nil))
}

// restore starts the first node of a cluster that is restored from old, whose shards have each counted once.
func restore(t *testing.T, shards int) (r, old *rig) { return restoreAs(t, shards, 3) }

func restoreAs(t *testing.T, shards, replicas int) (r, old *rig) {
	old = found(t, 3, cluster.Config{Shards: shards})
	for shard := range uint32(shards) {
		old.count(shard)
	}
	var b admin.Backup
	require.NoError(t, old.admin(old.nodes[1], admin.BeginBackup, latestReader, &b))
	seed, _ := old.readBackup(old.nodes[1], b)

	r = &rig{World: world.New(2, nil), t: t, base: old.base}
	r.base.Replicas, seed.Catalog.Replicas = replicas, replicas
	t.Cleanup(r.Close)
	first := r.add(func(c *cluster.Config) { c.Found = false })
	first.Kill()
	first.Disk.Wipe()
	require.NoError(t, cluster.Restore(first.Disk.FS(), r.base.Dir, seed, r.Rand.Uint64))
	first.Disk.Restore(first.Disk.Backup())
	first.Start()
	return r, old
}

func TestARestoreOutlivesAJoiningNodesFolderWhileTheOtherIsDown(t *testing.T) {
	for stage := time.Duration(0); stage < 400*time.Millisecond; stage += 10 * time.Millisecond {
		t.Run(stage.String(), func(t *testing.T) {
			r, _ := restore(t, 1)
			second, third := r.add(nil), r.add(nil)
			r.within(10*time.Second, "copying has begun", func() bool { return third.Cluster != nil && third.Stats().Replicas > 0 })
			r.Run(stage)
			third.Kill()
			r.Run(5 * time.Second)
			second.Kill()
			second.Disk.Wipe()
			second.Start()
			third.Start()
			r.within(30*time.Second, "it serves", r.nodes[0].Ready)
			require.EqualValues(t, 2, r.count(0))
		})
	}
}

func TestARestoredClusterWaitsForItsReplicasThroughPowerCuts(t *testing.T) {
	r, old := restore(t, 12)
	first := r.nodes[0]
	r.add(nil)
	r.Run(10 * time.Second)
	for _, n := range r.nodes {
		require.False(t, n.Ready())
		require.True(t, errors.Is(n.View().Restoring, &errcode.Error{Code: errcode.Unavailable}))
		require.NotEqual(t, old.nodes[0].View().ClusterID, n.View().ClusterID)
	}

	third := r.add(nil)
	r.within(5*time.Second, "copying has begun", func() bool { return third.Cluster != nil && third.Stats().Replicas > 0 })
	require.NotNil(t, first.View().Restoring)
	for _, n := range r.nodes {
		n.PowerOff()
		n.Start()
	}
	r.Run(time.Second)
	r.within(30*time.Second, "it serves", third.Ready)
	first.PowerOff()
	for shard := range uint32(12) {
		require.EqualValues(t, 2, r.count(shard))
	}
}

func TestABackupWorksBetweenFarNodes(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 6})
	r.requireCounts(1)
	for r.Net.Latency < 220*time.Millisecond {
		r.Net.Latency += 10 * time.Millisecond
		r.Run(time.Second)
	}
	r.Run(30 * time.Second)
	var backup admin.Backup
	require.NoError(t, r.admin(r.nodes[0], admin.BeginBackup, latestReader, &backup))
	_, counts := r.readBackup(r.nodes[0], backup)
	require.Equal(t, slices.Repeat([]uint64{1}, 6), counts)
}

func TestABackupGoesRoundACutLink(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 6})
	r.count(0)
	asker, holder := r.nodes[0], r.nodes[1]
	r.Net.Split([]*world.Machine{asker.Machine}, []*world.Machine{holder.Machine})
	r.Run(3 * time.Second)
	require.Positive(t, holder.Stats().Leaders)
	var backup admin.Backup
	for try := 0; r.admin(asker, admin.BeginBackup, latestReader, &backup) != nil; try++ {
		require.Less(t, try, 10)
		r.Run(500 * time.Millisecond)
	}
	require.Contains(t, backup.Pin.Holders, uint64(holder.Self()))
	_, counts := r.readBackup(asker, backup)
	require.Equal(t, []uint64{1, 0, 0, 0, 0, 0}, counts)
}

func TestANodeThatCannotWriteACheckpointDoesNotHoldUpBackups(t *testing.T) {
	const shards = 6
	r := found(t, 3, cluster.Config{Shards: shards})
	asker, failing := r.nodes[0], r.nodes[1]
	r.Run(3 * time.Second)
	require.Positive(t, failing.Stats().Leaders)
	failing.Disk.FailCalls(func(op errorfs.Op) bool { return op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") })
	for shard := range uint32(shards) {
		r.count(shard)
	}
	var backup admin.Backup
	for try := 0; r.admin(asker, admin.BeginBackup, latestReader, &backup) != nil; try++ {
		require.Less(t, try, 10)
		r.Run(500 * time.Millisecond)
	}
	_, counts := r.readBackup(asker, backup)
	require.Equal(t, slices.Repeat([]uint64{1}, shards), counts)
	require.False(t, r.RunUntil(10*time.Second, func() bool { return failing.Stats().Leaders > 0 }))

	failing.Disk.FailCalls(nil)
	r.within(30*time.Second, "it leads again", func() bool { return failing.Stats().Leaders > 0 })
}
