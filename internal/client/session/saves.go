package session

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Save sends saves of one shard's claims, and returns an error for each. It is nil for a save that is confirmed.
// Saves can also ride on any OpSettle, whose reply then answers them through [wire.Reply.SaveErr].
func (s *Session) Save(ctx context.Context, space uint64, shard uint32, saves []wire.Save) []error {
	errs, _ := s.SaveWithin(ctx, 0, space, shard, saves)
	return errs
}

// SaveWithin is Save for states that their node may keep for so long, to store them with others. It also returns the reply's HandOn.
func (s *Session) SaveWithin(ctx context.Context, linger time.Duration, space uint64, shard uint32, saves []wire.Save) (errs []error, handOn []uint32) {
	request := &wire.Request{Op: wire.OpSettle, Space: space, Shard: shard, Saves: saves, Linger: linger > 0, LingerMillis: uint32(linger.Milliseconds())}
	reply, err := s.Call(ctx, request)
	errs = make([]error, len(saves))
	for i := range errs {
		if errs[i] = err; err == nil {
			errs[i] = reply.SaveErr(i)
		}
	}
	return errs, reply.HandOn
}

// CheckSaves returns [wire.ErrNeedsUpgrade] until the cluster can store saves. A request with a save is refused whole until then.
func (s *Session) CheckSaves() error {
	if s.ClusterVersion() < wire.Version6 {
		return wire.ErrNeedsUpgrade
	}
	return nil
}

// checkSaving keeps saves from nodes of release 0.5, which would ignore them and report success.
func (s *Session) checkSaving(r *wire.Request) error {
	switch {
	case !r.UsesSaves():
		return nil
	case len(r.Saves) > limits.Saves || r.SaveBytes() > limits.SavesBytes:
		return errcode.New(errcode.TooLarge, "a request has at most %d saves, with %d bytes of states", limits.Saves, limits.SavesBytes)
	}
	return s.CheckSaves()
}
