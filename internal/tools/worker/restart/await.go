package restart

import (
	"context"
	"sync/atomic"

	"github.com/shardline/shardline/internal/sys/pace"
)

// looks lets other goroutines follow Poll.
type looks struct {
	// begun counts them, and settled is the number of the last that has left no version to wait for.
	begun, settled atomic.Int64
	areOver        atomic.Bool
}

// mayYetCapture reports whether the last version that was seen only has to rest. One that keeps changing is not waited for.
func (f *File) mayYetCapture() bool {
	return f.seen.info != nil && !f.seen.is(f.handled) && f.rested < restLooks && f.restless < 2*restLooks
}

// AwaitCapture returns once Poll has dealt with the version that the program has written so far. Any goroutine may call it.
func (f *File) AwaitCapture(ctx context.Context) {
	for next := f.looks.begun.Load() + 1; f.looks.settled.Load() < next && !f.looks.areOver.Load(); {
		if !pace.Sleep(ctx, lookEvery/10) {
			return
		}
	}
}
