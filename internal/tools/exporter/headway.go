package exporter

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/sys/pace"
)

// headway counts the steps of a drain's values. A nil one counts nothing.
type headway struct{ steps atomic.Uint64 }

func (h *headway) note() {
	if h != nil {
		h.steps.Add(1)
	}
}

// Write notes that some bytes have arrived.
func (h *headway) Write(p []byte) (int, error) {
	h.note()
	return len(p), nil
}

// outlive returns a context that ends once ctx has, and no step has then been made for as long as patience.
func (h *headway) outlive(ctx context.Context, patience time.Duration) (context.Context, context.CancelFunc) {
	longer, cancel := context.WithCancel(context.WithoutCancel(ctx))
	forget := context.AfterFunc(ctx, func() {
		defer cancel()
		for steps := h.steps.Load(); pace.Sleep(longer, patience) && h.steps.Load() > steps; {
			steps = h.steps.Load()
		}
	})
	return longer, func() {
		forget()
		cancel()
	}
}
