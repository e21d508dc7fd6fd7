package session

import (
	"context"
	"sync"

	"github.com/shardline/shardline/internal/protocol/wire"
)

// uploadBytes bounds the pieces that are on their way to the node. The requests that keep puts alive wait behind them.
const uploadBytes = 4 << 20

// uploads counts the bytes of all the pieces that a session has sent, and of those known to have arrived.
type uploads struct {
	mu            sync.Mutex
	sent, arrived uint64
	// pinged is closed when the present ping ends. It is nil if there is none.
	pinged chan struct{}
}

// Upload is Call for a piece of a value. While too many are on their way, it waits for a ping that follows them.
// Their own answers would not do, since one shard that is down would hold up the puts of all others.
func (s *Session) Upload(ctx context.Context, r *wire.Request) (wire.Reply, error) {
	u := &s.uploads
	u.mu.Lock()
	for u.sent-u.arrived >= uploadBytes {
		if err := s.awaitUploads(ctx); err != nil {
			return wire.Reply{}, err
		}
		u.mu.Lock()
	}
	u.sent += uint64(len(r.Body))
	end := u.sent
	u.mu.Unlock()
	reply, err := s.Call(ctx, r)
	if err == nil {
		u.mu.Lock()
		u.arrived = max(u.arrived, end)
		u.mu.Unlock()
	}
	return reply, err
}

// awaitUploads unlocks the uploads, and makes a ping or waits for another caller's.
func (s *Session) awaitUploads(ctx context.Context) error {
	u := &s.uploads
	if pinged := u.pinged; pinged != nil {
		u.mu.Unlock()
		select {
		case <-pinged:
			return nil
		case <-ctx.Done():
			return TimedOut(ctx.Err())
		}
	}
	end := u.sent
	u.pinged = make(chan struct{})
	u.mu.Unlock()
	_, err := s.Call(ctx, &wire.Request{Op: wire.OpPing})
	u.mu.Lock()
	defer u.mu.Unlock()
	if close(u.pinged); err == nil {
		u.arrived = max(u.arrived, end)
	}
	u.pinged = nil
	return err
}
