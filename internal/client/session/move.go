package session

import (
	"context"
	"errors"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// movedAtOnce keeps one step of a move short for the other users of its shard.
const movedAtOnce = 16384

// Move makes the steps of an OpMove, and counts what it moved. request names its
// spaces. If it fails after moving some, the error is an OutcomeUnknown.
func (s *Session) Move(ctx context.Context, request wire.Request, afterBatch func()) (moved int, err error) {
	request.Op, request.Max, request.Walk = wire.OpMove, movedAtOnce, true
	request.StopAtLoads = mayMoveNumbered(&request)
	for err == nil {
		var reply wire.Reply
		if reply, err = s.Call(ctx, new(request)); reply.FromLoad {
			request.StopAtLoads, err = false, s.bringNumbers(ctx, &request)
			continue
		}
		if moved += int(reply.Count); reply.Count > 0 {
			afterBatch()
		}
		if request.Cursor = reply.Cursor; reply.EndsWalk() {
			break
		}
	}
	if err != nil && moved > 0 {
		// The error's own code could promise that nothing changed.
		err = errors.Join(errcode.New(errcode.OutcomeUnknown, "stopped after moving %d tuples: %v", moved, errcode.OfLaterStep(err)), ctx.Err())
	}
	return moved, err
}

// CancelMatches makes the steps of a cancel, each by call. It removes the delayed matches first, so that none escapes by falling due.
func CancelMatches(call func(*wire.Request) (wire.Reply, error)) (removed uint64, _ error) {
	request := wire.Request{Op: wire.OpInp, Area: wire.Delayed, Max: limits.BatchTuples, Discard: true, OrWaiting: true, Walk: true}
	for {
		reply, err := call(new(request))
		removed += reply.Count
		switch request.Cursor = reply.Cursor; {
		case err != nil, reply.Walked, reply.EndsWalk() && request.Area == wire.Waiting:
			return removed, err
		case reply.EndsWalk(): // Before cluster version 6, each request is one take.
			request.Area, request.OrWaiting, request.Walk = wire.Waiting, false, false
		}
	}
}

// CallOrMove is Call for a request that may be one batch of a move, which brings its jobs' numbers along.
func (s *Session) CallOrMove(ctx context.Context, request *wire.Request) (wire.Reply, error) {
	if mayMoveNumbered(request) {
		first := *request
		first.StopAtLoads = true
		if reply, err := s.Call(ctx, &first); err != nil || !reply.FromLoad {
			return reply, err
		}
		if err := s.bringNumbers(ctx, request); err != nil {
			return wire.Reply{}, err
		}
	}
	return s.Call(ctx, request)
}
