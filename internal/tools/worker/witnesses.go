package worker

import (
	"fmt"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/shardline/shardline/internal/client/loop"
	"github.com/shardline/shardline/internal/tools/worker/process"
	"github.com/shardline/shardline/internal/tools/worker/witness"
)

// wantsWitnesses reports whether each program should have one in its group.
func (w *worker) wantsWitnesses() bool {
	if w.Loop.SignalGrace == 0 || !witness.IsSupported {
		return false
	}
	hasRoom := witness.HasRoom(len(w.slots))
	if !hasRoom {
		w.warnUnwitnessed("the limit on processes is tight")
	}
	return hasRoom
}

func (w *worker) startProgram(cmd *exec.Cmd, stderr *process.ErrorOutput, isWitnessed bool) (started *process.Session, its witness.Witness, err error) {
	start := func() (err error) {
		started, err = w.start(cmd, stderr)
		return err
	}
	if !isWitnessed {
		if err = start(); err == nil && w.hasWitnesses {
			w.warnUnwitnessed("a witness could not be started")
		}
		return started, 0, err
	}
	defer stderr.Pipe.Close()
	if its, err = witness.Start(cmd, start); err != nil && started != nil {
		started.End(false)
	}
	return started, its, err
}

func (w *worker) warnUnwitnessed(why string) {
	w.unwitnessedOnce.Do(func() {
		_, _ = fmt.Fprintf(w.Log, "shardline: %s, so a signal to a program's group may go unseen\n", why)
	})
}

func stoppedFromOutside(signal syscall.Signal) error {
	return loop.Interruption("its process group got " + unix.SignalName(signal) + " from outside, so its output may be incomplete")
}

// outsideStop returns the signal that a stranger had sent to the child's group by its last message, or 0.
func (c *child) outsideStop() syscall.Signal {
	if c.isWitnessAsked {
		return 0
	}
	if c.isWitnessAsked = true; !isClosed(c.exited) && c.witness.HasSeenNothing() {
		return 0
	}
	return c.dismissWitness()
}
