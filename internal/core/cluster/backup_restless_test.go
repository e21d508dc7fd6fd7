package cluster_test

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/protocol/admin"
)

// A shard counts one more after each space that is made, and before the next. So an instant has as many spaces as that count, or one more.
func TestABackupBeginsWhileSpacesAreMadeAllTheTime(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 1})
	r.whole(5 * time.Second)
	r.Run(5 * time.Second)
	n, made := r.leader(0), uint64(0)
	var before admin.Backup
	require.NoError(t, r.admin(n, admin.BeginBackup, latestReader, &before))
	require.NoError(t, r.admin(n, admin.EndBackup, before.Pin, nil))

	var makeNext func()
	makeNext = func() {
		if n.counters[0].value < made {
			r.After(10*time.Microsecond, func() { n.Life().Post(makeNext) })
			return
		}
		body, _ := json.Marshal(admin.Space{Name: fmt.Sprint("s", made)})
		n.Admin(admin.CreateSpace, body, func(_ []byte, err error) {
			require.NoError(t, err)
			made++
			require.True(t, n.counters[0].group.Propose([]byte{1}))
			makeNext()
		})
	}
	n.Life().Post(makeNext)
	r.within(5*time.Second, "spaces are made", func() bool { return made > 1 })
	for range 10 {
		var b admin.Backup
		if err := r.admin(n, admin.BeginBackup, latestReader, &b); err != nil {
			require.ErrorContains(t, err, "changed at that moment")
			r.Run(20 * time.Millisecond)
			require.NoError(t, r.admin(n, admin.BeginBackup, latestReader, &b))
		}
		_, counts := r.readBackup(n, b)
		require.Contains(t, []uint64{counts[0], counts[0] + 1}, uint64(len(b.Catalog.Spaces)-len(before.Catalog.Spaces)))
		require.NoError(t, r.admin(n, admin.EndBackup, b.Pin, nil))
	}
}
