package test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
)

func TestAJobWhoseClaimRanOutDuringItsRereadDoesNotStart(t *testing.T) {
	s := newSpace(t, nil)
	s.out("param", "the first")
	s.out(job(0)...)
	var late lateJobs
	late.meanwhile = func() { late.line.deafFrom.Store(new("the first")) }
	outcome, remote := make(chan sl.Outcome, 4), s.another(sl.WithDialer(late.dial))
	remote.startWorker(intJobs, func(context.Context, sl.Tuple) (sl.Effects, error) {
		outcome <- sl.JobFinished
		return sl.Effects{}, nil
	}, sl.WithSlots(2), sl.WithLease(3*time.Second), sl.WithReads(sl.Pattern{"param", sl.String}),
		sl.WithObserver(func(r sl.JobReport) { outcome <- r.Outcome }))
	require.Eventually(t, late.line.deaf.Load, time.Minute, time.Millisecond)
	late.line.cut()
	s.claim(intJobs)
	late.line.mend()
	require.Equal(t, sl.JobLost, receive(s, outcome))
}

func TestAWorkerWithAMisspeltReadLeavesItsJobsToOthers(t *testing.T) {
	for name, slots := range map[string]int{"one slot": 1, "several": 3} {
		t.Run(name, func(t *testing.T) {
			s := newSpace(t, nil)
			s.out("receptor", "1iep")
			require.NoError(t, s.OutMany(s.ctx, manyJobs(slots)))
			misspelt := s.startAs(0, finishClaim, sl.WithReads(sl.Pattern{"recepter", sl.String}), sl.WithSlots(slots), sl.WithTries(1))
			s.awaitCounts(intJobs, sl.Counts{Claimed: int64(slots)})
			require.NoError(t, s.workAs(s.ctx, 0, finishClaim, sl.WithReads(sl.Pattern{"receptor", sl.String}), sl.UntilDone()))
			require.NoError(t, receive(s, misspelt))
		})
	}
}

// unanswered returns an address at which no node will ever answer.
func unanswered(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener.Addr().String()
}

func TestAHandlersOwnMistakeIsNotTheClustersTrouble(t *testing.T) {
	connect := func(ctx context.Context, addrs []string, opts ...sl.ConnectOption) error {
		brief, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
		defer cancel()
		_, err := sl.Connect(brief, addrs, opts...)
		return err
	}
	for name, c := range map[string]struct {
		fail      func(context.Context, *space) error
		is        error
		isExcused bool
	}{
		"a wrong address": {is: sl.ErrUnavailable, fail: func(ctx context.Context, _ *space) error { return connect(ctx, []string{unanswered(t)}) }},
		"the worker's nodes": {is: sl.ErrUnavailable, isExcused: true, fail: func(ctx context.Context, _ *space) error {
			return connect(ctx, sharedAddrs(t), sl.WithDialer((&line{down: true}).dial))
		}},
		"a setting's deadline": {is: sl.ErrOutcomeUnknown, fail: func(ctx context.Context, s *space) (err error) {
			for wait := 10 * time.Microsecond; !errors.Is(err, sl.ErrOutcomeUnknown) && ctx.Err() == nil; wait = (wait + 10*time.Microsecond) % (5 * time.Millisecond) {
				brief, cancel := context.WithTimeout(ctx, wait)
				_, err = s.Unpause(brief, sl.Pattern{"other", sl.Int})
				cancel()
			}
			return err
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSpace(t, nil)
			s.out(job(0)...)
			var failures []int
			require.NoError(t, s.Work(s.ctx, intJobs, func(ctx context.Context, _ sl.Tuple) (_ sl.Effects, err error) {
				if failures = append(failures, sl.ClaimOf(ctx).Failures); len(failures) == 1 {
					err = c.fail(ctx, s)
					require.ErrorIs(t, err, c.is)
				}
				return sl.Effects{}, err
			}, sl.UntilDone()))
			require.Equal(t, c.isExcused, failures[1] == 0)
		})
	}
}

func TestARunThatCannotBeInterruptedIsJudgedAtItsMaximumAge(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(12)))
	reports, unstuck, ended := make(chan sl.JobReport, 12), make(chan struct{}), make(chan error, 1)
	working, stop := context.WithCancel(s.ctx)
	defer stop()
	go func() {
		ended <- s.another().Work(working, intJobs, func(_ context.Context, job sl.Tuple) (sl.Effects, error) {
			<-unstuck
			return effectsOf(job), nil
		}, sl.WithMaxAge(200*time.Millisecond), sl.WithSlots(2), sl.WithTries(1), sl.WithObserver(func(r sl.JobReport) { reports <- r }))
	}()
	for range 2 {
		report := receive(s, reports)
		require.Equal(t, sl.JobReleased, report.Outcome)
		require.ErrorContains(t, report.Err, "maximum age")
	}
	stop()
	close(unstuck)
	require.NoError(t, receive(s, ended))
	require.Empty(t, reports)
	s.awaitCounts(intJobs, sl.Counts{Waiting: 12})
}

// nameEarlierStage has a worker name a stage for intJobs, run one job and go.
func (s *space) nameEarlierStage(stage sl.Pattern) {
	s.out(job(0)...)
	working, stop := context.WithCancel(s.ctx)
	defer stop()
	var ran atomic.Bool
	_ = s.workAs(working, 0, func(context.Context, *sl.Claim) (sl.Effects, error) {
		ran.Store(true)
		stop()
		return sl.Effects{}, nil
	}, sl.UntilDone(), sl.After(stage))
	require.True(s.t, ran.Load())
}

func TestALoopIsJudgedByTheStagesThatOtherWorkersHaveNamed(t *testing.T) {
	s := newSpace(t, nil)
	filters := sl.Pattern{"filter", sl.Int}
	s.out("filter", 1)
	s.nameEarlierStage(filters)
	require.NoError(t, s.Work(s.ctx, filters, func(context.Context, sl.Tuple) (sl.Effects, error) {
		return sl.Effects{}, errors.New("a bad job")
	}, sl.UntilDone(), sl.WithTries(1), sl.AllowParked()))
	require.ErrorIs(t, s.workAs(s.ctx, 0, finishClaim, sl.UntilDone()), sl.ErrParked)
	s.out("other", 1)
	_, err := s.In(s.ctx, sl.Pattern{"other", sl.Int})
	require.NoError(t, err)
	require.ErrorIs(t, s.workAs(s.ctx, 0, finishClaim, sl.UntilDone(), sl.After(sl.Pattern{"other", sl.Int})), sl.ErrParked)
}

func TestAWaitNamesAWrongEarlierStage(t *testing.T) {
	s := newSpace(t, nil)
	s.out("box", 20)
	s.nameEarlierStage(sl.Pattern{"box", sl.Int})
	s.out(job(1)...)
	worker := s.startAs(0, finishClaim)
	s.awaitCounts(intJobs, sl.Counts{})

	said, ended := make(chan string, 10), make(chan error, 1)
	waiter := s.another(sl.WithLog(func(message string) { said <- message }))
	go func() { ended <- waiter.Wait(s.ctx, intJobs) }()
	require.Equal(t, `also waiting for the earlier stages that workers have named: ("box", ?int)`, receive(s, said))
	require.Empty(t, ended)
	require.Empty(t, worker)
	_, err := s.In(s.ctx, sl.Pattern{"box", sl.Int})
	require.NoError(t, err)
	require.NoError(t, receive(s, ended))
	require.NoError(t, receive(s, worker))
}
