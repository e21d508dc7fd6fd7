// Package bulk is the connection that tools use to move encoded batches of tuples.
package bulk

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/shardline/shardline/internal/fault"
	"github.com/shardline/shardline/internal/limits"
	"github.com/shardline/shardline/internal/pace"
	"github.com/shardline/shardline/internal/session"
	"github.com/shardline/shardline/internal/wire"
)

// overloadPause is the wait before a request that met a full queue is sent again.
const overloadPause = 100 * time.Millisecond

// Space is one space of a cluster. It is safe for concurrent use.
type Space struct {
	Session *session.Session
	ID      uint64
	// Patience bounds each request, where the whole job has no bound.
	Patience time.Duration
}

// Call runs a request on the space, and waits out overload.
func (s Space) Call(ctx context.Context, request wire.Request) (wire.Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, s.Patience)
	defer cancel()
	request.Space = s.ID
	for {
		reply, err := s.Session.Call(ctx, &request)
		if !errors.Is(err, &fault.Error{Code: fault.Overloaded}) {
			return reply, err
		}
		if !pace.Sleep(ctx, overloadPause) {
			return reply, err
		}
	}
}

// Scan yields the pages of a whole scan, and fetches the next while the caller
// works on one. An error is the last item.
func (s Space) Scan(ctx context.Context, area wire.Area, pattern []byte) iter.Seq2[wire.Reply, error] {
	return func(yield func(wire.Reply, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		request := wire.Request{Op: wire.OpScan, Area: area, Pattern: pattern}
		for next := s.Start(ctx, request); next != nil; {
			page, err := next()
			if next, request.Cursor = nil, page.Cursor; err == nil && len(page.Cursor) > 0 {
				next = s.Start(ctx, request)
			}
			if !yield(page, err) {
				return
			}
		}
	}
}

// Start begins a Call and returns a function that waits for its result.
func (s Space) Start(ctx context.Context, request wire.Request) func() (wire.Reply, error) {
	var reply wire.Reply
	done := make(chan error, 1)
	go func() {
		var err error
		reply, err = s.Call(ctx, request)
		done <- err
	}()
	return func() (wire.Reply, error) {
		err := <-done
		return reply, err
	}
}

// RemoveAll takes and discards matches until there is none, and counts them.
func (s Space) RemoveAll(ctx context.Context, area wire.Area, pattern []byte) (removed uint64, err error) {
	for {
		reply, err := s.Call(ctx, wire.Request{Op: wire.OpInp, Area: area, Pattern: pattern, Max: limits.BatchTuples})
		if err != nil || reply.Count == 0 {
			return removed, err
		}
		removed += reply.Count
	}
}
