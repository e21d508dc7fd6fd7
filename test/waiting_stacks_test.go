//go:build !race

package test

import (
	"context"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
)

func TestTheStackOfAWaitingTakeStaysWithin4KiB(t *testing.T) {
	const callers, ownProcess = 4000, "SHARDLINE_TEST_OWN_STACKS"
	if os.Getenv(ownProcess) == "" { // It measures the whole process, and Go sizes new stacks by the others that it has seen.
		t.Parallel()
		alone := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.v")
		alone.Env = append(os.Environ(), ownProcess+"=1", "GODEBUG=adaptivestackstart=0")
		output, err := alone.CombinedOutput()
		require.NoError(t, err, "%s", output)
		t.Logf("%s", output)
		return
	}
	s := newSpaceAt(t, sharedAddrs(t), nil)
	require.NoError(t, s.Out(s.ctx, sl.Tuple{"other"}))
	for name, take := range map[string]func(context.Context) error{
		"in":    func(ctx context.Context) error { _, err := s.In(ctx, intJobs); return err },
		"claim": func(ctx context.Context) error { _, err := s.Claim(ctx, intJobs); return err },
	} {
		t.Run(name, func(t *testing.T) {
			var before, after runtime.MemStats
			runtime.GC()
			runtime.GC()                                     // This one frees the stacks of earlier goroutines.
			defer debug.SetGCPercent(debug.SetGCPercent(-1)) // A collection would shrink the stacks.
			runtime.ReadMemStats(&before)

			waiting, stop := context.WithCancel(s.ctx)
			var all sync.WaitGroup
			defer all.Wait()
			defer stop()
			for range callers {
				all.Go(func() { _ = take(waiting) }) // It is cancelled.
			}
			s.awaitWaiters(callers)
			runtime.ReadMemStats(&after)
			t.Log("bytes for each caller:", (after.StackInuse-before.StackInuse)/callers)
			require.Less(t, after.StackInuse, before.StackInuse+callers*6<<10, "the next size of a stack is 8 KiB")
		})
	}
}
