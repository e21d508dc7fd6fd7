package process

import (
	"os"
	"slices"
	"strconv"
	"strings"
)

// HasFilter reports whether a program passes its output to this pipe through a filter such as sed, which may hold some of it back.
//
// A filter reads a pipe that another process still writes. A loop of the shell, or xargs, does so too, but has children and leaves
// the printing to them. And tee passes everything on at once.
func HasFilter(program int, output *os.File) bool {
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
	raw, _ := output.SyscallConn()                                                                // The file is not nil.
	_ = raw.Control(func(pipe uintptr) { outputs = append(outputs, descriptorOf("self", pipe)) }) // It may be closed.
	for i := 0; i < len(outputs); i++ {
		for _, s := range stages {
			isFed := strings.HasPrefix(s.in, "pipe:") && slices.ContainsFunc(stages, func(other stage) bool { return other.out == s.in })
			switch {
			case s.out != outputs[i] || !isFed || !s.isHead || s.hasChildren || slices.Contains(outputs, s.in):
			case statOf(s.pid).Comm == "tee":
				outputs = append(outputs, s.in)
			default:
				return true
			}
		}
	}
	return false
}

func descriptorOf(process string, number uintptr) string {
	target, _ := os.Readlink("/proc/" + process + "/fd/" + strconv.Itoa(int(number))) // The process may be gone.
	return target
}
