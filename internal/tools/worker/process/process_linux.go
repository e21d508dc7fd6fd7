package process

import (
	"os"
	"strconv"
	"strings"
	"syscall"
)

// processAttributes also ends the program if the worker is killed before it has told its guard.
func processAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
}

func environmentOf(pid int) []string {
	entries, _ := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/environ") // the process may be gone, or another user's
	return strings.Split(string(entries), "\x00")
}

func isZombie(pid int) bool {
	status, _ := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/status") // the process may be gone
	return strings.Contains(string(status), "\nState:\tZ")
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
