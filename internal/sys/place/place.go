// Package place tells a folder from its copies, and a machine from others.
package place

import (
	"fmt"
	"os"
	"syscall"
)

// Of returns a text that survives a rename and a reboot, and that a copy of the folder does not share. It is the
// same on every machine that mounts the folder, and empty if the folder cannot be examined.
func Of(dir string) string {
	info, err := os.Stat(dir)
	if err != nil {
		return ""
	}
	return fmt.Sprintf("%d/%d", info.Sys().(*syscall.Stat_t).Ino, birth(dir))
}
