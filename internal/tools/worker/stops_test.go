package worker

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAJobsEndWaitsForALateSignal(t *testing.T) {
	var watch stopWatch
	defer watch.close()
	timed := func(meanwhile func()) time.Duration {
		await := watch.begin()
		meanwhile()
		started := time.Now()
		await(t.Context(), func() bool { return false })
		return time.Since(started)
	}
	require.GreaterOrEqual(t, timed(func() {}), signalSkew-leastWait, "the first job's length is unknown")
	require.False(t, watch.hasDied(watch.witness))

	signalWitness := func() { require.NoError(t, watch.witness.process.Signal(syscall.SIGTERM)) }
	for range 2 {
		require.GreaterOrEqual(t, timed(signalWitness), signalSkew-leastWait, "however quick the job is")
	}
	watch.usual = time.Second
	require.GreaterOrEqual(t, timed(func() {}), signalSkew, "a job of a second may be stopped early")
}
