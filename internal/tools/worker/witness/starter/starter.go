// Package starter is the side of package witness that runs in the new process. It takes over while packages are being
// initialised, and imports so little that it comes before the slow ones.
package starter

import (
	"os"
	"strconv"
	"syscall"
)

const (
	// Name and a flag are a starter's first arguments. The program's path and all its arguments follow. The witness keeps the name.
	Name = "job-witness"
	// A starter reports the witness's ID on descriptor 0. If it then cannot become its program, Failed and the error's number follow.
	Failed = "!"
)

// takeOver returns only if this process is no starter with that flag. StartWitness returns 0 if it has failed.
// It must run on the main thread, which has the signal for its parent's death.
func takeOver(flag string, startWitness func(report int) (id int)) {
	if len(os.Args) < 4 || os.Args[0] != Name || os.Args[1] != flag {
		return
	}
	defer syscall.Exit(1)
	report, err := syscall.Dup(0)
	if err != nil {
		return
	}
	syscall.CloseOnExec(report)
	_ = syscall.Close(0) // The next file takes its place.
	if null, err := syscall.Open(os.DevNull, syscall.O_RDONLY, 0); err != nil || null != 0 {
		return
	}
	id := startWitness(report)
	if _, err := syscall.Write(report, []byte(strconv.Itoa(id))); err == nil && id != 0 {
		errno, _ := syscall.Exec(os.Args[2], os.Args[3:], syscall.Environ()).(syscall.Errno) //nolint:errorlint // It is a bare number.
		_, _ = syscall.Write(report, []byte(Failed+strconv.Itoa(int(errno))))
	}
}
