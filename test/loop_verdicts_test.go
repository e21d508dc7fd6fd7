package test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
)

func TestAWorkerThatFinishesTheCampaignAfterItsNoticeSucceeds(t *testing.T) {
	for jobs, want := range map[int]error{1: nil, 2: sl.ErrTimeout} {
		t.Run("", func(t *testing.T) {
			s := newSpace(t, nil)
			require.NoError(t, s.OutMany(s.ctx, manyJobs(jobs)))
			unnoticed, giveNotice := context.WithCancel(s.ctx)
			defer giveNotice()
			err := s.Work(unnoticed, intJobs, func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
				giveNotice()
				<-sl.Notice(ctx)
				return effectsOf(job), nil
			}, sl.UntilDone(), sl.WithGrace(time.Hour))
			require.ErrorIs(t, err, want)
		})
	}
}

func TestAFailingSpaceHoldsUpNoOther(t *testing.T) {
	good, bad := twoSpaces(t, 0)
	good.out(job(-1)...)
	dropped := make(chan struct{})
	remote := good.another(sl.WithLog(func(message string) {
		if strings.Contains(message, "no longer served") {
			close(dropped)
		}
	}))
	ctx, stop := context.WithTimeout(good.ctx, 45*time.Second)
	defer stop()
	err := remote.Work(ctx, intJobs, func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
		if job[1] != int64(-1) {
			return sl.Effects{}, errors.New("no such model")
		}
		// This job of the good space runs until the other has been given up.
		if err := bad.OutMany(ctx, manyJobs(10)); err != nil {
			return sl.Effects{}, err
		}
		return effectsOf(job), awaitClosed(ctx, dropped)
	}, sl.WithSpaces(good.name, bad.name), sl.WithSlots(2), sl.UntilDone())
	require.ErrorIs(t, err, sl.ErrWorkerBroken)
	good.requireCounts(results, sl.Counts{Waiting: 1})
}

func TestARetryIsNotLeftToAWorkerThatItsBagKeepsOut(t *testing.T) {
	s := newSpace(t, nil)
	_, err := s.SetBag(s.ctx, intJobs, sl.BagSettings{RequireTag: new("v2")})
	require.NoError(t, err)
	s.out(job(0)...)
	refused := make(chan struct{})
	noteRefusal := sync.OnceFunc(func() { close(refused) })
	s.another(sl.WithLog(func(string) { noteRefusal() })).startWorker(intJobs, succeed, sl.WithTag("v1"))
	require.NoError(t, awaitClosed(s.ctx, refused))
	ctx, stop := context.WithTimeout(s.ctx, 45*time.Second) // The wait for another worker lasts a minute.
	defer stop()
	require.NoError(t, s.Work(ctx, intJobs, func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
		if sl.ClaimOf(ctx).Failures == 0 {
			return sl.Effects{}, errors.New("bad luck")
		}
		return effectsOf(job), nil
	}, sl.WithTag("v2"), sl.UntilDone()))
}

func TestAWorkerSaysWhichReadItsJobsWaitFor(t *testing.T) {
	singlyAndInBatches(t, func(t *testing.T, size int) {
		s := newSpace(t, nil)
		s.out(job(7)...)
		s.out("receptor", "1iep")
		said := make(chan string, 10)
		reads := sl.WithReads(sl.Pattern{"receptor", sl.String}, sl.Pattern{"parm", sl.Field(1)})
		ended, remote := make(chan error, 1), s.another(sl.WithLog(func(message string) { said <- message }))
		go func() { ended <- remote.workAs(s.ctx, size, finishClaim, reads, sl.UntilDone()) }()
		require.Equal(t, `jobs wait to start until these reads have a match: ("parm", 7)`, receive(s, said))
		s.out("parm", 7)
		require.NoError(t, <-ended)
	})
}
