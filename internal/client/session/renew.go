package session

import (
	"cmp"
	"context"
	"time"

	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
)

// KeepRenewing renews claims now, and then three times in each lease. A renewal that fails is not
// reported, since the claim's next use will be refused too.
func (s *Session) KeepRenewing(ctx context.Context, space uint64, terms *wire.Lease, claims []wire.ClaimID) (stop func()) {
	lease := max(cmp.Or(time.Duration(terms.Millis)*time.Millisecond, limits.DefaultLease), limits.MinLease)
	renew := func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, lease/3)
		defer cancel()
		var started []Awaited
		for _, claim := range claims {
			started = append(started, s.Start(ctx, wire.Request{Op: wire.OpRenew, Space: space, Claim: &claim}))
		}
		for _, await := range started {
			_, _ = await()
		}
	}
	renewing, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		for again := true; again; again = pace.Sleep(renewing, lease/3) {
			renew(ctx)
		}
	}()
	return func() {
		cancel()
		<-done
	}
}
