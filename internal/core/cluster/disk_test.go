package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
)

func TestTheLastBytesOfAFollowersDiskAreSeenByEveryLeader(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 4})
	allSay := func(out bool) func() bool {
		return func() bool {
			return r.nodes[0].OutOfRoom(0) == out && r.nodes[1].OutOfRoom(0) == out && r.nodes[2].OutOfRoom(0) == out
		}
	}
	disk := r.nodes[2].Disk
	disk.NearlyFull++
	r.within(time.Second, "a full disk", func() bool { return r.nodes[0].DiskFull(0) })
	require.True(t, allSay(false)())
	disk.LastBytes = true
	r.within(5*time.Second, "all hear of it", allSay(true))
	disk.LastBytes = false
	r.within(5*time.Second, "all hear that it is over", allSay(false))
	require.True(t, r.nodes[0].DiskFull(0))
}
