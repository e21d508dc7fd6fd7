package test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	sl "github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/admin"
)

var (
	intJobs   = sl.Pattern{"job", sl.Int}
	errPoison = errors.New("poison")
)

func succeed(_ context.Context, job sl.Tuple) (sl.Effects, error) { return effectsOf(job), nil }

func TestABrokenWorkerStopsAndSparesTheJobs(t *testing.T) {
	t.Parallel()
	for name, tries := range map[string]int{"one try": 1, "five tries": 5} {
		t.Run(name, func(t *testing.T) {
			s := newSpace(t, nil)
			require.NoError(t, s.OutMany(s.ctx, manyJobs(12)))
			for range 3 { // as when a supervisor starts it again
				err := s.Work(s.ctx, intJobs, func(context.Context, sl.Tuple) (sl.Effects, error) {
					return sl.Effects{}, errPoison
				}, sl.WithTries(tries), sl.UntilDone())
				require.ErrorIs(t, err, sl.ErrWorkerBroken)
				require.ErrorContains(t, err, "poison")
				s.requireAllBack(intJobs, 12)
			}
			require.NoError(t, s.Work(s.ctx, intJobs, succeed, sl.UntilDone()))
			s.requireDoneOnce(12)
		})
	}
}

func TestABrokenWorkerLeavesALoneJobToAWorkerThatWaits(t *testing.T) {
	const slots = 8
	s := newSpace(t, nil)
	ctx, stop := context.WithCancel(s.ctx)
	defer stop()
	var workers errgroup.Group
	workers.Go(func() error {
		return s.Work(ctx, intJobs, func(context.Context, sl.Tuple) (sl.Effects, error) { return sl.Effects{}, errPoison }, sl.WithSlots(slots))
	})
	s.awaitWaiters(1)
	workers.Go(func() error { return s.Work(ctx, intJobs, succeed) })
	s.awaitWaiters(2)
	s.out("job", 0)
	require.NoError(t, s.Wait(s.ctx, intJobs))
	stop()
	require.NoError(t, workers.Wait())
	s.requireDoneOnce(1)
}

// awaitWaiters waits until this many requests are blocked on one pattern of the space.
func (s *space) awaitWaiters(count uint64) {
	info, err := s.CreateSpace(s.ctx, s.name, nil) // it exists
	require.NoError(s.t, err)
	require.Eventually(s.t, func() bool {
		bags, _ := s.Bags(s.ctx)
		return slices.ContainsFunc(bags.Blocked, func(b admin.Blocked) bool { return b.Space == info.ID && b.Waiters == count })
	}, maxWait, 10*time.Millisecond)
}

func TestALoneWorkerParksARunOfBadJobsThatComesFirst(t *testing.T) {
	s := newSpace(t, nil)
	for id := range 40 {
		s.out("job", -1-id)
	}
	require.NoError(t, s.OutMany(s.ctx, manyJobs(5)))
	require.NoError(t, s.Work(s.ctx, intJobs, func(_ context.Context, job sl.Tuple) (sl.Effects, error) {
		if job.Int(1) < 0 {
			return sl.Effects{}, errPoison
		}
		return effectsOf(job), nil
	}, sl.UntilDone(), sl.AllowParked()))
	s.requireDoneOnce(5)
	s.requireCounts(intJobs, sl.Counts{Parked: 40})
}

func TestWorkUntilDoneWaitsForAFirstJob(t *testing.T) {
	s := newSpace(t, nil)
	err := s.Work(s.ctx, intJobs, succeed, sl.UntilDone(), sl.WithIdleLimit(500*time.Millisecond))
	require.ErrorIs(t, err, sl.ErrTimeout, "an empty space is no finished campaign")
	ended := make(chan error)
	go func() { ended <- s.Work(s.ctx, intJobs, succeed, sl.UntilDone()) }()
	require.NoError(t, s.OutMany(s.ctx, manyJobs(3)))
	require.NoError(t, <-ended)
	s.requireDoneOnce(3)
}

func TestWorkIsNotDoneWhileJobsOfTheOtherNumberTypeWait(t *testing.T) {
	s := newSpace(t, nil)
	s.out("job", 0)
	s.out("job", "text")
	require.NoError(t, s.Work(s.ctx, intJobs, succeed, sl.UntilDone()))
	s.out("job", 2.0)
	require.ErrorIs(t, s.Work(s.ctx, intJobs, succeed, sl.UntilDone()), sl.ErrJobsLeft)
	require.ErrorIs(t, s.CheckNoneLeft(s.ctx, sl.Pattern{"job", 2}), sl.ErrJobsLeft)
	require.NoError(t, s.CheckNoneLeft(s.ctx, sl.Pattern{"job", 3}))
	require.NoError(t, s.CheckNoneLeft(s.ctx, sl.Pattern{"job", sl.Float}))
}

func TestWorkIsNotDoneBesideADelayedJobOfTheOtherNumberType(t *testing.T) {
	s := newSpace(t, nil)
	s.out("job", 0)
	require.NoError(t, s.Out(s.ctx, sl.Tuple{"job", 2.0}, sl.WithDelay(time.Hour)))
	require.ErrorIs(t, s.Work(s.ctx, intJobs, succeed, sl.UntilDone()), sl.ErrJobsLeft)
}

func TestAHandlerCannotEndItsClaimButCanAbortTheLoop(t *testing.T) {
	s := newSpace(t, nil)
	s.out("job", 0)
	err := s.Work(s.ctx, intJobs, func(ctx context.Context, _ sl.Tuple) (sl.Effects, error) {
		require.ErrorIs(t, sl.ClaimOf(ctx).Release(ctx), sl.ErrInvalid)
		return sl.Effects{}, sl.Abort(errPoison)
	})
	require.ErrorIs(t, err, errPoison)
	require.Zero(t, s.claim(intJobs).Failures)
}

func TestConnectUsesTheEnvironmentsSpace(t *testing.T) {
	s := newSpaceAt(t, sharedAddrs(t), nil)
	t.Setenv("SHARDLINE_SPACE", s.name)
	client, err := sl.Connect(s.ctx, s.addrs)
	require.NoError(t, err)
	defer client.Close()
	require.NoError(t, client.Out(s.ctx, job(0)))
	s.requireCounts(intJobs, sl.Counts{Waiting: 1})
}

func TestAStageOutlastsTheStagesThatFeedIt(t *testing.T) {
	s := newSpace(t, nil)
	stage := func(name string) sl.Pattern { return sl.Pattern{name, sl.Int} }
	passTo := func(name string, step int64) sl.Handler {
		return func(_ context.Context, job sl.Tuple) (sl.Effects, error) {
			if job.Int(1) == 0 {
				return sl.Effects{Outs: []sl.Tuple{{"job", 0}}}, nil
			}
			return sl.Effects{Outs: []sl.Tuple{{name, job.Int(1) - step}}}, nil
		}
	}
	s.out("ping", 100) // it goes round in a circle before it becomes a job
	s.another().startWorker(stage("ping"), passTo("pong", 0))
	s.another().startWorker(stage("pong"), passTo("ping", 1))
	after := sl.After(stage("pong"), stage("ping"))
	require.ErrorIs(t, s.Work(s.ctx, intJobs, succeed, after), sl.ErrInvalid)
	var waiter errgroup.Group
	waiter.Go(func() error { return s.another().Work(s.ctx, intJobs, succeed, sl.UntilDone(), after) })
	require.NoError(t, s.Wait(s.ctx, intJobs, after))
	s.requireDoneOnce(1)
	require.NoError(t, waiter.Wait())
}

func failNegatives(_ context.Context, job sl.Tuple) (sl.Effects, error) {
	if job.Int(1) < 0 {
		return sl.Effects{}, errPoison
	}
	return effectsOf(job), nil
}

func TestBadUrgentJobsDoNotKeepAWorkerFromTheRest(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(20)))
	for id := range 10 {
		require.NoError(t, s.Out(s.ctx, job(-1-id), sl.WithPriority(5)))
	}
	require.NoError(t, s.Work(s.ctx, intJobs, failNegatives, sl.UntilDone(), sl.AllowParked(), sl.WithTries(2)))
	s.requireDoneOnce(20)
	s.requireCounts(intJobs, sl.Counts{Parked: 10})
}

func TestAWorkerTakesOverFromOneThatPassedOverBadJobs(t *testing.T) {
	const bad, good = 12, 10
	s := newSpace(t, nil)
	for id := range bad {
		s.out("job", -1-id)
	}
	require.NoError(t, s.OutMany(s.ctx, manyJobs(good)))
	ctx, stop := context.WithCancel(s.ctx)
	require.NoError(t, s.Work(ctx, intJobs, func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
		if job.Int(1) == good/2 {
			stop()
		}
		return failNegatives(ctx, job)
	}, sl.WithTries(1), sl.WithAhead(0)))
	stop()
	require.NoError(t, s.another().Work(s.ctx, intJobs, failNegatives, sl.UntilDone(), sl.AllowParked(), sl.WithTries(1)))
	s.requireDoneOnce(good)
	s.requireCounts(intJobs, sl.Counts{Parked: bad})
}

func TestAStoppedWorkerIsNotDone(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(2)))
	ctx, stop := context.WithCancel(s.ctx)
	err := s.Work(ctx, intJobs, func(ctx context.Context, _ sl.Tuple) (sl.Effects, error) {
		stop()
		return sl.Effects{}, ctx.Err()
	}, sl.UntilDone())
	require.ErrorIs(t, err, sl.ErrTimeout)
	require.ErrorIs(t, err, context.Canceled)
}
