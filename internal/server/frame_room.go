package server

import (
	"context"
	"sync"

	"github.com/shardline/shardline/internal/protocol/limits"
)

// frameRoom is the memory for large frames, from before they are read until the gateway takes them. It is safe for concurrent use.
type frameRoom struct {
	mu      sync.Mutex
	free    int
	waiting frameTurns[chan struct{}]
}

// take waits for room, and reports false if ctx has ended first.
func (r *frameRoom) take(ctx context.Context, source frameSource, size int) bool {
	granted := make(chan struct{})
	r.change(func() { r.waiting.push(source, size, granted) })
	gaveUp := false
	select {
	case <-granted:
	case <-ctx.Done():
		r.change(func() { gaveUp = r.waiting.remove(source, granted) })
	}
	return !gaveUp
}

func (r *frameRoom) giveBack(size int) { r.change(func() { r.free += size }) }

// change then grants all that there is room for.
func (r *frameRoom) change(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
	for !r.waiting.isEmpty() && r.hasRoomForNext() {
		r.free -= r.waiting.nextSize()
		close(r.waiting.pop())
	}
}

// hasRoomForNext lets endings overdraw, since slow senders may hold all the room for longer than a lease.
func (r *frameRoom) hasRoomForNext() bool {
	if r.waiting.nextSource().endsWork {
		return r.waiting.nextSize() <= r.free+limits.FrameBytes
	}
	return r.waiting.nextSize() <= r.free
}
