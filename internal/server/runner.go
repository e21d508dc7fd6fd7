package server

import "sync/atomic"

// lentTurns bounds how long a goroutine that lends itself is kept from its own work.
const lentTurns = 2

// runner takes turns one at a time, on its own goroutine or on one that lends itself.
// Waking another thread takes longer than a small turn does, and a request passes
// through seven turns on its way.
type runner struct {
	// turn reports whether another must follow. Once it always does, no lender gets a turn.
	turn func() (more bool)
	// asked counts the calls for a turn. Whoever raises it from zero has the turns,
	// until it goes back to zero or they are passed on through handed.
	asked  atomic.Int64
	handed chan struct{}
}

// newRunner returns a runner that takes no turn before serve.
func newRunner(turn func() bool) *runner {
	r := &runner{turn: turn, handed: make(chan struct{}, 1)}
	r.wake()
	return r
}

// wake has a turn begin after this call.
func (r *runner) wake() {
	if r.asked.Add(1) == 1 {
		r.handed <- struct{}{}
	}
}

// lend is wake, but takes the turn itself if none is under way. The caller must hold no
// lock that a turn takes, and must not recover from panics, as an HTTP handler does.
func (r *runner) lend() {
	if r.asked.Add(1) > 1 {
		return
	}
	for range lentTurns {
		if !r.take() {
			return
		}
	}
	r.handed <- struct{}{}
}

// take reports whether the caller still has the turns.
func (r *runner) take() bool {
	asked := r.asked.Load()
	return r.turn() || !r.asked.CompareAndSwap(asked, 0)
}

// serve is the runner's own goroutine. It returns, with no turn under way and none to
// come, once ended is true after a turn that asked for more.
func (r *runner) serve(ended func() bool) {
	for range r.handed {
		for r.take() {
			if ended() {
				return
			}
		}
	}
}
