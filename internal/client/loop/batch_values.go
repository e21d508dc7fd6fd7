package loop

import (
	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// discardValues deletes what jobs have put so far, since they are about to run again under the same claims.
// Jobs that were claimed together have consecutive secrets, and so take one request.
func (l *loop) discardValues(jobs []*claimed.Job) error {
	for len(jobs) > 0 {
		first, count := jobs[0], 1
		for count < min(len(jobs), limits.BatchClaims) && jobs[count].ID == (wire.ClaimID{Shard: first.ID.Shard, Secret: first.ID.Secret + uint64(count)}) {
			count++
		}
		if err := l.insist(l.working, func() error {
			_, err := l.space.Session.Call(l.working, &wire.Request{Op: wire.OpDeleteValue, Space: first.Terms.Space, ForClaim: &first.ID, Max: uint32(count)})
			return err
		}); err != nil {
			return err
		}
		jobs = jobs[count:]
	}
	return nil
}
