package cli

import (
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardline/shardline/internal/sys/logqueue"
)

const (
	// A node logs from its loop, which must not seem dead. A worker can wait for a reader that is only slow.
	nodeLogPatience, workerLogPatience = 20 * time.Millisecond, 2 * time.Second
	// lastLogWait is how long a program that is exiting waits for the reader of its log.
	lastLogWait = 2 * time.Second
)

// outliveClosedPipes makes a write to a closed pipe an error. Ignoring SIGPIPE would pass that on to child processes.
func outliveClosedPipes() { signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) }

// outliveLogReader keeps a long-running command going when the reader of its error output stalls or leaves.
func outliveLogReader(cmd *cobra.Command, patience time.Duration, notice func(out io.Writer, droppedLines int)) {
	outliveClosedPipes()
	cmd.Root().SetErr(logqueue.New(cmd.ErrOrStderr(), patience, notice))
}

// flushLog passes on what outliveLogReader has queued.
func flushLog(root *cobra.Command) {
	if queue, ok := root.ErrOrStderr().(*logqueue.Writer); ok {
		queue.Flush(lastLogWait)
	}
}
