package process

import (
	"math"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func processAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setsid: true} }

// environmentOf finds nothing here, so a program outlives a worker that is killed just as it starts it.
func environmentOf(int) []string { return nil }

func isZombie(pid int) bool {
	const zombie = 5 // SZOMB in sys/proc.h
	process, err := unix.SysctlKinfoProc("kern.proc.pid", pid)
	return err == nil && process.Proc.P_stat == zombie
}

// threadsOf is asked only about zombies, which have none here.
func threadsOf(int) int { return 0 }

// parentOf returns 0 for a process that is gone.
func parentOf(pid int) int {
	process, err := unix.SysctlKinfoProc("kern.proc.pid", pid)
	if err != nil {
		return 0
	}
	return int(process.Eproc.Ppid)
}

// AdoptOrphans does nothing here, since process 1 always collects them.
func AdoptOrphans() bool { return false }

func setAdopting(bool) {}

func processIDs() (pids []int) {
	processes, _ := unix.SysctlKinfoProcSlice("kern.proc.all") // without it, only a program's own group is stopped
	for i := range processes {
		pids = append(pids, int(processes[i].Proc.P_pid))
	}
	return pids
}

// PeakBytes is the most resident memory of a process that has exited.
func PeakBytes(state *os.ProcessState) int64 { return state.SysUsage().(*syscall.Rusage).Maxrss }

// Usage knows nothing of a running process here.
func Usage(int) (cpu time.Duration, peakBytes int64) { return 0, 0 }

// HasCollectedChildren cannot rule that out here.
func HasCollectedChildren(int) bool { return true }

// Uptime is not needed here.
func Uptime() time.Duration { return 0 }

// PeakBelow knows nothing of running processes here.
func PeakBelow(int, time.Duration) int64 { return 0 }

// ResetPeak does nothing here.
func ResetPeak(int) {}

// LargestState cannot see a program's pipes here.
func LargestState(int, *os.File, *ErrorOutput) int64 { return math.MaxInt64 }
