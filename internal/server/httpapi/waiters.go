package httpapi

import (
	"context"

	"github.com/shardline/shardline/internal/client/session"
)

// waiters are the requests that may wait for any length of time.
type waiters struct {
	life context.Context
	stop context.CancelCauseFunc
}

func newWaiters() (w waiters) {
	w.life, w.stop = context.WithCancelCause(context.Background())
	return w
}

// StopWaiting ends the requests that wait for a match, and all later ones, because the node is stopping.
func (h *Handler) StopWaiting() { h.waiters.stop(errStopping) }

// join returns a context that ends with the waiters, or when the node is cut off from what its request needs, until leave is called.
func (w waiters) join(parent context.Context) (ctx context.Context, leave func()) {
	ctx, strand := context.WithCancelCause(parent)
	ctx, leaveWaiters := endWith(session.OnCutOff(ctx, func() { strand(errCutOff) }), w.life)
	return ctx, func() {
		leaveWaiters()
		strand(nil)
	}
}
