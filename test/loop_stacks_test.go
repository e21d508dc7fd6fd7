//go:build !race

package test

import (
	"context"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
)

// It is not parallel, since it measures the whole process.
func TestASlotsStackStaysWithin4KiB(t *testing.T) {
	const slots, rounds = 4000, 4
	s := newSpaceAt(t, sharedAddrs(t), nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(slots*rounds)))
	var before, after runtime.MemStats
	runtime.GC()
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // A collection would shrink the stacks.
	runtime.ReadMemStats(&before)

	working, stop := context.WithCancel(s.ctx)
	defer stop()
	var runs [slots]int
	var inLastRound atomic.Int64
	require.NoError(t, s.Work(working, intJobs, func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
		slot := sl.SlotOf(ctx)
		if runs[slot]++; runs[slot] == rounds {
			if inLastRound.Add(1) == slots {
				runtime.ReadMemStats(&after)
				stop()
			}
			<-ctx.Done()
		}
		return effectsOf(job), nil
	}, sl.WithSlots(slots)))
	require.EqualValues(t, slots, inLastRound.Load())
	require.Less(t, after.StackInuse, before.StackInuse+slots*6<<10, "the next size of a stack is 8 KiB")
}
