package test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	sl "github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// Results and the tally have three fields, so that no pattern for jobs matches them.
var (
	results = sl.Pattern{"result", sl.Int, true}
	tally   = sl.Pattern{"tally", sl.Int, true}
)

func effectsOf(job sl.Tuple) sl.Effects {
	return sl.Effects{
		Outs:    []sl.Tuple{{"result", job[1], true}},
		Updates: []sl.Update{sl.Add(tally, 1, 1).OrCreate(sl.Tuple{"tally", 0, true})},
	}
}

// requireDoneOnce checks the effects of jobs 0 to count-1.
func (s *space) requireDoneOnce(count int) {
	s.t.Helper()
	var done []sl.Tuple
	for _, result := range s.scan(results) {
		done = append(done, sl.Tuple{"job", result[1]})
	}
	slices.SortFunc(done, func(a, b sl.Tuple) int { return int(a.Int(1) - b.Int(1)) })
	require.Equal(s.t, manyJobs(count), done)
	require.Equal(s.t, []sl.Tuple{{"tally", int64(count), true}}, s.scan(tally))
}

func TestFinishCountsOnce(t *testing.T) {
	routes(t, func(t *testing.T, s *space, jobs sl.Pattern) {
		s.out("job", 0)
		claim := s.claim(jobs)
		require.Equal(t, job(0), claim.Tuple)
		s.requireCounts(jobs, sl.Counts{Claimed: 1})
		require.Empty(t, s.scan(jobs))
		require.ErrorIs(t, s.Wait(s.briefly(), jobs), sl.ErrTimeout)

		err := claim.Finish(s.ctx, sl.Effects{Updates: []sl.Update{sl.Add(tally, 1, 1)}})
		require.ErrorIs(t, err, sl.ErrInvalid, "an update that could wait")
		require.NoError(t, claim.Renew(s.ctx))
		for range 2 {
			require.NoError(t, claim.Finish(s.ctx, effectsOf(claim.Tuple), sl.WithID("finish")))
		}
		require.ErrorIs(t, claim.Finish(s.ctx, effectsOf(claim.Tuple)), sl.ErrClaimLost)
		require.ErrorIs(t, claim.Release(s.ctx), sl.ErrClaimLost)
		require.NoError(t, s.Wait(s.ctx, jobs))
		s.requireDoneOnce(1)
	})
}

// Every so often the node sends a worker to look at other shards, which here have no jobs.
func TestFinishAndTryClaimEndsOnlyWithItsShardsJobs(t *testing.T) {
	s := newSpace(t, map[string]int{"job": 1})
	jobs := sl.Pattern{"job", sl.Int}
	require.NoError(t, s.OutMany(s.ctx, slices.Repeat([]sl.Tuple{job(7)}, 600)))
	for claim := s.claim(jobs); claim != nil; {
		var err error
		claim, err = claim.FinishAndTryClaim(s.ctx, sl.Effects{})
		require.NoError(t, err)
	}
	s.requireCounts(jobs, sl.Counts{})
}

func TestFinishAndClaimWalksTheBag(t *testing.T) {
	routes(t, func(t *testing.T, s *space, jobs sl.Pattern) {
		require.NoError(t, s.OutMany(s.ctx, manyJobs(20)))
		claim := s.claim(jobs)
		for range 19 {
			next, err := claim.FinishAndClaim(s.ctx, effectsOf(claim.Tuple))
			require.NoError(t, err)
			require.NotNil(t, next)
			claim = next
		}
		ctx, cancel := context.WithCancel(s.ctx)
		go func() { _ = s.Wait(s.ctx, jobs); cancel() }()
		next, err := claim.FinishAndClaim(ctx, effectsOf(claim.Tuple))
		require.NoError(t, err, "the finish succeeded")
		require.Nil(t, next)
		s.requireDoneOnce(20)

		s.out("job", 20)
		_, err = claim.FinishAndClaim(s.ctx, effectsOf(claim.Tuple))
		require.ErrorIs(t, err, sl.ErrClaimLost)
		s.requireCounts(jobs, sl.Counts{Waiting: 1})
	})
}

func TestFailuresParkAJobAndRequeueRevivesIt(t *testing.T) {
	routes(t, func(t *testing.T, s *space, jobs sl.Pattern) {
		s.out("job", 0)
		require.NoError(t, s.claim(jobs).Release(s.ctx))
		for try := range 2 {
			claim := s.claim(jobs, sl.WithTries(2))
			require.Equal(t, try, claim.Failures)
			parked, err := claim.Fail(s.ctx, "x"+strings.Repeat("é", limits.ErrorBytes))
			require.NoError(t, err)
			require.Equal(t, try == 1, parked)
		}
		s.requireCounts(jobs, sl.Counts{Parked: 1})
		require.ErrorIs(t, s.Wait(s.ctx, jobs), sl.ErrParked)
		var parked []sl.ParkedJob
		for job, err := range s.ScanParked(s.ctx, jobs) {
			require.NoError(t, err)
			parked = append(parked, job)
		}
		require.Equal(t, []sl.ParkedJob{{Tuple: job(0), Failures: 2, Error: "x" + strings.Repeat("é", limits.ErrorBytes/2-1)}}, parked)

		moved, err := s.Requeue(s.ctx, jobs)
		require.NoError(t, err)
		require.Equal(t, 1, moved)
		require.Zero(t, s.claim(jobs).Failures)
	})
}

func TestClaimManyAndNamedClaims(t *testing.T) {
	routes(t, func(t *testing.T, s *space, jobs sl.Pattern) {
		require.NoError(t, s.OutMany(s.ctx, manyJobs(10)))
		first, again := s.claim(jobs, sl.WithID("mine")), s.another().claim(jobs, sl.WithID("mine"))
		require.Equal(t, first.ID(), again.ID())
		claims := []*sl.Claim{again}
		for len(claims) < 10 {
			more, err := s.ClaimMany(s.ctx, jobs, 4)
			require.NoError(t, err)
			require.LessOrEqual(t, len(more), 4)
			claims = append(claims, more...)
		}
		for _, claim := range claims {
			require.NoError(t, claim.Finish(s.ctx, effectsOf(claim.Tuple)))
		}
		s.requireDoneOnce(10)
	})
}

func TestClaimsEndOnlyByTheirTerms(t *testing.T) {
	s := newSpace(t, nil)
	lease := sl.WithLease(limits.MinLease)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(4)))
	live := s.claim(sl.Pattern(job(0)), lease)
	dying, line := s.mortal()
	lost := []*sl.Claim{
		dying.claim(sl.Pattern(job(1)), lease),
		s.claim(sl.Pattern(job(2)), lease, sl.Detached()),
		s.claim(sl.Pattern(job(3)), lease, sl.WithMaxAge(3*limits.MinLease)),
	}
	line.cut()
	for _, claim := range lost {
		require.Equal(t, 1, s.claim(sl.Pattern(claim.Tuple)).Failures)
		late, err := s.ResumeClaim(claim.ID())
		require.NoError(t, err)
		require.ErrorIs(t, late.Finish(s.ctx, effectsOf(claim.Tuple)), sl.ErrClaimLost)
	}
	require.NoError(t, live.Finish(s.ctx, effectsOf(live.Tuple)), "a connected worker outlasts three leases")
	s.requireDoneOnce(1)
}

func TestClosingReleasesClaimsThatWereNotHandedOn(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(3)))
	closing, lease := s.another(), sl.WithLease(time.Hour)
	closing.claim(intJobs, lease)
	closing.claim(intJobs, lease, sl.Detached())
	handedOn, err := s.ResumeClaim(closing.claim(intJobs, lease).ID())
	require.NoError(t, err)
	require.NoError(t, closing.Close())
	s.requireCounts(intJobs, sl.Counts{Waiting: 1, Claimed: 2})
	require.Zero(t, s.claim(sl.Pattern(job(0))).Failures)
	require.NoError(t, handedOn.Finish(s.ctx, sl.Effects{}))
}

func TestAnotherClientFinishesADetachedClaim(t *testing.T) {
	s := newSpace(t, nil)
	s.out("job", 0)
	first := s.another()
	id := first.claim(sl.Pattern{"job", sl.Int}, sl.Detached(), sl.WithLease(time.Hour)).ID()
	require.NoError(t, first.Close())
	claim, err := s.ResumeClaim(id)
	require.NoError(t, err)
	require.NoError(t, claim.Renew(s.ctx))
	_, err = claim.FinishAndClaim(s.ctx, effectsOf(job(0)))
	require.ErrorIs(t, err, sl.ErrInvalid)
	require.NoError(t, claim.Finish(s.ctx, effectsOf(job(0))))
	s.requireDoneOnce(1)
}

func TestWorkDoesGoodJobsAndParksBadOnes(t *testing.T) {
	routes(t, func(t *testing.T, s *space, jobs sl.Pattern) {
		require.NoError(t, s.OutMany(s.ctx, manyJobs(32)))
		ctx, stop := context.WithCancel(s.ctx)
		defer stop()
		var workers errgroup.Group
		for range 3 {
			workers.Go(func() error {
				return s.Work(ctx, jobs, func(_ context.Context, job sl.Tuple) (sl.Effects, error) {
					switch job.Int(1) {
					case 30:
						return sl.Effects{}, errors.New("poison")
					case 31:
						return sl.Effects{Outs: []sl.Tuple{{"result", sl.Int}}}, nil
					}
					return effectsOf(job), nil
				}, sl.WithTries(2))
			})
		}
		require.ErrorIs(t, s.Wait(s.ctx, jobs), sl.ErrParked)
		stop()
		require.NoError(t, workers.Wait())
		s.requireDoneOnce(30)
		s.requireCounts(jobs, sl.Counts{Parked: 2})
	})
}

func TestWorkLeavesNoClaimBehind(t *testing.T) {
	s := newSpace(t, nil)
	jobs := sl.Pattern{"job", sl.Int}
	s.out("job", 0)
	require.PanicsWithValue(t, "boom", func() {
		_ = s.Work(s.ctx, jobs, func(context.Context, sl.Tuple) (sl.Effects, error) { panic("boom") })
	})
	s.requireCounts(jobs, sl.Counts{Waiting: 1})

	for _, finishes := range []bool{false, true} {
		ctx, stop := context.WithCancel(s.ctx)
		require.NoError(t, s.Work(ctx, jobs, func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
			stop()
			if finishes {
				return effectsOf(job), nil
			}
			return sl.Effects{}, ctx.Err()
		}, sl.WithTries(2)))
	}
	s.requireCounts(jobs, sl.Counts{})
	s.requireDoneOnce(1)
}

// endsWhen is a context that has ended once a condition holds.
type endsWhen struct {
	context.Context
	holds func() bool
}

func (c endsWhen) Err() error {
	if c.holds() {
		return context.Canceled
	}
	return nil
}

func TestARequeueThatStopsPartwayDoesNotSayThatNothingChanged(t *testing.T) {
	s := newSpace(t, nil)
	all := sl.Pattern{sl.String, sl.Any}
	for _, field := range []any{1, 1.5} { // one request moves jobs with the same types
		s.out("job", field)
		_, err := s.claim(all, sl.WithTries(1)).Fail(s.ctx, "poison")
		require.NoError(t, err)
	}
	other := s.another()
	moved, err := s.Requeue(endsWhen{s.ctx, func() bool { return len(other.scan(all)) > 0 }}, all)
	require.Equal(t, 1, moved)
	require.ErrorIs(t, err, sl.ErrOutcomeUnknown)
	require.ErrorIs(t, err, context.Canceled)
	require.NotErrorIs(t, err, sl.ErrTimeout)
}
