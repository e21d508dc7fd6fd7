package session

import (
	"context"
	"errors"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// movedAtOnce keeps one step of a move short for the other users of its shard.
const movedAtOnce = 16384

// Move repeats an OpMove until it finds no match, and counts what it moved. request names its
// spaces. If it fails after moving some, the error is an OutcomeUnknown.
func (s *Session) Move(ctx context.Context, request wire.Request, afterBatch func()) (moved int, err error) {
	request.Op, request.Max = wire.OpMove, movedAtOnce
	request.StopAtLoads = mayMoveNumbered(&request)
	for err == nil {
		var reply wire.Reply
		if reply, err = s.Call(ctx, new(request)); reply.FromLoad {
			request.StopAtLoads, err = false, s.bringNumbers(ctx, &request)
			continue
		}
		if reply.Count == 0 {
			break
		}
		moved += int(reply.Count)
		afterBatch()
	}
	if err != nil && moved > 0 {
		// The error's own code could promise that nothing changed.
		err = errors.Join(errcode.New(errcode.OutcomeUnknown, "stopped after moving %d tuples: %v", moved, errcode.OfLaterStep(err)), ctx.Err())
	}
	return moved, err
}

// TakeOrMove is Take for a request that may be one batch of a move, which brings its jobs' numbers along.
func (s *Session) TakeOrMove(ctx context.Context, request *wire.Request) (*Delivery, error) {
	if mayMoveNumbered(request) {
		first := *request
		first.StopAtLoads = true
		if d, err := s.Take(ctx, &first); err != nil || !d.FromLoad {
			return d, err
		}
		if err := s.bringNumbers(ctx, request); err != nil {
			return nil, err
		}
	}
	return s.Take(ctx, request)
}
