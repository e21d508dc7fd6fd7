package launch

import (
	"os"
	"strconv"
	"syscall"
)

// This package imports so little that it comes before the large ones, whose start would take many times as long.
func init() {
	if len(os.Args) > 4 && os.Args[0] == Name {
		first, _ := strconv.Atoi(os.Args[1]) // the worker wrote it
		launch(first, os.Args[2], os.Args[3], os.Args[4:])
	}
}

func launch(first int, witness, program string, arguments []string) {
	for i := range Descriptors {
		syscall.CloseOnExec(first + i)
	}
	witnessIn, witnessOut, report := uintptr(first), uintptr(first+1), first+2
	// The witness becomes the worker's child, since a program may wait for all of its own. Without one, the ID is 0.
	pid, _ := syscall.ForkExec(witness, []string{"cat", "-u"}, &syscall.ProcAttr{
		Files: []uintptr{witnessIn, witnessOut, witnessOut}, Sys: &syscall.SysProcAttr{Cloneflags: syscall.CLONE_PARENT},
	})
	tell(report, pid)
	errno, _ := syscall.Exec(program, arguments, os.Environ()).(syscall.Errno) //nolint:errorlint // Exec wraps nothing
	tell(report, int(errno))
	os.Exit(1)
}

func tell(report, number int) {
	_, _ = syscall.Write(report, []byte(strconv.Itoa(number)+" ")) // it fails only if the worker is dead
}
