package place

import "golang.org/x/sys/unix"

// birth is when the folder was made, in nanoseconds, or zero if its file system does not say. Two disks
// that were set up alike may well give their folders the same inode.
func birth(dir string) int64 {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return stat.Btime.Sec*1e9 + int64(stat.Btime.Nsec)
}
