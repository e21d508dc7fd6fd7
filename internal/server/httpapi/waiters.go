package httpapi

import (
	"context"
	"errors"
	"sync"

	"github.com/shardline/shardline/internal/protocol/errcode"
)

var errCutOff = errcode.New(errcode.Unavailable, "this node is cut off from its cluster; nothing was changed, so ask another node")

// waiters are the requests that may wait for any length of time.
type waiters struct {
	mu sync.Mutex
	// stranded ends when the present waiters must give up. It is nil until there is one.
	stranded context.Context
	strand   context.CancelFunc
}

// EndWaiters ends the requests that wait for a match, because the node is cut off. It does not block.
func (h *Handler) EndWaiters() {
	w := &h.waiters
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.stranded != nil {
		w.strand()
		w.stranded = nil
	}
}

// join returns a context that EndWaiters ends too, until leave is called.
func (w *waiters) join(parent context.Context) (ctx context.Context, leave func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.stranded == nil {
		w.stranded, w.strand = context.WithCancel(context.Background())
	}
	ctx, cancel := context.WithCancelCause(parent)
	stop := context.AfterFunc(w.stranded, func() { cancel(errCutOff) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

// explainCutOff names the cause of a request that EndWaiters has ended. An outcome that is unknown stays so.
func explainCutOff(ctx context.Context, err error) error {
	if !errors.Is(context.Cause(ctx), errCutOff) {
		return err
	}
	switch errcode.From(err).Code {
	case errcode.Timeout:
		return errCutOff
	case errcode.OutcomeUnknown:
		return errcode.New(errcode.OutcomeUnknown, "this node is cut off from its cluster, and the request may or may not have taken effect; repeat it with its id at another node")
	default:
		return err
	}
}
