// Package cores counts the processor cores that this process may use.
package cores

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"runtime"
	"slices"
	"strings"
)

// Count returns how many cores the process's affinity and the quotas of its control groups allow. A fraction is rounded up.
// The runtime's GOMAXPROCS will not do, since it is at least 2 under a quota, and obeys a variable that is meant for Go programs.
func Count() int { return withinQuotas(os.DirFS("/"), runtime.NumCPU()) }

func withinQuotas(system fs.FS, cores int) int {
	const root = "sys/fs/cgroup"
	read := func(folder, name string) string {
		text, _ := fs.ReadFile(system, path.Join(folder, name)) // Not every system has groups, and not every group a quota.
		return strings.TrimSpace(string(text))
	}
	for line := range strings.Lines(read("proc/self", "cgroup")) {
		parts := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(parts) < 3 || parts[1] != "" && !slices.Contains(strings.Split(parts[1], ","), "cpu") {
			continue
		}
		// Every group above this one limits it too. A container may see only the topmost.
		for group := path.Join(root, parts[1], parts[2]); strings.HasPrefix(group, root); group = path.Dir(group) {
			limit := read(group, "cpu.max")
			if parts[1] != "" { // Only version 1 names its controllers.
				limit = read(group, "cpu.cfs_quota_us") + " " + read(group, "cpu.cfs_period_us")
			}
			var quota, period int
			if _, err := fmt.Sscan(limit, &quota, &period); err == nil && quota > 0 && period > 0 {
				cores = min(cores, (quota+period-1)/period)
			}
		}
	}
	return cores
}
