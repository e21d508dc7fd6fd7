package session

import (
	"context"
	"errors"
	"time"
)

// A wrong address must fail soon, but a node with a crowd is no reason to give up, and a worker that ended would only
// queue again. So a Dial without a deadline ends only once no node has shown for firstDialWait that it is alive and busy.

// firstDialWait is that time.
const firstDialWait = 10 * time.Second

// connectFirst is connect for a session that has had no node.
func (s *Session) connectFirst(ctx context.Context) (*connection, error) {
	if _, ok := ctx.Deadline(); !ok {
		var giveUp context.CancelCauseFunc
		ctx, giveUp = context.WithCancelCause(ctx)
		defer giveUp(nil)
		s.patience.Store(time.AfterFunc(firstDialWait, func() { giveUp(context.DeadlineExceeded) }))
		defer func() { s.patience.Swap(nil).Stop() }()
	}
	return s.connect(ctx)
}

// noteBusyNode follows a node's sign of life, its refusal for want of room, or its silence after it has shown its certificate.
// The patience begins again after the wait that this node is still given.
func (s *Session) noteBusyNode(wait time.Duration) {
	if timer := s.patience.Load(); timer != nil {
		timer.Reset(wait + firstDialWait)
	}
}

// endOf is ctx.Err, but takes the end of the patience for a deadline.
func endOf(ctx context.Context) error {
	if errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
		return context.DeadlineExceeded
	}
	return ctx.Err()
}
