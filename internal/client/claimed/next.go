package claimed

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// FinishAndClaim finishes the job, and claims the next on the same terms. The error is only ever about the finish.
func (c *Job) FinishAndClaim(ctx context.Context, effects Effects, wait bool) (*Job, error) {
	sentAt := time.Now()
	next, err := c.FinishAndClaimUnread(ctx, effects, wait)
	if next == nil && err == nil && !wait {
		next = c.Terms.nextIfAnyWaits(ctx, time.Since(sentAt))
	}
	if next == nil {
		return nil, err
	}
	if c.Terms.CompleteReads(ctx, wire.OpRdp, []Job{*next}) != nil {
		c.Terms.ReturnUnstarted(ctx, []wire.ClaimID{next.ID})
		return nil, nil //nolint:nilerr // The finish succeeded.
	}
	return next, nil
}

// returnWait is how long ReturnUnstarted waits, before it leaves the claims for the session to release.
const returnWait = time.Second

// ReturnUnstarted puts the jobs of one reply back at the front of their bag, even if ctx has ended.
func (t *Terms) ReturnUnstarted(ctx context.Context, claims []wire.ClaimID) {
	brief, cancel := context.WithTimeout(context.WithoutCancel(ctx), returnWait)
	defer cancel()
	request := wire.Request{Op: wire.OpSettle, Space: t.Space}
	for _, claim := range claims {
		request.Shard, request.Groups = claim.Shard, append(request.Groups, Effects{}.Group(wire.EndReturn, []uint64{claim.Secret}))
	}
	if _, err := t.Session.Call(brief, &request); err != nil {
		t.Session.Abandon(t.Space, claims)
	}
}

// FinishAndClaimUnread leaves the reads that the node did not make to its caller.
func (c *Job) FinishAndClaimUnread(ctx context.Context, effects Effects, wait bool) (*Job, error) {
	terms := c.Terms
	request := terms.Request(wire.OpFinish)
	reply, err := c.Finish(ctx, &request, effects)
	switch {
	case err != nil:
		return nil, err
	case wait || len(reply.Claims) > 0:
		return terms.next(ctx, &reply), nil
	case reply.Hint != nil:
		return terms.tryNext(ctx, c.ID.Shard), nil
	default:
		return nil, nil
	}
}

// moveTimeout is how long a worker that must not wait tries to get its next job from another shard.
const moveTimeout = 100 * time.Millisecond

// tryNext follows a finish whose node did not look for a next job on this shard, because it
// wants the worker to visit others. It returns nil only after looking there.
func (t *Terms) tryNext(ctx context.Context, shard uint32) *Job {
	brief, cancel := context.WithTimeout(ctx, moveTimeout)
	defer cancel()
	if next := t.next(brief, &wire.Reply{}); next != nil {
		return next
	}
	// A claim that comes with an attempt and is already cancelled makes just that attempt.
	request := t.Request(wire.OpClaim)
	request.Attempt, request.Cancel = &wire.Attempt{Number: 1, Shard: shard}, true
	reply, err := t.Session.Call(ctx, &request)
	if err != nil {
		return nil
	}
	return t.next(ctx, &reply)
}

// next returns the claim that came with a finish, or waits for one.
func (t *Terms) next(ctx context.Context, reply *wire.Reply) *Job {
	if len(reply.Claims) == 0 {
		request := t.Request(wire.OpClaim)
		*reply, _ = t.Session.Call(ctx, &request) // a failure has no claims
	}
	if claims, err := t.Decode(reply); err == nil {
		return &claims[0]
	}
	return nil
}

// mostLooks is how often a job may be seen and not granted, as in a space that is over its quota.
const mostLooks = 20

// nextIfAnyWaits follows a finish that brought no job, which proves nothing: the job that its shard picked
// may have been replaced before the finish took effect. The finish took roundTrip, so its shard answers about that fast.
func (t *Terms) nextIfAnyWaits(ctx context.Context, roundTrip time.Duration) *Job {
	call := func(request wire.Request) (wire.Reply, error) {
		brief, cancel := context.WithTimeout(ctx, moveTimeout+4*roundTrip)
		defer cancel()
		return t.Session.Call(brief, &request)
	}
	for range mostLooks {
		seen, _ := call(wire.Request{Op: wire.OpRdp, Space: t.Space, Pattern: t.Pattern})
		if seen.Count == 0 {
			return nil
		}
		reply, err := call(t.Request(wire.OpClaim))
		switch {
		case err == nil:
			return t.next(ctx, &reply)
		case seen.Paused || seen.IsPaced || !errcode.Is(err, errcode.Timeout):
			return nil
		}
	}
	return nil
}
