package loop

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/client/campaign"
	"github.com/shardline/shardline/internal/client/meter"
	"github.com/shardline/shardline/internal/client/shares"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/sys/pace"
)

// A worker of several spaces has a loop for each. Every loop has all the slots, and package shares lets only one use each at a time.

// sharesPoll is how often such a worker asks for the spaces' shares.
const sharesPoll = 5 * time.Second

// limitPoll is how often a slot looks whether the running jobs still use up the worker's limit.
const limitPoll = 50 * time.Millisecond

// sharing is what those loops have in common.
type sharing struct {
	loops []*loop
	// stopped ends when no loop may start further jobs.
	stopped context.Context
	stop    context.CancelCauseFunc
	// limit is the worker's Limit, of which begun jobs are used up. ran counts those of them that have run.
	limit      int64
	begun, ran atomic.Int64
}

// portion is one loop's part in that.
type portion struct {
	*sharing
	*shares.Space
	slots []*Slot
	// isIdle is set while the loop would have ended for its idle limit.
	isIdle atomic.Bool
	// isJobless is set once the loop has ended, and while it would have ended with campaign.ErrNoJobs.
	isJobless atomic.Bool
}

// CheckSpaces refuses Spaces that a worker could not serve.
func (c *Config) CheckSpaces() error {
	if names := slices.Compact(slices.Sorted(slices.Values(c.Spaces))); len(names) < len(c.Spaces) || slices.Contains(names, "") || len(names) > limits.WorkerSpaces {
		return errcode.New(errcode.Invalid, "a worker serves at most %d spaces, and each needs a name of its own", limits.WorkerSpaces)
	}
	return nil
}

func runShared(ctx context.Context, space *Space, config Config) error {
	s := &sharing{limit: config.Limit}
	s.stopped, s.stop = context.WithCancelCause(context.WithoutCancel(ctx))
	defer s.stop(nil)
	if config.Limit > 0 {
		config.Limit, config.Handle = 0, s.withinLimit(config.Handle)
	}
	paid := meter.NewPool(config.Slots, clock())
	for i, own := range shares.NewPool(config.Slots, len(config.Spaces)) {
		l := newLoop(space.Other(config.Spaces[i]), config, paid)
		l.portion, s.loops = &portion{sharing: s, Space: own}, append(s.loops, l)
		l.spread = s.loops[0].spread
		for index := range config.Slots {
			l.portion.slots = append(l.portion.slots, &Slot{Index: index, loop: l})
		}
	}
	if err := s.awaitShares(ctx, config.Notice); err != nil {
		return err
	}
	go func() {
		for pace.Sleep(s.stopped, sharesPoll) {
			_ = s.readShares(s.stopped) // The last ones hold, and a loop notices by itself that its space has gone.
		}
	}()
	ends := make(chan error)
	for _, l := range s.loops {
		go func() { ends <- s.noteEnd(l, l.run(ctx)) }()
	}
	errs := make([]error, len(s.loops))
	for i := range errs {
		errs[i] = <-ends
	}
	return slices.MaxFunc(errs, func(a, b error) int { return gravity(a) - gravity(b) })
}

// awaitShares returns nil if the worker is stopped first, which its loops then find too.
func (s *sharing) awaitShares(ctx context.Context, notice <-chan struct{}) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	read := make(chan error, 1)
	go func() { read <- s.loops[0].insist(ctx, func() error { return s.readShares(ctx) }) }()
	select {
	case err := <-read:
		if ctx.Err() == nil {
			return err
		}
	case <-notice:
	}
	return nil
}

func (s *sharing) readShares(ctx context.Context) (err error) {
	var spaces []admin.Space
	if err := s.loops[0].space.Session.Admin(ctx, admin.ListSpaces, admin.SpaceQuery{Cached: true}, &spaces); err != nil {
		return err
	}
	for _, l := range s.loops {
		if i := slices.IndexFunc(spaces, func(space admin.Space) bool { return space.Name == l.space.Name }); i >= 0 {
			l.portion.SetShare(spaces[i].Share)
		} else if err == nil {
			_, err = l.space.Session.SpaceID(ctx, l.space.Name) // It may be new, missing or forbidden.
		}
	}
	return err
}

// noteEnd stops the other loops, unless this one's end concerns only its own space.
func (s *sharing) noteEnd(l *loop, err error) error {
	l.portion.Close()
	l.portion.isJobless.Store(true)
	l.hasWork(false)
	isOwn := func(own error) bool { return errors.Is(err, own) }
	_, wasEmptied := errors.AsType[EmptiedError](err)
	if wasEmptied || slices.ContainsFunc([]error{campaign.ErrParked, campaign.ErrNoJobs, campaign.ErrJobsLeft, ErrWorkerBroken, &errcode.Error{Code: errcode.NoSpace}}, isOwn) {
		l.space.Session.Log("the space %q is no longer served: %v", l.space.Name, err)
		return fmt.Errorf("in the space %q: %w", l.space.Name, err)
	}
	if err != nil {
		s.stop(err)
	}
	return err
}

// staysWithoutJobs reports whether a loop whose pattern has had no job goes on, because another space keeps its worker running.
func (l *loop) staysWithoutJobs() bool {
	if l.portion == nil {
		return false
	}
	l.portion.isJobless.Store(true)
	return slices.ContainsFunc(l.portion.loops, func(other *loop) bool { return !other.portion.isJobless.Load() })
}

// gravity ranks the ends of the loops. The worker succeeds only if all do.
func gravity(err error) int {
	switch _, isIdle := errors.AsType[IdleError](err); {
	case err == nil:
		return 0
	case errors.Is(err, campaign.ErrParked):
		return 1
	case isIdle || errors.Is(err, ErrLimit) || errors.Is(err, ErrDrained):
		return 2
	case errors.Is(err, campaign.ErrNoJobs):
		return 3
	default:
		return 4
	}
}

func (s *sharing) withinLimit(handle Handler) Handler {
	return func(ctx context.Context, job []any) (Results, error) {
		if s.begin(1) == 0 {
			return nil, ErrNotStarted
		}
		results, err := handle(ctx, job)
		if errors.Is(err, ErrNotStarted) {
			s.count(0, 1)
		} else {
			s.count(1, 0)
		}
		return results, err
	}
}

// begin counts up to this many jobs as begun, and returns how many the worker's limit allows.
func (s *sharing) begin(jobs int) int {
	for {
		begun := s.begun.Load()
		if allowed := min(int64(jobs), s.limit-begun); s.begun.CompareAndSwap(begun, begun+allowed) {
			return int(allowed)
		}
	}
}

func (s *sharing) isAtLimit() bool { return s.limit > 0 && s.begun.Load() >= s.limit }

// count is countTowardsLimit for the whole worker.
func (s *sharing) count(ran, unstarted int) {
	s.begun.Add(-int64(unstarted))
	if ran > 0 && s.ran.Add(int64(ran)) == s.limit {
		s.stop(ErrLimit)
	}
}

// hasWork notes whether a job waits for a loop that has reached its idle limit, and reports whether any of its worker's loops has work.
func (l *loop) hasWork(isJobWaiting bool) bool {
	if l.portion == nil {
		return isJobWaiting
	}
	l.portion.isIdle.Store(!isJobWaiting)
	return slices.ContainsFunc(l.portion.loops, func(other *loop) bool { return !other.portion.isIdle.Load() })
}

// turn is a chain's part in sharing. The chain waits for jobs as own, and runs them in whichever slot it is given.
type turn struct {
	*shares.Turn
	own *Slot
}

// awaitTurn is prepare for a loop that shares its slots.
func (l *loop) awaitTurn(turn *shares.Turn) bool {
	if l.crew.closed() {
		turn.Leave()
		l.crew.awaitOpen(l.claiming)
	}
	for l.portion.isAtLimit() && l.claiming.Err() == nil { // A job that has begun may turn out not to have started.
		turn.Leave()
		pace.Sleep(l.claiming, limitPoll)
	}
	index, ok := turn.Await(l.claiming)
	if ok = ok && l.prepare(l.portion.slots[index]); ok {
		turn.Ask()
	}
	return ok
}

// takeSlot finds a slot for the job that has come, or hands the job back.
func (c *chain) takeSlot() {
	index, ok := c.turn.Begin(c.starting)
	if ok {
		c.slot = c.portion.slots[index]
		c.slot.isOwed = c.portion.limit > 0
	}
	if !ok || !c.prepare(c.slot) {
		c.fault, c.job = c.returnUnstarted(c.job), nil
	}
}
