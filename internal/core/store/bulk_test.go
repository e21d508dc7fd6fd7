package store

import (
	"math/rand/v2"
	"testing"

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
		ahead.shard.Free(1, freed)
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
