package server

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each caller waits for a turn that began after its call, so a lost wake-up hangs the test.
func TestEveryCallIsFollowedByATurnAndTurnsNeverOverlap(t *testing.T) {
	const callers, calls = 8, 2000
	waiting := make(chan chan struct{}, callers)
	var inTurn, overlaps, served atomic.Int64
	var ended atomic.Bool
	r := newRunner(func() bool {
		if inTurn.Add(1) > 1 {
			overlaps.Add(1)
		}
		defer inTurn.Add(-1)
		for len(waiting) > 0 {
			served.Add(1)
			close(<-waiting)
		}
		return ended.Load()
	})
	var server, group sync.WaitGroup
	server.Go(func() { r.serve(ended.Load) })
	for i := range callers {
		group.Go(func() {
			for range calls {
				done := make(chan struct{})
				waiting <- done
				[]func(){r.wake, r.lend}[i%2]()
				<-done
			}
		})
	}
	group.Wait()
	ended.Store(true)
	r.lend()
	server.Wait()
	require.Zero(t, overlaps.Load())
	require.EqualValues(t, callers*calls, served.Load())
}
