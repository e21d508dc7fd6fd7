// Package quota makes a disk look as small as this user's quota on it.
package quota

import "github.com/cockroachdb/pebble/v2/vfs"

// FS is the machine's file system. Its disk usage allows for the quotas of the process's user
// and group, which the operating system leaves out of a disk's free space.
type FS struct{ vfs.FS }

// limit is one quota. Zero bytes means that there is none.
type limit struct{ bytes, usedBytes uint64 }

// GetDiskUsage implements vfs.FS.
func (f FS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := f.FS.GetDiskUsage(path)
	if err != nil {
		return usage, err
	}
	return within(usage, limits(path)), nil
}

// within returns the usage of whichever has the least room: the disk, or one of the quotas.
func within(usage vfs.DiskUsage, quotas []limit) vfs.DiskUsage {
	for _, quota := range quotas {
		free := quota.bytes - min(quota.usedBytes, quota.bytes)
		if quota.bytes > 0 && free < usage.AvailBytes {
			usage = vfs.DiskUsage{AvailBytes: free, TotalBytes: quota.bytes, UsedBytes: quota.usedBytes}
		}
	}
	return usage
}
