package loader

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/cespare/xxhash/v2"
)

// machine names the set of processes that this one's process ID belongs to. Systems other than Linux have only a host name.
var machine = sync.OnceValue(func() string {
	host, _ := os.Hostname()
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	namespace, _ := os.Readlink("/proc/self/ns/pid")
	return fmt.Sprintf("%x.", xxhash.Sum64String(host+string(boot)+namespace))
})

// thisProcess names the loader in its markers.
func thisProcess() string { return nameOf(os.Getpid()) }

// nameOf includes a process's start, since a later process may get its ID.
func nameOf(pid int) string {
	birth, _ := birthOf(pid)
	return machine() + strconv.Itoa(pid) + "." + birth
}

// fateOf says whether a process has ended, if it is of this machine.
func fateOf(process string) (ended, known bool) {
	process, here := strings.CutPrefix(process, machine())
	number, born, _ := strings.Cut(process, ".")
	pid, err := strconv.Atoi(number)
	if !here || err != nil || pid <= 0 || pid == os.Getpid() { // this process may have run an earlier load
		return false, false
	}
	birth, isZombie := birthOf(pid)
	return errors.Is(syscall.Kill(pid, 0), syscall.ESRCH) || isZombie || birth != "" && birth != born, true
}
