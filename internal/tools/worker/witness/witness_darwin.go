package witness

import (
	"os/exec"
	"syscall"
)

// IsSupported is false here, since a process cannot fork a sibling.
const IsSupported = false

// HasRoom is always false here.
func HasRoom(int) bool { return false }

// Start starts nothing here.
func Start(*exec.Cmd, func() error) (Witness, error) { return 0, ErrNotStarted }

// HasSeenNothing is always true here.
func (Witness) HasSeenNothing() bool { return true }

// Dismiss has nothing to report here.
func (Witness) Dismiss() syscall.Signal { return 0 }
