package loop

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/shardline/shardline/internal/client/campaign"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
)

const (
	// firstJobWait is how long a loop gives each stage for its first job, which a load may be about to write.
	firstJobWait = 30 * time.Second
	// joblessPause is how often a loop that stays beyond that asks again.
	joblessPause = time.Second
	// A loop gives its own claims firstClaimWait, and firstClaimTrips round trips of up to longestTrip, before it asks for the verdict.
	firstClaimWait, firstClaimTrips, longestTrip = 100 * time.Millisecond, 4, 500 * time.Millisecond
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
	// AllowParked makes parked jobs no error, and AllowEmpty a stage that is not known to have had a job.
	AllowParked, AllowEmpty bool
}

func (c *Campaign) request(op wire.Op, spaceID uint64) *wire.Request {
	last := len(c.Stages) - 1
	request := &wire.Request{Op: op, Space: spaceID, Pattern: c.Stages[last].Encoded}
	for _, earlier := range c.Stages[:last] {
		request.After = append(request.After, earlier.Encoded)
	}
	return request
}

// judge waits for the node's verdict. A spaceID of 0 stands for the ID that the session knows.
func (s *Space) judge(ctx context.Context, spaceID uint64, c *Campaign, judging wire.Judging) (*wire.Verdict, error) {
	judging.AllowParked, judging.AllowEmpty = c.AllowParked, c.AllowEmpty
	request := c.request(wire.OpWait, spaceID)
	request.Judging = &judging
	firstJobsBy := time.Now().Add(fromMillis(uint64(judging.FirstJobMillis)))
	reply, err := s.Call(ctx, request)
	if err == nil && reply.Verdict != nil && reply.Verdict.Ending == wire.CampaignLinked {
		s.Session.Log("%s", reply.Verdict.Message)
		judging.AsksForLinks, judging.FirstJobMillis = false, expectingJobs(firstJobsBy).FirstJobMillis
		reply, err = s.Call(ctx, request) // It has the space's ID by now.
	}
	if err != nil {
		return nil, err
	}
	return reply.Verdict, campaign.ErrorOf(reply.Verdict)
}

// expectingJobs is the judging of a caller that gives the stages until this time for their first jobs.
func expectingJobs(until time.Time) wire.Judging {
	return wire.Judging{ExpectsJobs: true, FirstJobMillis: uint32(max(time.Until(until), 0).Milliseconds())}
}

// AwaitCampaign is the wait of the command line, which expects jobs as a loop does.
func (s *Space) AwaitCampaign(ctx context.Context, c *Campaign) (*wire.Verdict, error) {
	for firstJobsBy := time.Now().Add(firstJobWait); ; {
		judging := expectingJobs(firstJobsBy)
		judging.AsksForLinks = true
		if verdict, err := s.judge(ctx, 0, c, judging); !s.givesMoreTime(err, &firstJobsBy) {
			return verdict, err
		}
	}
}

// givesMoreTime puts off the time for a first job, if that has ended a wait although the cluster's trouble may have held up the load.
func (s *Space) givesMoreTime(err error, firstJobsBy *time.Time) bool {
	trouble := s.Session.LastTrouble()
	if !errors.Is(err, campaign.ErrNoJobs) || trouble == nil || !trouble.At.Add(firstJobWait).After(*firstJobsBy) {
		return false
	}
	*firstJobsBy = trouble.At.Add(firstJobWait)
	return true
}

// Wait is the wait of the library and HTTP, whose callers have written their jobs. It fails if
// the space is emptied meanwhile. A spaceID of 0 stands for the ID that the session knows.
func (s *Space) Wait(ctx context.Context, spaceID uint64, c *Campaign) (*wire.Verdict, error) {
	search := noneLeftWait
	if deadline, ok := ctx.Deadline(); ok {
		search = min(search, time.Until(deadline)/2)
	}
	return s.judge(ctx, spaceID, c, wire.Judging{SearchMillis: uint32(max(search.Milliseconds(), 1)), AsksForLinks: true})
}

// CheckNoneLeft returns [campaign.ErrJobsLeft] if a tuple is waiting or delayed that differs from a pattern only by int against float.
func (s *Space) CheckNoneLeft(ctx context.Context, pattern *tuple.Pattern) error {
	_, err := s.judge(ctx, 0, &Campaign{Stages: []*tuple.Pattern{pattern}}, wire.Judging{OnlySearches: true})
	return err
}

// linkFirst names the earlier stages before any slot is prepared. A child may take long to start, and a slot may serve other spaces.
func (l *loop) linkFirst() {
	_ = l.insist(l.claiming, func() error { return l.linkStages(l.claiming, new(wire.Request)) }) // The first claim meets any error too.
}

// linkStages precedes a claim. It tells the cluster of the loop's earlier stages, once for each ID of its
// space, so that the stages after this one wait for those too. It leaves the ID in the claim.
func (l *loop) linkStages(ctx context.Context, claim *wire.Request) (err error) {
	if len(l.Stages) == 1 {
		return nil
	}
	if claim.Space, err = l.space.Session.SpaceID(ctx, l.space.Name); err != nil || claim.Space == l.linkedIn.Load() {
		return err
	}
	_, err = l.space.Session.Call(ctx, l.request(wire.OpLinkStage, claim.Space))
	if err == nil {
		l.linkedIn.Store(claim.Space)
	} else if errcode.Is(err, errcode.Version) || errcode.Is(err, errcode.Invalid) && l.space.Session.ClusterVersion() < wire.Version6 {
		return nil // The cluster is still being upgraded, and a node of 0.5 does not know the request.
	}
	return err
}

// awaitDone returns once the loop's campaign has begun and ended, whatever the cluster's trouble.
func (l *loop) awaitDone(ctx context.Context) error {
	firstJobsBy := time.Now().Add(firstJobWait)
	if l.getsNoFirstJob() {
		l.noteIfBegun(l.unclaimed)
	}
	for {
		err := l.insist(ctx, func() error { return l.awaitVerdict(ctx, firstJobsBy) })
		if l.space.givesMoreTime(err, &firstJobsBy) || errors.Is(err, campaign.ErrNoJobs) && l.staysWithoutJobs() && pace.Sleep(ctx, joblessPause) {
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
		l.linkFirst()
		firstJobsBy = time.Now().Add(firstJobWait)
	}
}

// getsNoFirstJob waits for the loop's first claim, and for longer if the cluster is slow. The questions that
// follow otherwise go to every shard, and a booting fleet that asked them all would slow the cluster further.
func (l *loop) getsNoFirstJob() bool {
	began := clock()
	_, _ = l.space.Session.SpaceID(l.unclaimed, l.space.Name) // The claim meets any error too.
	return pace.Sleep(l.unclaimed, firstClaimWait+firstClaimTrips*min(clock()-began, longestTrip))
}

// awaitVerdict asks again at the loop's first claim, which proves that its stage has begun.
func (l *loop) awaitVerdict(ctx context.Context, firstJobsBy time.Time) error {
	if l.unclaimed.Err() == nil {
		if err := l.judge(l.unclaimed, firstJobsBy, false); l.unclaimed.Err() == nil || ctx.Err() != nil {
			return err
		}
	}
	return l.judge(ctx, firstJobsBy, true)
}

// judge waits for the verdict on the loop's campaign.
func (l *loop) judge(ctx context.Context, firstJobsBy time.Time, hasClaimed bool) error {
	judging := expectingJobs(firstJobsBy)
	judging.HasClaimed = hasClaimed
	_, err := l.space.judge(ctx, 0, &l.Campaign, judging)
	return err
}

// noteIfBegun is for a loop that has got no job at its start. If others have them, emptying the space ends this loop too.
func (l *loop) noteIfBegun(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, censusWait) // a fleet's counts may be long searches
	defer cancel()
	count := &wire.Request{Op: wire.OpCount, Pattern: l.jobs.Encoded}
	if reply, err := l.space.Call(ctx, count); err == nil && (reply.Count+reply.Claimed+reply.Parked > 0 || reply.Past == wire.PastSome) {
		l.begunIn.CompareAndSwap(0, count.Space)
	}
}

// begunInOldSpace reports whether the space has been emptied since the loop's campaign began.
func (l *loop) begunInOldSpace(ctx context.Context) bool {
	id, err := l.space.Session.SpaceID(ctx, l.space.Name)
	old := l.begunIn.Load()
	return err == nil && old != 0 && old != id
}

// endAtLimit returns why a loop that runs until done has ended, once it has run its limit of jobs or has notice. Its own may have been the last.
func (l *loop) endAtLimit() error {
	ctx, cancel := context.WithTimeout(l.working, censusWait)
	defer cancel()
	for _, stage := range l.Stages {
		counts, err := l.space.Call(ctx, &wire.Request{Op: wire.OpCount, Pattern: stage.Encoded})
		if err != nil || counts.Count+counts.Claimed > 0 {
			return ErrLimit
		}
	}
	if err := l.judge(ctx, time.Now().Add(firstJobWait), l.begunIn.Load() != 0); !l.passing(err) {
		return cmp.Or(err, errDone)
	}
	return ErrLimit
}
