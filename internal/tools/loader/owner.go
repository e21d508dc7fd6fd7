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
func thisProcess() string { return machine() + strconv.Itoa(os.Getpid()) }

// fateOf says whether a process has ended, if it is of this machine.
func fateOf(process string) (ended, known bool) {
	number, here := strings.CutPrefix(process, machine())
	pid, err := strconv.Atoi(number)
	if !here || err != nil || pid <= 0 || pid == os.Getpid() { // this process may have run an earlier load
		return false, false
	}
	return errors.Is(syscall.Kill(pid, 0), syscall.ESRCH) || isZombie(pid), true
}

// isZombie reports whether Linux shows a process as ended, and not yet collected by its parent.
func isZombie(pid int) bool {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	return strings.Contains(string(status), "\nState:\tZ")
}
