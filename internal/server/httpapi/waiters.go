package httpapi

import (
	"context"
	"sync"
)

// waiters are the requests that may wait for any length of time.
type waiters struct {
	mu sync.Mutex
	// stranded ends when the present waiters must give up. It is nil until there is one.
	stranded context.Context
	strand   context.CancelCauseFunc
	stopping bool
}

// EndWaiters ends the requests that wait for a match, because the node is cut off. It does not block.
func (h *Handler) EndWaiters() {
	w := &h.waiters
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.stranded != nil && !w.stopping {
		w.strand(errCutOff)
		w.stranded = nil
	}
}

// StopWaiting ends the requests that wait for a match, and all later ones, because the node is stopping.
func (h *Handler) StopWaiting() {
	w := &h.waiters
	w.mu.Lock()
	defer w.mu.Unlock()
	w.begin()
	w.strand(errStopping)
	w.stopping = true
}

func (w *waiters) begin() {
	if w.stranded == nil {
		w.stranded, w.strand = context.WithCancelCause(context.Background())
	}
}

// join returns a context that ends with the waiters, until leave is called.
func (w *waiters) join(parent context.Context) (ctx context.Context, leave func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.begin()
	return endWith(parent, w.stranded)
}
