package cluster

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/store"
)

func TestRoomThatACompactionGivesBackCountsAsFree(t *testing.T) {
	var d diskWatch
	hasReserve := func(freeMiB uint64, borrowed store.Borrowed, now time.Duration) bool {
		usage := vfs.DiskUsage{AvailBytes: freeMiB << 20, TotalBytes: 4 << 30}
		return usage.AvailBytes+d.returningBytes(usage, borrowed, now) >= store.DiskReserve(usage.TotalBytes)
	}
	running, ended := store.Borrowed{Compacting: 300 << 20}, store.Borrowed{Replaced: 300 << 20}
	require.True(t, hasReserve(100, running, time.Minute))
	require.True(t, hasReserve(100, ended, time.Minute+time.Second))
	require.False(t, hasReserve(100, ended, 2*time.Minute), "a long read keeps the tables")
	require.False(t, hasReserve(10, running, 2*time.Minute), "the log needs what is left")
	require.False(t, hasReserve(100, store.Borrowed{Compacting: 100 << 20}, 2*time.Minute))
}
