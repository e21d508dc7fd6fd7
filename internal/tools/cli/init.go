package cli

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"syscall"

	"github.com/shardline/shardline/internal/sys/early"
)

// runUnderInit is for a command that is process 1 of a container, or adopts orphans in its place. Every orphan becomes its child, and stays a zombie
// until it is collected. That cannot be done beside os/exec's own waits, so the command runs again in a child.
func runUnderInit(ctx context.Context) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	signals := make(chan os.Signal, 8)
	for _, passedOn := range []os.Signal{syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGQUIT, syscall.SIGUSR1} {
		if !signal.Ignored(passedOn) {
			signal.Notify(signals, passedOn)
		}
	}
	if err := ctx.Err(); err != nil { // a signal came before those were caught
		return err
	}
	if len(early.Notices()) > 0 { // so did a notice
		return nil
	}
	child, err := os.StartProcess(program, os.Args, &os.ProcAttr{Files: []*os.File{os.Stdin, os.Stdout, os.Stderr}})
	if err != nil {
		return err
	}
	go func() {
		for received := range signals {
			_ = child.Signal(received) // it may have ended
		}
	}()
	for {
		var status syscall.WaitStatus
		switch pid, err := syscall.Wait4(-1, &status, 0, nil); {
		case errors.Is(err, syscall.EINTR), err == nil && pid != child.Pid:
		case err != nil:
			return exitError{exitFailed, err}
		case status.Signaled():
			return exitError{code: 128 + int(status.Signal())} // as a shell reports it
		case status.ExitStatus() == 0:
			return nil
		default:
			return exitError{code: status.ExitStatus()}
		}
	}
}
