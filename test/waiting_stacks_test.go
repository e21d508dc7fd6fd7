//go:build !race

package test

import (
	"context"
	"runtime"
	"runtime/debug"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
)

// It is not parallel, since it measures the whole process.
func TestTheStackOfAWaitingTakeStaysWithin4KiB(t *testing.T) {
	const callers = 4000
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
			require.Less(t, after.StackInuse, before.StackInuse+callers*6<<10, "the next size of a stack is 8 KiB")
		})
	}
}
