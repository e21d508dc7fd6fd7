package store

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAPartialSnapshotOnlyRefersToOldBulkRecords(t *testing.T) {
	const size = 100 << 10
	for _, follows := range []bool{false, true} {
		ahead, lagging, empty := memoryRig(t, 1<<20), memoryRig(t, 1<<20), memoryRig(t, 1<<20)
		random, want := rand.NewChaCha8([32]byte{}), map[string][]byte{}
		add := func(replicas ...*rig) (key string) {
			record := make([]byte, size)
			_, _ = random.Read(record)
			for _, r := range replicas {
				key = BulkKey(r.shard.AppendBulk(1, record))
				r.checkpoint()
			}
			want[key] = record
			return key
		}
		add(ahead, lagging)
		freed := add(ahead, lagging)
		base := ahead.shard.NewBase(nil)
		earlier, err := ahead.shard.Export()
		require.NoError(t, err)
		ahead.shard.FreeBulk(1, lastNumber([]byte(freed)))
		want[freed] = nil
		add(ahead)

		bytes, err := lagging.installPartial(ahead, func(x *Exporter) {
			if x.LeaveOut(base.Encode()); follows {
				require.NoError(t, x.Follow(earlier.Next))
			}
		})
		earlier.Close()
		require.NoError(t, err)
		require.InEpsilon(t, size, bytes, 0.1, "only the new record is sent")
		for key, record := range want {
			got, _ := lagging.shard.Get(1, key)
			require.Equal(t, record, got)
		}
		empty.checkpoint()
		_, err = empty.catchUp(ahead, base)
		require.ErrorIs(t, err, errLacksTuples)
	}
}

// replaceBulk has two shards replace each of their values of four records, with a checkpoint after each tenth of them.
// The oldest goes first, but now and then another does. It returns the first numbers of those that are left.
func (r *rig) replaceBulk(rounds int) (shards []*Shard, live [2][]uint64) {
	const values, steps = 100, 10
	random, record := rand.New(rand.NewPCG(1, 2)), make([]byte, 64<<10)
	for group := range uint32(len(live)) {
		s, err := r.engine.Shard(10 + group)
		require.NoError(r.tb, err)
		shards = append(shards, s)
	}
	for step := range rounds * steps {
		for i, s := range shards {
			for n := range values / steps {
				if at := 0; step >= steps {
					if n == 0 && step%3 == 0 {
						at = random.IntN(values / 2)
					}
					freeValue(s, live[i][at])
					live[i] = slices.Delete(live[i], at, at+1)
				}
				live[i] = append(live[i], s.AppendBulk(1, record))
				for range valueRecords - 1 {
					s.AppendBulk(1, record)
				}
			}
		}
		r.saveShards(shards)
		r.pass(3 * upkeepTicks)
	}
	return shards, live
}

const valueRecords = 4

func freeValue(s *Shard, first uint64) {
	for i := range uint64(valueRecords) {
		s.FreeBulk(1, first+i)
	}
}

func (r *rig) saveShards(shards []*Shard) {
	r.engine.Checkpoint(shards, make([][]byte, len(shards)), func(err error) { require.NoError(r.tb, err) })
	r.settle()
}

func TestBulkRecordsThatKeepBeingReplacedAreSeldomCopiedAndLeaveNothing(t *testing.T) {
	r := memoryRig(t, 256<<20)
	shards, live := r.replaceBulk(4)
	total := r.engine.disk.db.Metrics().Total()
	require.Less(t, total.TableBytesCompacted, total.TableBytesIngested/3)
	require.Eventually(t, func() bool { return r.tableBytes() < total.TableBytesIngested*2/3 }, time.Minute, time.Millisecond, "the old rounds are kept")

	for i, s := range shards {
		for _, number := range live[i] {
			freeValue(s, number)
		}
	}
	r.saveShards(shards)
	r.pass(onceIdle + 3*upkeepTicks)
	require.Zero(t, r.storedKeys(kindBulk))
	require.Eventually(t, func() bool { return r.tableBytes() < 2*leastSweepBytes }, time.Minute, time.Millisecond)
}

// Small states are replaced only roughly in order, so no table is freed whole. Their disk must not grow while they go on.
func TestSmallBulkRecordsThatKeepBeingReplacedDoNotPileUp(t *testing.T) {
	const groups, records, steps, rounds = 4, 4000, 8, 5
	r, random := memoryRig(t, 256<<20), rand.NewChaCha8([32]byte{})
	shards, live := make([]*Shard, groups), make([][]uint64, groups)
	for i := range shards {
		var err error
		shards[i], err = r.engine.Shard(10 + uint32(i))
		require.NoError(t, err)
	}
	for step := range rounds * steps {
		for i, s := range shards {
			for range records / steps {
				if step >= steps {
					early := int(random.Uint64() % 100)
					s.FreeBulk(1, live[i][early])
					live[i] = slices.Delete(live[i], early, early+1)
				}
				record := make([]byte, 1000)
				_, _ = random.Read(record)
				live[i] = append(live[i], s.AppendBulk(1, record))
			}
		}
		r.saveShards(shards)
		r.pass(onceIdle / steps)
	}
	total := r.engine.disk.db.Metrics().Total()
	require.Less(t, total.TableBytesCompacted, total.TableBytesIngested*2/3)
	require.Eventually(t, func() bool { return r.tableBytes() < total.TableBytesIngested/2 }, time.Minute, time.Millisecond, "the old rounds are kept")
}

// Two checkpoints each free a part of a table. A later shard's deletions overlap nothing but those, so Pebble leaves them all.
func TestBulkRecordsThatAreReplacedInOrderDoNotPileUp(t *testing.T) {
	const steps, perStep, recordBytes = 160, 2, 128 << 10
	r, random := memoryRig(t, 256<<20), rand.NewChaCha8([32]byte{})
	later, err := r.engine.Shard(10)
	require.NoError(t, err)
	shards, live := []*Shard{r.shard, later}, make([][]uint64, 2)
	for range steps {
		for i, s := range shards {
			for range perStep {
				record := make([]byte, recordBytes)
				_, _ = random.Read(record)
				live[i] = append(live[i], s.AppendBulk(1, record))
			}
			for ; len(live[i]) > perStep+1; live[i] = live[i][1:] {
				s.FreeBulk(1, live[i][0])
			}
		}
		r.saveShards(shards)
		r.pass(onceIdle / 4)
	}
	require.Eventually(t, func() bool { return r.tableBytes() < steps*perStep*recordBytes/2 }, time.Minute, time.Millisecond, "the old records are kept")
	require.Equal(t, len(live[0])+len(live[1]), r.storedKeys(kindBulk))
}
