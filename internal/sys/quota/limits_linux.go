package quota

import (
	"cmp"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These are from linux/quota.h.
const (
	getQuota   = 0x800007 << 8
	userQuota  = 0
	groupQuota = 1
	limitUnit  = 1024
)

// diskQuota is the kernel's struct if_dqblk.
type diskQuota struct {
	hardLimit, softLimit, usedBytes uint64
	_                               [6]uint64
}

// limits returns nothing for a file system without quotas, or a kernel before 5.14.
func limits(path string) (quotas []limit) {
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	for kind, id := range [...]int{userQuota: os.Geteuid(), groupQuota: os.Getegid()} {
		var quota diskQuota
		_, _, errno := unix.Syscall6(unix.SYS_QUOTACTL_FD, file.Fd(), uintptr(getQuota|kind), uintptr(id), uintptr(unsafe.Pointer(&quota)), 0, 0)
		if errno == 0 {
			// A soft limit becomes hard after some days, so it is the one that counts.
			quotas = append(quotas, limit{cmp.Or(quota.softLimit, quota.hardLimit) * limitUnit, quota.usedBytes})
		}
	}
	return quotas
}
