package session

import (
	"context"

	"github.com/shardline/shardline/internal/protocol/wire"
)

// CallInto is Call for a caller that may wait for long among many others. Each function that returns a Reply has over
// a kilobyte of copies on its stack, so a few in a row would give every waiting goroutine 16 KiB in place of 4.
func (s *Session) CallInto(ctx context.Context, request *wire.Request, reply *wire.Reply) error {
	c, err := s.begin(ctx, request, true)
	if err != nil {
		return err
	}
	s.unlockAndFlush()
	return s.awaitInto(ctx, c, reply)
}

//go:noinline
func (s *Session) awaitInto(ctx context.Context, c *call, reply *wire.Reply) (err error) {
	*reply, err = s.await(ctx, c)
	return err
}
