package quota

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestTheTightestOfDiskAndQuotasCounts(t *testing.T) {
	disk := vfs.DiskUsage{AvailBytes: 600, TotalBytes: 1000, UsedBytes: 400}
	require.Equal(t, disk, within(disk, []limit{{0, 300}, {2000, 300}}))
	require.Equal(t, vfs.DiskUsage{AvailBytes: 50, TotalBytes: 400, UsedBytes: 350}, within(disk, []limit{{500, 300}, {400, 350}}))
	require.Zero(t, within(disk, []limit{{200, 300}}).AvailBytes)
}

func TestARealDiskHasRoom(t *testing.T) {
	usage, err := FS{vfs.Default}.GetDiskUsage(t.TempDir())
	require.NoError(t, err)
	require.Positive(t, usage.AvailBytes)
}
