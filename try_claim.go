package shardline

import (
	"context"
	"errors"
	"time"

	"github.com/shardline/shardline/internal/protocol/wire"
)

// nextIfAnyWaits follows a finish that brought no job, which proves nothing: the job that its shard picked
// may have been replaced before the finish took effect. The finish took roundTrip, so its shard answers about that fast.
func (t *claimTerms) nextIfAnyWaits(ctx context.Context, roundTrip time.Duration) *Claim {
	call := func(request wire.Request) (wire.Reply, error) {
		brief, cancel := context.WithTimeout(ctx, moveTimeout+4*roundTrip)
		defer cancel()
		return t.session.Call(brief, &request)
	}
	for {
		if seen, _ := call(wire.Request{Op: wire.OpRdp, Space: t.space, Pattern: t.pattern}); seen.Count == 0 {
			return nil
		}
		reply, err := call(t.request(wire.OpClaim))
		switch {
		case err == nil:
			return t.next(ctx, &reply)
		case !errors.Is(err, ErrTimeout):
			return nil
		}
	}
}
