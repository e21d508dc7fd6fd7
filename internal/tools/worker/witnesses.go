package worker

import (
	"errors"
	"fmt"
	"os/exec"
	"syscall"

	"github.com/shardline/shardline/internal/client/loop"
	"github.com/shardline/shardline/internal/tools/worker/process"
	"github.com/shardline/shardline/internal/tools/worker/witness"
)

// startProgram runs a command, which is the only one to write to stderr from then on. Unless exit codes are trusted, it has a witness or does not run.
func (w *worker) startProgram(cmd *exec.Cmd, stderr *process.ErrorOutput, stopping process.Stopping) (started *process.Session, its witness.Witness, err error) {
	defer stderr.Pipe.Close()
	start := func() (err error) {
		started, err = w.guard.Start(cmd, stopping)
		return err
	}
	if w.Loop.SignalGrace == 0 {
		its, err = witness.None{}, start()
	} else if its, err = witness.Start(cmd, start); err != nil && cmd.Process != nil {
		started.End(false)
	}
	switch {
	case errors.Is(err, syscall.ENOEXEC):
		err = fmt.Errorf("%w; a script starts with a line such as #!/bin/sh", err)
	case errors.Is(err, witness.ErrNotStarted):
		err = fmt.Errorf("%w: %w; raise the limit on processes (ulimit -u, or a container's pids limit), or run fewer jobs at once", loop.ErrWorkerBroken, err)
	}
	return started, its, err
}

func stoppedFromOutside(signal string) error {
	return loop.Interruption("its process group got " + signal + " from outside, so its output may be incomplete")
}

// outsideStop names the signal that a stranger had sent to the child's group by its last message, or returns "".
func (c *child) outsideStop() string {
	if c.isWitnessAsked {
		return ""
	}
	if c.isWitnessAsked = true; !isClosed(c.exited) && c.witness.HasSeenNothing() {
		return ""
	}
	return c.dismissWitness()
}
