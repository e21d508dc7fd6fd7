package session

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/protocol/wire"
)

// CallAside makes a read on a connection of its own, so that its large answer holds up no other reply.
// Such reads take turns. If that connection fails, it is Call.
func (s *Session) CallAside(ctx context.Context, request *wire.Request) (wire.Reply, error) {
	if reply, err := s.tryAside(ctx, *request); err == nil {
		return reply, nil
	}
	return s.Call(ctx, request)
}

func (s *Session) tryAside(ctx context.Context, request wire.Request) (wire.Reply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.life, cancel)()
	s.aside.Lock()
	defer s.aside.Unlock()

	config := s.config
	s.mu.Lock()
	current := len(s.addrs) - 1
	config.Addrs, config.spareAddrs, config.cluster = []string{s.addrs[current]}, slices.Clone(s.addrs[:current]), s.cluster
	s.mu.Unlock()
	config.FixedAddrs, config.Log, config.gate = true, nil, nil
	dialling, stop := context.WithTimeout(ctx, connectWait)
	defer stop()
	other, err := Dial(dialling, config)
	if err != nil {
		return wire.Reply{}, err
	}
	defer func() { _ = other.Close() }() // A read leaves nothing undecided.
	return other.Call(ctx, &request)
}
