package loop

import (
	"context"
	"slices"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/client/health"
	"github.com/shardline/shardline/internal/protocol/rule"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
)

// A scheduler signals each of a worker's processes, and may come to the worker last. A program that traps the
// signal can by then have exited with 0 and half its results. So the ending of a job that ran a program is deferred
// for the signal grace, and the job goes back if the loop is stopped meanwhile. Its slot goes on at once,
// unless it stores first; see order.go.

// deferredBytes bounds the deferred endings. Each counts at least leastDeferredBytes, which bounds their number too.
const deferredBytes, leastDeferredBytes = 64 << 20, 8 << 10

// deferral is a finish or a charge that waits out the signal grace, or is being stored after it.
type deferral struct {
	job     []any
	effects claimed.Effects
	// stored is closed once the claim has ended.
	stored chan struct{}
	// placed is closed once the ending has joined the request whose end closes settled.
	placed, settled chan struct{}
	// previous is the slot's deferred finish before this one, which is stored first.
	previous *deferral
}

// Defer says that the running job has run another program, so that its ending must wait for the signal grace.
func (s *Slot) Defer() { s.defers = true }

// outlastsGrace waits until the grace after a run has passed. It reports false if the loop is told to stop first.
func (l *loop) outlastsGrace(run jobRun) bool {
	l.enterCallback() // The cluster is not to blame for this wait.
	defer l.leaveCallback()
	return pace.Sleep(l.unstopped, run.started+run.took+l.SignalGrace-clock()) && l.unstopped.Err() == nil
}

// finishAfterGrace is finishInSlot for a job whose ending is deferred.
func (l *loop) finishAfterGrace(own *ending) (*claimed.Job, health.Verdict, error) {
	claim, effects, run, slot := own.claim, own.effects, own.run, own.run.deferring
	run.deferring = nil // a refusal of its results need not wait again
	// The order of successes and failures tells bad jobs from a broken worker, so a success counts at once, as a failure does.
	if !l.resultsRefused.Load() {
		l.noteSuccess(claim, &run)
	}
	d := &deferral{job: claim.Tuple, effects: effects.Clone(), previous: slot.lastFinish}
	finish := func() error {
		e := ending{claim, wire.EndFinish, d.effects, run}
		if l.storeInOrder(d, e) {
			return nil
		}
		_, err := l.finish(claim, d.effects, false)
		return l.concludeInBackground(e, err)
	}
	if l.deferInBackground(slot, claim, d, run, finish) {
		if slot.lastFinish = d; l.ahead != nil {
			l.ahead.update(func(time.Duration) { l.ahead.planner.Succeeded(run.took, claim.Size+effects.Size()) })
			slot.awaitRoom()
		}
		return nil, health.Verdict{}, nil
	}
	if !l.outlastsGrace(run) {
		return nil, health.Verdict{}, l.releaseOnStop(claim)
	}
	return l.finishInSlot(slot, &ending{claim, wire.EndFinish, effects, run})
}

// failAfterGrace counts a failed try. The grace is part of the job's delay.
func (l *loop) failAfterGrace(claim *claimed.Job, run jobRun, cause error, delay time.Duration) error {
	if run.deferring == nil {
		return l.fail(claim, cause, delay)
	}
	fail := func() error { return l.fail(claim, cause, max(delay-l.SignalGrace, 0)) }
	switch {
	case l.deferInBackground(run.deferring, claim, &deferral{job: claim.Tuple}, run, fail):
		return nil
	case l.outlastsGrace(run):
		return fail()
	default:
		return l.releaseOnStop(claim)
	}
}

// deferInBackground has another goroutine call end after the grace. It reports false if the slot must wait itself,
// because it stores first, a suspect is to run alone, or the loop is stopping.
func (l *loop) deferInBackground(slot *Slot, claim *claimed.Job, d *deferral, run jobRun, end func() error) bool {
	size := int64(min(max(claim.Size+d.effects.Size(), leastDeferredBytes), deferredBytes))
	if !l.defersInBackground() || l.storesInSlot() || l.deferredRoom.Acquire(l.working, size) != nil {
		return false
	}
	if !l.room.tryEnter() {
		l.deferredRoom.Release(size)
		return false
	}
	d.stored, d.placed = make(chan struct{}), make(chan struct{})
	slot.deferrals.Store(d, nil)
	l.background.Go(func() {
		if l.outlastsGrace(run) {
			l.stopOn(end())
		} else {
			l.stopOn(l.releaseOnStop(claim))
		}
		slot.deferrals.Delete(d)
		d.previous = nil
		close(d.stored)
		l.room.leave()
		l.deferredRoom.Release(size)
	})
	return true
}

// storeInOrder lets a finish that has outlasted its grace share a request with others, and waits until that is settled.
// If it reports false, the caller must send the finish. The slot's previous one has ended either way.
func (l *loop) storeInOrder(d *deferral, e ending) bool {
	if d.previous != nil {
		select {
		case <-d.previous.placed:
			if l.ahead.storeDeferred(d, e, d.previous.settled) {
				return true
			}
		case <-d.previous.stored:
		}
		<-d.previous.stored
	}
	return l.ahead != nil && l.ahead.storeDeferred(d, e, nil)
}

// storeDeferred is gather, and waits until the finish is settled. Unless only is nil, it joins no request but the one with that channel.
func (p *pipeline) storeDeferred(d *deferral, e ending, only chan struct{}) bool {
	p.update(func(now time.Duration) {
		if s := p.openOn(e.claim.Terms.Space, e.claim.ID.Shard); only != nil && (s == nil || s.stored != only || !s.fits(&e)) {
			p.hurry(func(s *settlement) bool { return s.stored == only })
		} else if p.gather(&e, now) {
			d.settled = p.openOn(e.claim.Terms.Space, e.claim.ID.Shard).whenStored()
		}
	})
	if d.settled == nil {
		return false
	}
	close(d.placed)
	<-d.settled
	return true
}

// writes reports whether the ending could add or change a match. Waiting for it takes long, so tuples are matched exactly.
func (d *deferral) writes(pattern *tuple.Pattern) bool {
	for rest := d.effects.Tuples; len(rest) > 0; rest, _ = msgp.Skip(rest) { // the handler has encoded them
		if !wire.StartsWithSchedule(rest) && pattern.Matches(rest) {
			return true
		}
	}
	return slices.ContainsFunc(d.effects.Updates, func(u wire.Update) bool {
		return tuple.Overlap(rule.Footprint(&u), pattern.Fields) || pattern.Matches(u.Operand) || u.Initial != nil && pattern.Matches(u.Initial)
	})
}

// hides reports whether a call with this pattern could tell that the ending is not stored yet.
func (d *deferral) hides(pattern *tuple.Pattern) bool {
	return pattern.Matches(d.encodedJob()) || d.writes(pattern)
}

func (d *deferral) encodedJob() []byte {
	job, _ := tuple.Append(nil, d.job...) // It came from the cluster.
	return job
}

// AwaitVisible is for a call that a job of this slot makes on a connection of its own. It waits until the worker hides nothing
// that the patterns could match, which is anything if there are none. An empty name is any space. Any goroutine may call it.
func (s *Slot) AwaitVisible(ctx context.Context, space string, patterns []*tuple.Pattern, counting bool) error {
	if s.loop.portion == nil {
		return s.awaitVisible(ctx, patterns, counting)
	}
	for _, l := range s.loop.portion.loops {
		if space == "" || space == l.space.Name {
			if err := l.portion.slots[s.Index].awaitVisible(ctx, patterns, counting); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Slot) awaitVisible(ctx context.Context, patterns []*tuple.Pattern, counting bool) error {
	if !s.loop.hasBegun.Load() {
		return nil
	}
	var stored []chan struct{}
	for key := range s.deferrals.Range {
		if d := key.(*deferral); len(patterns) == 0 || slices.ContainsFunc(patterns, d.hides) {
			stored = append(stored, d.stored)
		}
	}
	p, request := s.loop.ahead, wire.Request{Op: wire.OpRd}
	switch err := awaitAll(ctx, stored); {
	case err != nil || p == nil:
		return err
	case len(patterns) == 0:
		return p.drainQueues(ctx)
	case counting:
		request.Op = wire.OpCount
	}
	for _, pattern := range patterns {
		if err := p.awaitVisible(ctx, &request, pattern.Encoded); err != nil {
			return err
		}
	}
	return nil
}
