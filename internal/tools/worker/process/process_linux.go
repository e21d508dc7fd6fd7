package process

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const tick = 10 * time.Millisecond // USER_HZ is fixed

// processAttributes also ends the program if the worker is killed before it has told its guard.
func processAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
}

func environmentOf(pid int) []string {
	entries, _ := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/environ") // the process may be gone, or another user's
	return strings.Split(string(entries), "\x00")
}

func statusOf(pid int, key string) string {
	status, _ := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/status") // the process may be gone
	_, rest, _ := strings.Cut(string(status), "\n"+key+":\t")
	value, _, _ := strings.Cut(rest, "\n")
	return value
}

// isZombie also holds for a process that is just being collected.
func isZombie(pid int) bool {
	state := statusOf(pid, "State")
	return strings.HasPrefix(state, "Z") || strings.HasPrefix(state, "X")
}

// threadsOf is above 1 for a zombie whose main thread alone has ended.
func threadsOf(pid int) int {
	threads, _ := strconv.Atoi(statusOf(pid, "Threads"))
	return threads
}

// parentOf returns 0 for a process that is gone.
func parentOf(pid int) int {
	parent, _ := strconv.Atoi(statusOf(pid, "PPid"))
	return parent
}

// AdoptOrphans makes this process the parent of its descendants' orphans, and reports whether it could.
func AdoptOrphans() bool { return unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) == nil }

func setAdopting(isOn bool) {
	var setting uintptr
	if isOn {
		setting = 1
	}
	_ = unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, setting, 0, 0, 0) // Every kernel since 3.4 has it.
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

// PeakBytes is the most resident memory of a process that has exited, or 0 if that is unknown.
// Linux starts a child's peak at its parent's, so only a figure above this process's own peak is the child's.
func PeakBytes(state *os.ProcessState) int64 {
	// The kernel sums its counts of pages lazily, so two readings of one peak can differ.
	const slack = 16 << 20
	peak := state.SysUsage().(*syscall.Rusage).Maxrss << 10
	if _, inherited := Usage(os.Getpid()); peak <= inherited+slack {
		return 0
	}
	return peak
}

// Usage returns a running process's processor time, with that of the children which it has waited for, and its most resident memory since ResetPeak.
func Usage(pid int) (cpu time.Duration, peakBytes int64) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, 0
	}
	stat, _ := process.Stat() // the process may be gone
	status, _ := process.NewStatus()
	return tick * time.Duration(int(stat.UTime+stat.STime)+stat.CUTime+stat.CSTime), int64(status.VmHWM)
}

func statOf(pid int) (stat procfs.ProcStat) {
	if process, err := procfs.NewProc(pid); err == nil {
		stat, _ = process.Stat() // the process may be gone
	}
	return stat
}

// HasCollectedChildren reports whether a process has ever waited for another.
func HasCollectedChildren(pid int) bool { return statOf(pid).CMinFlt > 0 }

// Uptime reads the clock by which processes start.
func Uptime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // every kernel has it
	return time.Duration(now.Nano()).Truncate(tick)
}

// PeakBelow returns the most resident memory of any living descendant. One that started before since counts with what it has now.
func PeakBelow(pid int, since time.Duration) (peakBytes int64) {
	for _, child := range childrenOf(pid) {
		key := "VmHWM"
		if tick*time.Duration(statOf(child).Starttime) < since {
			key = "VmRSS"
		}
		kibibytes, _ := strconv.ParseInt(strings.Trim(statusOf(child, key), " kB"), 10, 64)
		peakBytes = max(peakBytes, kibibytes<<10, PeakBelow(child, since))
	}
	return peakBytes
}

func childrenOf(pid int) (children []int) {
	lists, _ := filepath.Glob("/proc/" + strconv.Itoa(pid) + "/task/*/children") // the pattern is valid
	for _, list := range lists {
		numbers, _ := os.ReadFile(list) // the thread may be gone
		for number := range strings.FieldsSeq(string(numbers)) {
			child, _ := strconv.Atoi(number)
			children = append(children, child)
		}
	}
	return children
}

// ResetPeak lowers a process's most resident memory to what it has now.
func ResetPeak(pid int) {
	_ = os.WriteFile("/proc/"+strconv.Itoa(pid)+"/clear_refs", []byte("5"), 0) // without it, the peak is that of the process's life
}
