package worker

import (
	"context"
	"errors"

	"github.com/shardline/shardline/internal/tools/worker/process"
)

// Background says what to do when a program has succeeded, and a process that it started keeps its standard output open.
// That may be a monitor which never ends, or a step whose results are still to come. Only the user knows.
type Background string

// The choices. Without one, the worker stops and asks.
const (
	KillBackground    Background = "kill"
	WaitForBackground Background = "wait"
)

// ErrBackground ends a worker that has met such a process, and was not told what to do.
var ErrBackground = errors.New("a program has ended while a process that it started could still print results, so its job was handed back; " +
	"pass --background wait to wait for such processes, or --background kill to store the results without them")

// awaitOutput follows a program's success, and waits for the end of its output as the user has chosen. It reports whether that has come.
func (w *worker) awaitOutput(ctx context.Context, outputEnded <-chan struct{}) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if w.Background != WaitForBackground { // A filter such as tee gets time to pass on the rest.
		patience := w.clock.countDown(process.KillGrace)
		go func() { patience.await(ctx); cancel() }()
	}
	select {
	case <-outputEnded:
	case <-ctx.Done():
	}
	return isClosed(outputEnded)
}
