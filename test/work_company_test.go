package test

import (
	"context"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/client/losses"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A job's fate does not depend on the jobs and spaces beside it.

// soon bounds a call that would otherwise hang.
func (s *space) soon() context.Context {
	ctx, cancel := context.WithTimeout(s.ctx, 30*time.Second)
	s.t.Cleanup(cancel)
	return ctx
}

func TestTheHalvesOfABatchGetUnchangedJobsAndReads(t *testing.T) {
	s := newSpace(t, nil)
	s.out("param", []byte{7})
	for id := range 8 {
		s.out("job", id, []byte{1})
	}
	require.NoError(t, s.WorkBatches(s.ctx, sl.Pattern{"job", sl.Int, sl.Bytes}, 8, func(ctx context.Context, jobs []*sl.BatchJob) error {
		for _, job := range jobs {
			assert.Equal(t, sl.Tuple{"job", job.Tuple[1], []byte{1}}, job.Tuple)
			assert.Equal(t, sl.Tuple{"param", []byte{7}}, job.Reads[0])
		}
		for _, job := range jobs {
			job.Tuple[0], job.Tuple[2].([]byte)[0] = "changed", 0
			job.Reads[0][0], job.Reads[0][1].([]byte)[0] = "changed", 0
		}
		if hasJob(jobs, 7) {
			return errPoison
		}
		return new(batchLog).succeed(ctx, jobs)
	}, sl.WithReads(sl.Pattern{"param", sl.Bytes}), sl.WithTries(1), sl.UntilDone(), sl.AllowParked()))
	s.requireDoneOnce(7)
}

func TestABatchHasNoClaimOfItsOwn(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(2)))
	require.NoError(t, s.WorkBatches(s.ctx, intJobs, 2, func(ctx context.Context, _ []*sl.BatchJob) error {
		assert.Nil(t, sl.ClaimOf(ctx))
		return nil
	}, sl.UntilDone()))
}

func TestFinishAndTryClaimDoesNotWaitForAPausedBag(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(2)))
	claim, ctx := s.claim(intJobs), s.soon()
	_, err := s.Pause(ctx, intJobs)
	require.NoError(t, err)
	next, err := claim.FinishAndTryClaim(ctx, effectsOf(claim.Tuple))
	require.NoError(t, err)
	require.NoError(t, ctx.Err())
	require.Nil(t, next)
}

var ownParam = sl.WithReads(sl.Pattern{"param", sl.Field(1)})

// workAs runs handle in a plain loop if size is 0, and otherwise for each job of a batch.
func (s *space) workAs(ctx context.Context, size int, handle func(context.Context, *sl.Claim) (sl.Effects, error), opts ...sl.Option) error {
	if size == 0 {
		return s.Work(ctx, intJobs, func(ctx context.Context, _ sl.Tuple) (sl.Effects, error) { return handle(ctx, sl.ClaimOf(ctx)) }, opts...)
	}
	return s.WorkBatches(ctx, intJobs, size, func(ctx context.Context, jobs []*sl.BatchJob) error {
		for _, job := range jobs {
			job.Effects, job.Err = handle(ctx, job.Claim)
		}
		return nil
	}, opts...)
}

// startAs is workAs until done, in the background.
func (s *space) startAs(size int, handle func(context.Context, *sl.Claim) (sl.Effects, error), opts ...sl.Option) <-chan error {
	ended, other := make(chan error, 1), s.another()
	go func() { ended <- other.workAs(s.ctx, size, handle, append(opts, sl.UntilDone())...) }()
	return ended
}

func finishClaim(_ context.Context, job *sl.Claim) (sl.Effects, error) {
	return effectsOf(job.Tuple), nil
}

func singlyAndInBatches(t *testing.T, test func(t *testing.T, size int)) {
	t.Parallel()
	t.Run("singly", func(t *testing.T) { test(t, 0) })
	t.Run("in batches", func(t *testing.T) { test(t, 4) })
}

func TestAJobThatWaitedForOneReadGetsTheOthersAfresh(t *testing.T) {
	singlyAndInBatches(t, func(t *testing.T, size int) {
		s := newSpace(t, nil)
		s.out("cutoff", 1)
		s.out(job(0)...)
		ended := s.startAs(size, func(_ context.Context, job *sl.Claim) (sl.Effects, error) {
			assert.EqualValues(t, 2, job.Reads[0].Int(1))
			return sl.Effects{}, nil
		}, sl.WithReads(sl.Pattern{"cutoff", sl.Int}, sl.Pattern{"model"}), sl.WithBatchWait(0))
		s.awaitCounts(intJobs, sl.Counts{Claimed: 1})
		_, err := s.In(s.ctx, sl.Pattern{"cutoff", 1})
		require.NoError(t, err)
		s.out("cutoff", 2)
		time.Sleep(2100 * time.Millisecond) // Reads may be two seconds old.
		s.out("model")
		require.NoError(t, <-ended)
	})
}

func TestAMissingReadHoldsUpNoOtherJobOfItsBatch(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, append(manyJobs(3), sl.Tuple{"param", 1}, sl.Tuple{"param", 2})))
	ended := s.startAs(3, finishClaim, ownParam)
	s.awaitCounts(results, sl.Counts{Waiting: 2})
	s.out("param", 0)
	require.NoError(t, <-ended)
	s.requireDoneOnce(3)
}

func TestWholeBatchesWithoutReadsHoldUpNoOthers(t *testing.T) {
	const all, lacking = 30, 12
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(all)))
	for id := lacking; id < all; id++ {
		s.out("param", id)
	}
	ended := s.startAs(5, finishClaim, ownParam, sl.WithBatchWait(0))
	s.awaitCounts(results, sl.Counts{Waiting: all - lacking})
	for id := 1; id < lacking; id++ {
		s.out("param", id)
	}
	s.awaitCounts(results, sl.Counts{Waiting: all - 1})
	s.out("param", 0)
	require.NoError(t, <-ended)
	s.requireDoneOnce(all)
}

func TestFewBatchesWaitForTheirReadsAndAllGoBack(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(100)))
	ctx, stop := context.WithCancel(s.ctx)
	defer stop()
	ended := make(chan error, 1)
	go func() { ended <- s.WorkBatches(ctx, intJobs, 2, new(batchLog).succeed, ownParam) }()
	s.awaitCounts(intJobs, sl.Counts{Waiting: 68, Claimed: 32})
	stop()
	require.NoError(t, <-ended)
	counts, err := s.Count(s.ctx, intJobs)
	require.NoError(t, err)
	require.EqualValues(t, 100, counts.Waiting)
}

func TestEachJobOfAStoppedBatchHasARecord(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(3)))
	ctx, stop := context.WithCancel(s.ctx)
	defer stop()
	require.NoError(t, s.WorkBatches(ctx, intJobs, 3, func(ctx context.Context, _ []*sl.BatchJob) error {
		stop()
		return ctx.Err()
	}, sl.WithRecord()))
	var records [][]any
	for try, err := range s.History(s.ctx, intJobs) {
		require.NoError(t, err)
		records = append(records, []any{try.Job[1], try.Ending, try.Batch})
	}
	require.ElementsMatch(t, [][]any{{int64(0), "released", 3}, {int64(1), "released", 3}, {int64(2), "released", 3}}, records)
}

func TestARecordLeavesOutTheWaitForARead(t *testing.T) {
	singlyAndInBatches(t, func(t *testing.T, size int) {
		s := newSpace(t, nil)
		s.out(job(0)...)
		ended := s.startAs(size, finishClaim, ownParam, sl.WithBatchWait(0), sl.WithRecord())
		s.awaitCounts(intJobs, sl.Counts{Claimed: 1})
		written := time.Now().Truncate(time.Microsecond)
		s.out("param", 0)
		require.NoError(t, <-ended)
		tries, err := s.Slowest(s.ctx, intJobs, 1)
		require.NoError(t, err)
		require.False(t, tries[0].Started.Before(written))
	})
}

func TestAMissingReadHoldsUpNoOtherSpace(t *testing.T) {
	singlyAndInBatches(t, func(t *testing.T, size int) {
		a, b := twoSpaces(t, 0)
		a.out(job(0)...)
		ended := a.startAs(size, finishClaim, ownParam, sl.WithSpaces(a.name, b.name))
		a.awaitCounts(intJobs, sl.Counts{Claimed: 1})
		b.out("param", 0)
		b.out(job(0)...)
		b.awaitCounts(results, sl.Counts{Waiting: 1})
		a.out("param", 0)
		require.NoError(t, <-ended)
		a.requireDoneOnce(1)
	})
}

func TestARemovedJobStopsWaitingForItsRead(t *testing.T) {
	singlyAndInBatches(t, func(t *testing.T, size int) {
		s := newSpace(t, nil)
		s.out(job(0)...)
		ended := s.startAs(size, finishClaim, ownParam, sl.WithBatchWait(0))
		s.awaitCounts(intJobs, sl.Counts{Claimed: 1})
		_, err := s.Pause(s.ctx, intJobs)
		require.NoError(t, err)
		_, err = s.TakeBack(s.ctx, s.held(intJobs)...)
		require.NoError(t, err)
		_, err = s.In(s.ctx, intJobs)
		require.NoError(t, err)
		require.NoError(t, <-ended)
		require.NoError(t, s.ctx.Err())
	})
}

func TestAJobSeesItsSlotsEarlierJobsHoweverItReads(t *testing.T) {
	const each = 60
	a, b := twoSpaces(t, each)
	a.out("steps", 0)
	b.out("steps", 0)
	done, ref := map[string]int64{}, ""
	require.NoError(t, a.workAs(a.ctx, 0, func(ctx context.Context, job *sl.Claim) (_ sl.Effects, err error) {
		switch all := done[a.name] + done[b.name]; all % 4 {
		case 1:
			assert.NoError(t, a.Get(ctx, ref, io.Discard))
		case 2:
			assert.Len(t, append(a.refs(), (&space{Client: a.Space(b.name), t: t, ctx: ctx}).refs()...), int(all))
		case 3:
			for name, want := range done {
				counts, _ := a.Space(name).Count(ctx, results)
				assert.Equal(t, want, counts.Waiting)
			}
		}
		assert.Equal(t, done[sl.SpaceOf(ctx)], job.Reads[0].Int(1))
		done[sl.SpaceOf(ctx)]++
		ref, err = job.Put(ctx, strings.NewReader("checkpoint"))
		effects := effectsOf(job.Tuple)
		effects.Updates = []sl.Update{sl.Add(sl.Pattern{"steps", sl.Int}, 1, 1).OrCreate(sl.Tuple{"steps", 0})}
		return effects, err
	}, sl.WithSpaces(a.name, b.name), sl.WithReads(sl.Pattern{"steps", sl.Int}), sl.UntilDone()))
}

func TestAWorkerThatPanicsAtEveryStartParksNoJob(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(10)))
	crash := func(times int) {
		for range times {
			require.Panics(t, func() {
				_ = s.Work(s.ctx, intJobs, func(context.Context, sl.Tuple) (sl.Effects, error) { panic("no GPU") }, sl.WithTries(1))
			})
		}
	}
	crash(20)
	s.requireCounts(intJobs, sl.Counts{Waiting: 10})
	crash(20) // Jobs that nobody else does are parked in the end.
	s.requireCounts(intJobs, sl.Counts{Parked: 10})
}

func TestASuspectRunsApartFromTheWorkersOtherSpaces(t *testing.T) {
	a, b := twoSpaces(t, 1)
	for range losses.Suspect {
		a.lose(1)
		b.lose(1)
	}
	a.awaitCounts(intJobs, sl.Counts{Waiting: 1})
	b.awaitCounts(intJobs, sl.Counts{Waiting: 1})
	var running atomic.Int64
	require.NoError(t, a.Work(a.ctx, intJobs, func(context.Context, sl.Tuple) (sl.Effects, error) {
		assert.EqualValues(t, 1, running.Add(1))
		defer running.Add(-1)
		time.Sleep(300 * time.Millisecond)
		return sl.Effects{}, nil
	}, sl.WithSpaces(a.name, b.name), sl.WithSlots(2), sl.UntilDone()))
}

func TestATrickleOfJobsDoesNotHoldABatchBack(t *testing.T) {
	s := newSpace(t, nil)
	s.out(job(0)...)
	ctx, stop := context.WithCancel(s.ctx)
	defer stop()
	// Whenever the worker looks, one more job has come.
	worker := s.screened(func(r *wire.Request, pass func(), _ func(errcode.Code)) {
		if r.Op == wire.OpRdp {
			assert.NoError(t, s.Out(s.ctx, job(1)))
		}
		pass()
	})
	require.NoError(t, worker.WorkBatches(ctx, intJobs, 50, func(_ context.Context, jobs []*sl.BatchJob) error {
		assert.Less(t, len(jobs), 10)
		stop()
		return nil
	}, sl.WithBatchWait(0)))
}
