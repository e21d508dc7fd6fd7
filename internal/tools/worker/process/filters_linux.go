package process

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// LargestState returns the size of state up to which a program does not seem to pass its output to this pipe through a filter
// such as sed, which may hold some of it back. That is -1 if it surely does.
//
// A filter reads a pipe that another process still writes, and keeps up with it. A program that is fed its input leaves a backlog
// instead, or has itself written as much as the state. A loop of the shell, or xargs, has children and leaves the printing to them. Those share
// its input, and are filters while they wait for that, or if none who shares it has written a byte, so that the state is another's.
// And tee passes everything on at once.
func LargestState(program int, output *os.File, log *ErrorOutput) int64 {
	type stage struct {
		pid     int
		in, out string
		// isHead is set unless it has only inherited its input.
		isHead, hasChildren bool
	}
	var stages []stage
	var visit func(pid int, inherited string)
	visit = func(pid int, inherited string) {
		in, children := descriptorOf(strconv.Itoa(pid), 0), childrenOf(pid)
		stages = append(stages, stage{pid, in, descriptorOf(strconv.Itoa(pid), 1), in != inherited, len(children) > 0})
		for _, child := range children {
			visit(child, in)
		}
	}
	visit(program, "")
	var outputs []string
	largest := int64(math.MaxInt64)
	raw, _ := output.SyscallConn()                                                                // The file is not nil.
	_ = raw.Control(func(pipe uintptr) { outputs = append(outputs, descriptorOf("self", pipe)) }) // It may be closed.
	for i := 0; i < len(outputs); i++ {
		for _, s := range stages {
			isFed := strings.HasPrefix(s.in, "pipe:") && slices.ContainsFunc(stages, func(other stage) bool { return other.out == s.in })
			sharesInputAndWrites := func(other stage) bool { return other.in == s.in && writtenBy(other.pid) != 0 }
			switch {
			case s.out != outputs[i] || !isFed || s.hasChildren || slices.Contains(outputs, s.in):
			case !s.isHead && !awaitsInput(s.pid) && slices.ContainsFunc(stages, sharesInputAndWrites) || hasBacklog(s.pid):
			case statOf(s.pid).Comm == "tee":
				outputs = append(outputs, s.in)
			default:
				largest = min(largest, mostSavedBy(s.pid, log))
			}
		}
	}
	return largest
}

func descriptorOf(process string, number uintptr) string {
	target, _ := os.Readlink("/proc/" + process + "/fd/" + strconv.Itoa(int(number))) // The process may be gone.
	return target
}

// awaitsInput reports whether a process is blocked in a read of its standard input.
func awaitsInput(pid int) bool {
	call, _ := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/syscall") // The process may be gone.
	return strings.HasPrefix(string(call), strconv.Itoa(unix.SYS_READ)+" 0x0 ")
}

// mostSavedBy returns how much more a process has written than the job's error output and its own open files can account for.
// That is -1 if it has written no more, like a filter that keeps a log.
func mostSavedBy(pid int, log *ErrorOutput) int64 {
	unexplained, folder := writtenByThreadsOf(pid), "/proc/"+strconv.Itoa(pid) // It is read first, since the others only grow.
	descriptors, _ := os.ReadDir(folder + "/fdinfo")                           // The process may be gone.
	for _, descriptor := range descriptors {
		if info := folder + "/fdinfo/" + descriptor.Name(); numberIn(info, "flags:")&unix.O_ACCMODE == unix.O_WRONLY {
			unexplained -= max(numberIn(info, "pos:"), 0)
		}
	}
	if unexplained -= log.Size(); unexplained <= 0 {
		return -1
	}
	return unexplained
}

// writtenBy returns how many bytes a process and the children that it has outlived have written, or -1 if that is hidden.
func writtenBy(pid int) int64 { return numberIn("/proc/"+strconv.Itoa(pid)+"/io", "wchar:") }

// writtenByThreadsOf leaves out those children, such as the $(...) in a filter's arguments.
func writtenByThreadsOf(pid int) (written int64) {
	counts, _ := filepath.Glob("/proc/" + strconv.Itoa(pid) + "/task/*/io") // The pattern is valid.
	for _, path := range counts {
		written += max(numberIn(path, "wchar:"), 0)
	}
	return written
}

// numberIn returns the number behind a label in a file of the kernel's, or -1. One that begins with 0 is octal.
func numberIn(path, label string) int64 {
	text, _ := os.ReadFile(path) // The process may be gone.
	words := strings.Fields(string(text))
	if i := slices.Index(words, label); i >= 0 && i+1 < len(words) {
		if number, err := strconv.ParseInt(words[i+1], 0, 64); err == nil {
			return number
		}
	}
	return -1
}

// hasBacklog reports whether the pipe that is a process's standard input is over half full.
func hasBacklog(pid int) bool {
	pipe, err := unix.Open("/proc/"+strconv.Itoa(pid)+"/fd/0", unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer func() { _ = unix.Close(pipe) }() // Nothing was read.
	unread, _ := unix.IoctlGetInt(pipe, unix.TIOCINQ)
	size, _ := unix.FcntlInt(uintptr(pipe), unix.F_GETPIPE_SZ, 0)
	return unread > size/2
}
