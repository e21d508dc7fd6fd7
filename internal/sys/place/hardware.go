package place

import (
	"io/fs"
	"path"
	"strings"
)

// Hardware returns the addresses of a Linux machine's network cards, given its /sys. A clone of a disk does not bring them along.
// Interfaces without a device are left out, since a container gets new ones at each start.
func Hardware(sys fs.FS) (addrs []string) {
	devices, _ := fs.Glob(sys, "class/net/*/device") // The pattern is valid.
	for _, device := range devices {
		if addr, err := fs.ReadFile(sys, path.Join(path.Dir(device), "address")); err == nil {
			addrs = append(addrs, strings.Fields(string(addr))...)
		}
	}
	return addrs
}
