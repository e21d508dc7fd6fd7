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

// replaceBulk has four shards replace each of their records of 1 KB, roughly the oldest first, with a checkpoint after each eighth of them.
// It returns those that are left.
func (r *rig) replaceBulk(rounds int) (shards []*Shard, live [][]uint64) {
	const groups, records, steps = 4, 4000, 8
	random := rand.NewChaCha8([32]byte{})
	for group := range uint32(groups) {
		s, err := r.engine.Shard(10 + group)
		require.NoError(r.tb, err)
		shards, live = append(shards, s), append(live, nil)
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
	return shards, live
}

func (r *rig) saveShards(shards []*Shard) {
	r.engine.Checkpoint(shards, make([][]byte, len(shards)), func(err error) { require.NoError(r.tb, err) })
	r.settle()
}

func TestBulkRecordsThatKeepBeingReplacedAreSeldomCopiedAndLeaveNothing(t *testing.T) {
	r := memoryRig(t, 256<<20)
	shards, live := r.replaceBulk(5)
	total := r.engine.disk.db.Metrics().Total()
	require.Less(t, total.TableBytesCompacted, total.TableBytesIngested*2/3)
	require.Less(t, r.tableBytes(), total.TableBytesIngested/2, "the disk has little more than two of the five rounds")

	for i, s := range shards {
		for _, number := range live[i] {
			s.FreeBulk(1, number)
		}
	}
	r.saveShards(shards)
	r.pass(3 * upkeepTicks)
	require.Zero(t, r.storedKeys(kindBulk))
	require.Eventually(t, func() bool { return r.tableBytes() < 4*leastSweepBytes }, time.Minute, time.Millisecond)
}
