package worker

import (
	"context"
	"io"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/tools/worker/process"
)

func TestAStopJustBeforeAProgramsStartIsAnOrdinaryError(t *testing.T) {
	guard, err := process.StartGuard([]string{"cat"})
	require.NoError(t, err)
	defer guard.Stop()
	stderr, err := process.NewErrorOutput(io.Discard)
	require.NoError(t, err)
	stopped, stop := context.WithCancel(t.Context())
	stop()
	w := &worker{guard: guard}
	w.Loop.SignalGrace = time.Second
	_, _, err = w.startProgram(exec.CommandContext(stopped, "true"), stderr, process.Stopping{})
	require.ErrorIs(t, err, context.Canceled)
}
