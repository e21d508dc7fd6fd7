// Package early catches a worker's notice while the program starts up.
//
// Go drops SIGUSR1 until a program asks for it, and main runs only after all packages have been initialised.
// This one imports so little that its turn comes among the first.
package early

import (
	"os"
	"os/signal"
	"syscall"
)

var notices = make(chan os.Signal, 1)

func init() {
	if len(os.Args) > 1 && os.Args[1] == "work" {
		Notices()
	}
}

// Notices returns the one channel that gets SIGUSR1. It has any that came during the start.
func Notices() <-chan os.Signal {
	signal.Notify(notices, syscall.SIGUSR1)
	return notices
}
