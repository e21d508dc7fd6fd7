package loop

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/protocol/bill"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A loop with second copies that runs until done offers to leave in each report. Its node takes the offer if other
// workers have room to spare (gateway/fleets/leaving.go). The loop then makes sure that they have room for all that is left of its
// campaign, and starts no more. Each of its jobs goes back once its next save is stored, so that no work is lost, or once
// that save shows that a second copy has taken the job over.

// ErrNotNeeded is why such a loop has ended.
var ErrNotNeeded = errors.New("this worker is no longer needed, since others have room for the last jobs")

// errLeft is that error as the loop returns it. It is also a time-out, as for any loop that stops before its campaign is done.
var errLeft error = leftError{ErrNotNeeded}

type leftError struct{ error }

func (e leftError) Unwrap() []error {
	return []error{e.error, ErrDrained, &errcode.Error{Code: errcode.Timeout}}
}

// permitLife is how long a node's leave holds.
const permitLife = 2 * time.Second

// departure is how far a loop has got with leaving.
type departure struct {
	// isPermitted is set from its node's leave until the loop finds that it must stay, and hasBegun once it knows that it need not.
	isPermitted, hasBegun atomic.Bool
	// feedsItself is set once a job has written another of the loop's own, so that the last ones may not be the last.
	feedsItself atomic.Bool
}

// mayLeave leaves out the loops that may end by limits of their own, since other workers could not count on them.
func (l *loop) mayLeave() bool {
	return l.UntilDone && l.Lease.SecondCopies && l.portion == nil && l.Batches.Size == 0 && l.IdleLimit == 0 && l.Limit == 0 && !l.departure.feedsItself.Load()
}

func (l *loop) noteIfFed(effects claimed.Effects) {
	if l.mayLeave() && (&deferral{effects: effects}).writes(l.jobs) {
		l.departure.feedsItself.Store(true)
	}
}

// offerToLeave returns nil if the loop has no such offer.
func (l *loop) offerToLeave() *bill.Offer {
	isLeaving := l.departure.isPermitted.Load()
	if !isLeaving && (!l.mayLeave() || l.claiming.Err() != nil) {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	held := l.held
	if !isLeaving && (l.blocked.Load() == 0 || l.hasWrongTag.Load()) { // A slot that asks for no job, or may have none, has no room for one.
		held = max(held, int64(l.Slots))
	}
	return &bill.Offer{Held: uint32(held), IsLeaving: isLeaving}
}

// leaveIfAtEnd follows a node's leave.
func (l *loop) leaveIfAtEnd(room uint64) {
	d := &l.departure
	if d.isPermitted.Swap(true) {
		return
	}
	go func() {
		if permittedAt := clock(); !l.isAtEnd(room) || clock()-permittedAt > permitLife {
			d.isPermitted.Store(false)
			return
		}
		d.hasBegun.Store(true)
		l.stopSoftly(errLeft)
	}()
}

// isAtEnd waits for the earlier stages. It then reports whether the bag is open, no job is delayed or being loaded, and at most room are waiting.
// Some always are while a large fleet shrinks, since each job that is handed on waits for a moment.
func (l *loop) isAtEnd(room uint64) bool {
	if earlier := l.Stages[:len(l.Stages)-1]; len(earlier) > 0 {
		if _, err := l.space.judge(l.claiming, 0, &Campaign{Stages: earlier, AllowParked: true}, expectingJobs(time.Now())); err != nil {
			return false
		}
	}
	ctx, cancel := context.WithTimeout(l.claiming, permitLife)
	defer cancel()
	anyLoad, _ := tuple.Append(nil, "loading", tuple.String, tuple.String) // These are valid fields.
	if loads, err := l.space.Call(ctx, &wire.Request{Op: wire.OpRdp, Area: wire.Loading, Pattern: anyLoad}); err != nil || loads.Count > 0 {
		return false
	}
	if bag, err := l.space.callAtOnce(ctx, &wire.Request{Op: wire.OpRdp, Pattern: l.jobs.Encoded}); err != nil || bag.Paused {
		return false // The idle slots of a paused bag have no room for the jobs that would be handed on.
	}
	jobs, err := l.space.Call(ctx, &wire.Request{Op: wire.OpCount, Pattern: l.jobs.Encoded})
	return err == nil && jobs.Count <= room && jobs.Delayed == 0
}

// partAfterSave stops a run that has nothing more to save before its worker goes, unless its loop is to wait for it.
func (h *handling) partAfterSave() {
	if l := h.loop; l.Grace > 0 || l.GraceEnd != nil && l.GraceEnd() != nil || l.departure.hasBegun.Load() {
		h.part()
	}
}
