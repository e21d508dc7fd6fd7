package worker

import (
	"os"
	"strconv"
	"syscall"
)

// processAttributes also ends the program if the worker is killed before it has told its guard.
func processAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
}

func processIDs() (pids []int) {
	entries, _ := os.ReadDir("/proc") // without it, only a program's own group is stopped
	for _, entry := range entries {
		if pid, err := strconv.Atoi(entry.Name()); err == nil {
			pids = append(pids, pid)
		}
	}
	return pids
}
