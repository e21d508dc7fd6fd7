// Package bulk is the connection that tools use to move encoded batches of tuples.
package bulk

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/client/values"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
)

// overloadPause is the wait before a request that met a full queue is sent again.
const overloadPause = 100 * time.Millisecond

// Space is one space of a cluster. It is safe for concurrent use.
type Space struct {
	Session *session.Session
	ID      uint64
	// MaxWait bounds each request, where the whole job has no bound.
	MaxWait time.Duration
	// AfterBatch, if set, follows each batch that RemoveAll has removed. Several calls may run at once.
	AfterBatch func()
}

// Call runs a request on the space, and waits out overload.
func (s Space) Call(ctx context.Context, request wire.Request) (wire.Reply, error) {
	return s.Start(ctx, request)()
}

// Start begins a Call. Requests leave in the order in which they were started.
func (s Space) Start(ctx context.Context, request wire.Request) session.Awaited {
	ctx, cancel := context.WithTimeout(ctx, s.MaxWait)
	request.Space = s.ID
	first := s.Session.Start(ctx, request)
	return session.InBackground(func() (wire.Reply, error) {
		defer cancel()
		reply, err := first()
		for errors.Is(err, &errcode.Error{Code: errcode.Overloaded}) && pace.Sleep(ctx, overloadPause) {
			reply, err = s.Session.Call(ctx, &request)
		}
		return reply, err
	})
}

// Values returns a client for large values with the same bound on each request.
func (s Space) Values() values.Client { return values.Client{Session: s.Session, MaxWait: s.MaxWait} }

// Scan yields the pages of a whole scan. An error is the last item.
func (s Space) Scan(ctx context.Context, area wire.Area, pattern []byte) iter.Seq2[wire.Reply, error] {
	return session.Pages(ctx, wire.Request{Area: area, Pattern: pattern}, s.Start)
}

// RemoveAll discards an area's matches, and counts them. With the waiting ones go the delayed ones.
func (s Space) RemoveAll(ctx context.Context, area wire.Area, pattern []byte) (removed uint64, _ error) {
	if area == wire.Waiting {
		return session.CancelMatches(func(request *wire.Request) (wire.Reply, error) {
			request.Pattern = pattern
			reply, err := s.Call(ctx, *request)
			if reply.Count > 0 && s.AfterBatch != nil {
				s.AfterBatch()
			}
			return reply, err
		})
	}
	var takers sync.WaitGroup
	var taken atomic.Uint64
	errs := make([]error, session.PagesInFlight)
	for i := range errs {
		takers.Go(func() {
			for {
				reply, err := s.Call(ctx, wire.Request{Op: wire.OpInp, Area: area, Pattern: pattern, Max: limits.BatchTuples, Discard: true})
				if err != nil || reply.Count == 0 {
					errs[i] = err
					return
				}
				if taken.Add(reply.Count); s.AfterBatch != nil {
					s.AfterBatch()
				}
			}
		})
	}
	takers.Wait()
	// Any other error would promise that nothing changed.
	unknown := slices.IndexFunc(errs, func(err error) bool { return errors.Is(err, &errcode.Error{Code: errcode.OutcomeUnknown}) })
	return taken.Load(), cmp.Or(errs[max(unknown, 0)], cmp.Or(errs...))
}
