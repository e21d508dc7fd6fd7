package loader

import (
	"strconv"

	"golang.org/x/sys/unix"
)

// birthOf returns when a process started, or "" if that cannot be seen, and whether it has ended without being collected.
func birthOf(pid int) (birth string, isZombie bool) {
	const zombie = 5 // SZOMB in sys/proc.h
	process, err := unix.SysctlKinfoProc("kern.proc.pid", pid)
	if err != nil {
		return "", false
	}
	return strconv.FormatInt(process.Proc.P_starttime.Nano(), 10), process.Proc.P_stat == zombie
}
