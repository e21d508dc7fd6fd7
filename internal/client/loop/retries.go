package loop

import (
	"context"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/client/health"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
)

// A retry goes to another worker if there is one. The cluster serves a failed job to whoever asks first, so a worker
// that gets its own back returns it unstarted. Package health decides that, and the slot reports tell who else is there.

const (
	// A job that is left to others stays out of its bag for leftDelay, and its slot rests for leftPause.
	leftDelay, leftPause = 200 * time.Millisecond, 25 * time.Millisecond
	// listingAge is how long a listing of the bags and their workers is used for. It takes a word with every node.
	listingAge = time.Second
)

// Unblamed marks a handler's error as one that may be its process's fault. The job goes back to the front of its bag at no cost.
func Unblamed(err error) error { return unblamedError{err} }

type unblamedError struct{ error }

// TryElsewhere is for a handler whose job has failed, and has results that say so. If the job has a try left, and a worker
// that has not had it, it returns the error that sends it there. Otherwise it returns nil, and those results should stand.
// A job that is awaited goes nowhere, since the other workers' slots may all be waiting for it.
func TryElsewhere(ctx context.Context, failure error, isAwaited bool) error {
	h := handlingOf(ctx)
	if h.trouble(failure) != nil {
		return failure // It will be excused.
	}
	if isAwaited || h.loop.isLastTry(h.claim) {
		return nil
	}
	switch fleet := h.loop.survey(h.claim); {
	case fleet.IsUnknown:
		return Excuse(failure)
	case h.claim.Failures+1 >= fleet.Workers:
		return nil
	default:
		return elsewhereError{failure}
	}
}

// elsewhereError always costs a try. Its job ends with results, so it cannot be parked by a broken worker, and needs no verdict.
type elsewhereError struct{ error }

// listing is the cluster's last answer about the bags of all spaces.
type listing struct {
	mu      sync.Mutex
	bags    admin.Bags
	askedAt time.Time
	// isUnknown is set if the cluster has not answered.
	isUnknown bool
}

// survey describes the workers that could run a job. A token that may not list them knows none.
func (l *loop) survey(claim *claimed.Job) health.Fleet {
	last := l.space.listing
	last.mu.Lock()
	defer last.mu.Unlock()
	if time.Since(last.askedAt) >= listingAge {
		ctx, cancel := context.WithTimeout(l.working, censusWait)
		defer cancel()
		last.bags = admin.Bags{}
		err := l.space.Session.Admin(ctx, admin.ListBags, admin.BagsQuery{Fleets: true}, &last.bags)
		last.askedAt, last.isUnknown = time.Now(), l.passing(err)
	}
	job, _ := tuple.Append(nil, claim.Tuple...) // It came from the cluster.
	hasJob := func(space uint64, encoded []byte) bool {
		pattern, err := tuple.ParsePattern(encoded)
		return space == claim.Terms.Space && err == nil && pattern.Matches(job)
	}
	fleet := health.Fleet{At: clock(), IsUnknown: last.isUnknown}
	if l.isSidelined.Load() {
		fleet.Workers++
	}
	for _, each := range last.bags.Fleets {
		if hasJob(each.Space, each.Pattern) {
			fleet.Workers += int(each.Workers - each.Sidelined)
		}
	}
	for _, bag := range last.bags.Bags {
		if hasJob(bag.Space, bag.Pattern) {
			fleet.Finished, fleet.LongRun = fleet.Finished+int64(bag.Done), max(fleet.LongRun, fromMillis(bag.P95Millis))
		}
	}
	return fleet
}

// takesNoJobs reports whether other workers should leave no retry to this loop, as when its bag requires another tag or it has notice.
func (l *loop) takesNoJobs() bool {
	return l.hasWrongTag.Load() || l.claiming.Err() != nil || l.isAtLimit() || l.portion != nil && l.portion.isAtLimit()
}

// leavesToOthers reports whether a job that is about to start should run on another worker.
func (l *loop) leavesToOthers(claim *claimed.Job) bool {
	return claim.Failures > 0 && l.health.LeavesToOthers(HashJob(claim.Tuple), claim.Failures, l.isLastTry(claim), func() health.Fleet { return l.survey(claim) })
}

// leaveToOthers returns an unstarted job to the front of its bag after a delay, and rests its slot. Others get their turn in either.
func (l *loop) leaveToOthers(claim *claimed.Job, delay, rest time.Duration) error {
	defer pace.Sleep(l.claiming, rest)
	group := claimed.Effects{}.Group(wire.EndReturn, []uint64{claim.ID.Secret})
	group.DelayMillis = delayMillis(l.delay(delay))
	err := l.insist(l.ending, func() error { // Its group is refused only if the claim is gone.
		_, err := l.space.callAtOnce(l.ending, &wire.Request{Op: wire.OpSettle, Space: claim.Terms.Space, Shard: claim.ID.Shard, Groups: []wire.Group{group}})
		return err
	})
	return l.concludeInBackground(ending{claim: claim, kind: wire.EndReturn}, err)
}
