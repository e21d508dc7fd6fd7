package test

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
)

func TestARestartedWorkersPanicsParkNothingWhileAnotherWorks(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(8)))
	healthy := s.another()
	held := healthy.claim(intJobs)
	for range 7 { // A job's fourth panic that counts would park it.
		for range 6 {
			require.Panics(t, func() {
				_ = s.Work(s.ctx, intJobs, func(context.Context, sl.Tuple) (sl.Effects, error) { panic("no GPU") }, sl.WithTries(1))
			})
		}
		var err error
		held, err = held.FinishAndTryClaim(s.ctx, effectsOf(held.Tuple))
		require.NoError(t, err)
		require.NotNil(t, held, "the good jobs were parked")
	}
	s.requireCounts(intJobs, sl.Counts{Claimed: 1})
}

func TestAMachineThatHangsUntilTheMaximumAgeIsJudged(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(12)))
	err := s.Work(s.ctx, intJobs, func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
		<-ctx.Done()
		return effectsOf(job), nil // as a program that traps its signal
	}, sl.WithMaxAge(200*time.Millisecond), sl.WithSlots(4), sl.WithTries(2), sl.UntilDone())
	require.ErrorIs(t, err, sl.ErrWorkerBroken)
	require.ErrorContains(t, err, "maximum age")
	s.requireAllBack(intJobs, 12)
}

func TestAJobThatFailsAloneKeepsTheRestOfItsBatch(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(48)))
	working, stop := context.WithCancel(s.ctx)
	defer stop()
	failedAlone := 0
	require.NoError(t, s.WorkBatches(working, intJobs, 16, func(_ context.Context, jobs []*sl.BatchJob) error {
		if len(jobs) == 1 && working.Err() == nil {
			failedAlone++
		} else if len(jobs) == 16 && failedAlone > 0 {
			stop()
		}
		return errors.New("not a molecule")
	}, sl.WithTries(1)))
	require.Equal(t, 16, failedAlone)
}

func TestAHandlerMayChangeItsJob(t *testing.T) {
	s := newSpace(t, nil)
	s.out("job", []byte{1})
	var observed sl.Tuple
	require.NoError(t, s.Work(s.ctx, sl.Pattern{"job", sl.Bytes}, func(_ context.Context, job sl.Tuple) (sl.Effects, error) {
		job[0], job[1].([]byte)[0] = "result", 2
		return sl.Effects{Outs: []sl.Tuple{job}}, nil
	}, sl.UntilDone(), sl.WithObserver(func(r sl.JobReport) { observed = r.Job })))
	require.Equal(t, sl.Tuple{"job", []byte{1}}, observed)
}

func TestFinishAndClaimFindsTheSlotsEarlierResults(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(200)))
	s.out("review", -1)
	own := s.claim(sl.Pattern{"review", sl.Int}, sl.WithReads(sl.Pattern{"score", sl.Field(1)}))
	var last any
	require.NoError(t, s.Work(s.ctx, intJobs, func(ctx context.Context, job sl.Tuple) (_ sl.Effects, err error) {
		if last != nil {
			own, err = own.FinishAndClaim(ctx, sl.Effects{Outs: []sl.Tuple{{"review", last}}})
			require.NoError(t, err)
			require.NotNil(t, own.Reads[0])
		}
		last = job[1]
		return sl.Effects{Outs: []sl.Tuple{{"score", last}}}, nil
	}, sl.UntilDone(), sl.WithAhead(50)))
}

func TestAHandlersGoexitEndsItsLoopAndLeavesNoClaim(t *testing.T) {
	for _, size := range []int{0, 4} {
		t.Run(fmt.Sprint("batches of ", size), func(t *testing.T) {
			s := newSpace(t, nil)
			require.NoError(t, s.OutMany(s.ctx, manyJobs(8)))
			handle := func(ctx context.Context) error {
				if sl.SlotOf(ctx) == 1 {
					runtime.Goexit()
				}
				<-ctx.Done()
				return ctx.Err()
			}
			var err error
			if size == 0 {
				err = s.Work(s.ctx, intJobs, func(ctx context.Context, _ sl.Tuple) (sl.Effects, error) { return sl.Effects{}, handle(ctx) }, sl.WithSlots(2))
			} else {
				err = s.WorkBatches(s.ctx, intJobs, size, func(ctx context.Context, _ []*sl.BatchJob) error { return handle(ctx) }, sl.WithSlots(2))
			}
			require.ErrorContains(t, err, "Goexit")
			s.requireAllBack(intJobs, 8)
		})
	}
}
