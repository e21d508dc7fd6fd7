package session

import (
	"context"

	"github.com/shardline/shardline/internal/client/gate"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// awaitGate makes a request of a worker's program wait for the earlier results that it could match.
func (s *Session) awaitGate(ctx context.Context, request *wire.Request) error {
	if s.config.gate == nil || !gate.Concerns(request) {
		return nil
	}
	return s.askGate(ctx, s.spaceName(request.Space), request)
}

// AwaitEarlierJobs makes a worker's program wait until its slot's earlier jobs are stored, in every space.
func (s *Session) AwaitEarlierJobs(ctx context.Context) error {
	if s.config.gate == nil {
		return nil
	}
	return s.askGate(ctx, "", &wire.Request{})
}

func (s *Session) askGate(ctx context.Context, space string, request *wire.Request) error {
	switch err := s.config.gate.Await(ctx, space, request); {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return TimedOut(ctx.Err())
	default:
		return errcode.New(errcode.Unavailable, "could not ask this program's worker about its earlier results: %v", err)
	}
}

// spaceName returns the name under which an ID was looked up, or "".
func (s *Session) spaceName(id uint64) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	for name, cached := range s.spaces {
		if cached == id {
			return name
		}
	}
	return ""
}
