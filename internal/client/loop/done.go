package loop

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/client/campaign"
	"github.com/shardline/shardline/internal/protocol/mismatch"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
)

const (
	// firstJobWait is how long a loop waits for a bag's first job, which a load may be about to write.
	firstJobWait = 30 * time.Second
	// firstJobPoll is how often it looks whether other workers have had one meanwhile.
	firstJobPoll = time.Second
	// firstClaimWait is how long a loop gives its own claims before it asks whether its pattern has had a job.
	firstClaimWait = 100 * time.Millisecond
	// noneLeftWait bounds a library's search for jobs with the other kind of number, whose shards may be down.
	noneLeftWait = 2 * time.Second
)

var (
	errDone = errors.New("the campaign is over")
	// errEmptied ends a loop that runs until done, since any further jobs belong to another campaign.
	errEmptied = errors.New("its space was emptied")
)

// EmptiedError ends a loop that runs until done, and has lost a job because its space was emptied.
type EmptiedError struct{ error }

func (e EmptiedError) Unwrap() error { return e.error }

// Campaign says when the work on a pattern is done.
type Campaign struct {
	// Stages are those that must be done for the campaign to be. A loop claims matches of the last.
	Stages []*tuple.Pattern
	// Pattern is the last stage, as values.
	Pattern []any
	// AllowParked makes parked jobs no error.
	AllowParked bool
}

// awaitDone returns once the loop's campaign has begun and ended, whatever the cluster's trouble.
func (l *loop) awaitDone(ctx context.Context) error {
	pastOf := func(ctx context.Context, stage *tuple.Pattern) uint8 {
		ctx, cancel := context.WithTimeout(ctx, censusWait) // a fleet's counts may be long searches
		defer cancel()
		past := l.space.PastOf(ctx, stage)
		if past == wire.PastSome && stage == l.jobs {
			if id, err := l.space.Session.SpaceID(ctx, l.space.Name); err == nil {
				l.begunIn.CompareAndSwap(0, id)
			}
		}
		return past
	}
	w := newEndWatch(l.space, &l.Campaign, l.unclaimed, pastOf)
	pace.Sleep(l.unclaimed, firstClaimWait) // most loops get a job at once, and need not ask for their past
	for {
		err := l.insist(ctx, func() error { return w.await(ctx) })
		if errors.Is(err, ErrNoJobs) && l.staysWithoutJobs() && pace.Sleep(ctx, firstJobPoll) {
			continue
		}
		// Another request may have learnt of the space's new ID first.
		isNewSpace := err == nil && l.begunInOldSpace(ctx)
		if !isNewSpace && !l.spaceWasEmptied(err) {
			return err
		}
		if l.begunInOldSpace(ctx) {
			return errEmptied
		}
		w = newEndWatch(l.space, &l.Campaign, l.unclaimed, pastOf) // Earlier stages have lost their past.
	}
}

// begunInOldSpace reports whether the space has been emptied since the loop's campaign began.
func (l *loop) begunInOldSpace(ctx context.Context) bool {
	id, err := l.space.Session.SpaceID(ctx, l.space.Name)
	old := l.begunIn.Load()
	return err == nil && old != 0 && old != id
}

// endAtLimit returns why a loop that runs until done has ended, once it has run its limit of jobs. Those may have been the last.
func (l *loop) endAtLimit() error {
	ctx, cancel := context.WithTimeout(l.working, censusWait)
	defer cancel()
	for _, stage := range l.Stages {
		counts, err := l.space.Call(ctx, &wire.Request{Op: wire.OpCount, Pattern: stage.Encoded})
		if err != nil || counts.Count+counts.Claimed > 0 {
			return ErrLimit
		}
	}
	if err := l.space.AwaitCampaign(ctx, &l.Campaign); !l.passing(err) {
		return cmp.Or(err, errDone)
	}
	return ErrLimit
}

// AwaitCampaign waits with the checks of a loop that runs until done, for a caller that claims no job.
// It is the wait of the command line.
func (s *Space) AwaitCampaign(ctx context.Context, c *Campaign) error {
	w := newEndWatch(s, c, ctx, s.pastOfPart)
	w.claimsNothing = true
	return w.await(ctx)
}

// Wait is the wait of the library and HTTP. It does not ask for a past, since a batch may be empty. It fails if
// the space is emptied meanwhile. A spaceID of 0 stands for the ID that the session knows.
func (s *Space) Wait(ctx context.Context, spaceID uint64, c *Campaign) error {
	var left error
	err := s.wait(ctx, spaceID, c, func(lack wire.Lack) {
		if lack&wire.LacksOtherNumbers != 0 {
			return
		}
		patience := noneLeftWait
		if deadline, ok := ctx.Deadline(); ok {
			patience = min(patience, time.Until(deadline)/2)
		}
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		left = s.CheckNoneLeft(ctx, c.Pattern, c.Stages[len(c.Stages)-1])
	})
	if errors.Is(left, ErrJobsLeft) {
		return left
	}
	return err
}

// endWatch waits for a campaign to begin and end.
type endWatch struct {
	*Campaign
	space *Space
	// unclaimed ends when the watcher has claimed a job of the last stage, or has been stopped.
	unclaimed context.Context
	pastOf    func(context.Context, *tuple.Pattern) uint8
	// pasts is what is known of each stage.
	pasts    []uint8
	deadline time.Time
	// claimsNothing makes an unknown past an error at once. A worker stays, since it may have started before its load.
	claimsNothing bool
}

func newEndWatch(s *Space, c *Campaign, unclaimed context.Context, pastOf func(context.Context, *tuple.Pattern) uint8) *endWatch {
	return &endWatch{Campaign: c, space: s, unclaimed: unclaimed, pastOf: pastOf, pasts: make([]uint8, len(c.Stages)), deadline: time.Now().Add(firstJobWait)}
}

func (w *endWatch) await(ctx context.Context) error {
	own := w.Stages[len(w.Stages)-1]
	// Only a wait that starts after the campaign has begun can tell its end from its beginning.
	unbegun, _ := w.stageNotBegun(ctx)
	for {
		expired := time.Now().After(w.deadline)
		var still *tuple.Pattern
		var past uint8
		var err error
		parked := w.space.wait(ctx, 0, w.Campaign,
			func(wire.Lack) { still, past = w.stageNotBegun(ctx) },
			func(lack wire.Lack) {
				if err = nil; lack&wire.LacksOtherNumbers == 0 {
					err = w.space.CheckNoneLeft(ctx, w.Pattern, own)
				}
			})
		if parked != nil && !errors.Is(parked, campaign.ErrParked) {
			return parked
		}
		if still != unbegun { // it began during the wait
			unbegun = still
			continue
		}
		expired = expired || w.claimsNothing && past == wire.PastUnknown
		// Parked jobs of an earlier stage may be why a later one has had none.
		switch {
		case err != nil || unbegun == nil || expired && parked != nil:
			return cmp.Or(err, parked)
		case expired && past == wire.PastUnknown:
			return fmt.Errorf("%w: none matches %s", ErrPastUnknown, notation.Text(unbegun.Encoded))
		case expired && past == wire.PastNone:
			return fmt.Errorf("%w: none matched %s in %v", ErrNoJobs, notation.Text(unbegun.Encoded), firstJobWait)
		}
		if unbegun == own {
			pace.Sleep(w.unclaimed, firstJobPoll)
		} else {
			pace.Sleep(ctx, firstJobPoll)
		}
	}
}

// stageNotBegun returns a stage that is not known to have had a job, or nil. It also returns what is
// known of that stage, which is wire.PastUntold if the cluster did not answer.
func (w *endWatch) stageNotBegun(ctx context.Context) (*tuple.Pattern, uint8) {
	own := &w.pasts[len(w.pasts)-1]
	if w.unclaimed.Err() != nil && !w.claimsNothing {
		*own = wire.PastSome
	}
	var asking sync.WaitGroup
	for i, stage := range w.Stages {
		if w.pasts[i] != wire.PastSome {
			asking.Go(func() { w.pasts[i] = w.pastOf(ctx, stage) })
		}
	}
	asking.Wait()
	for i, past := range w.pasts {
		// Where the cluster cannot tell, the last stage's jobs speak for the stages that make them.
		if past != wire.PastSome && (past != wire.PastUnknown || *own != wire.PastSome) {
			return w.Stages[i], past
		}
	}
	return nil, wire.PastSome
}

// PastOf says whether a pattern has had a job, or returns wire.PastUntold if the cluster did not answer.
func (s *Space) PastOf(ctx context.Context, stage *tuple.Pattern) uint8 {
	switch counts, err := s.Call(ctx, &wire.Request{Op: wire.OpCount, Pattern: stage.Encoded}); {
	case err != nil:
		return wire.PastUntold
	case counts.Count+counts.Claimed+counts.Parked > 0:
		return wire.PastSome
	default:
		return counts.Past
	}
}

// pastOfPart is PastOf for a pattern that may name a part of what workers have claimed, such as one job.
// The cluster keeps few values of finished jobs. Where it cannot tell, it is enough that the name and types have had a job.
func (s *Space) pastOfPart(ctx context.Context, stage *tuple.Pattern) uint8 {
	if past := s.PastOf(ctx, stage); past != wire.PastUnknown || !stage.Selective() {
		return past
	}
	fields := slices.Clone(stage.Fields)
	for i := 1; i < len(fields); i++ {
		fields[i] = tuple.Field{Kind: fields[i].Kind, Wild: true}
	}
	return s.PastOf(ctx, tuple.MustParsePattern(tuple.AppendFields(nil, fields)))
}

// CheckNoneLeft returns [ErrJobsLeft] if a tuple is waiting or delayed that differs from a pattern only by int
// against float. It is given the pattern both as values and parsed.
func (s *Space) CheckNoneLeft(ctx context.Context, pattern []any, wanted *tuple.Pattern) error {
	var searches errgroup.Group
	for _, loose := range mismatch.NumberPatterns(pattern) {
		searches.Go(func() error { return s.checkMatches(ctx, loose, wanted) })
	}
	return searches.Wait()
}

// checkMatches counts first, since a count asks all its shards at once, and a scan one after another.
func (s *Space) checkMatches(ctx context.Context, loose []any, wanted *tuple.Pattern) error {
	encoded, err := tuple.Append(nil, loose...)
	if err != nil {
		return err
	}
	if counts, err := s.Call(ctx, &wire.Request{Op: wire.OpCount, Pattern: encoded}); err != nil || counts.Count+counts.Claimed == 0 {
		return err
	}
	for _, area := range [...]wire.Area{wire.Delayed, wire.Waiting} { // A tuple passes through them in this order.
		for job, err := range s.scan(ctx, area, encoded) {
			if err != nil {
				return err
			}
			if mismatch.DiffersByNumberType(wanted, job) {
				return fmt.Errorf("%w, such as %.200s. A ? in that field of %s matches both", ErrJobsLeft, notation.Text(job), notation.Text(wanted.Encoded))
			}
		}
	}
	return nil
}

// wait returns once there has been an instant at which no stage had work. Parked jobs are then
// a *[campaign.Parked], unless they are allowed. The checks run after that instant, beside the count of those.
func (s *Space) wait(ctx context.Context, spaceID uint64, c *Campaign, checks ...func(wire.Lack)) error {
	var checking sync.WaitGroup
	defer checking.Wait()
	call := func(request *wire.Request) (wire.Reply, error) {
		reply, err := s.Call(ctx, request)
		if err == nil && request.Op == wire.OpWait {
			checking.Wait()
			for _, check := range checks {
				checking.Go(func() { check(reply.Lacks) })
			}
		}
		return reply, err
	}
	last := len(c.Stages) - 1
	request := wire.Request{Op: wire.OpWait, Space: spaceID, Pattern: c.Stages[last].Encoded}
	for _, earlier := range c.Stages[:last] {
		request.After = append(request.After, earlier.Encoded)
	}
	if c.AllowParked {
		_, err := call(&request)
		return err
	}
	parked, err := campaign.Wait(request, call)
	if parked != nil {
		return parked
	}
	return err
}
