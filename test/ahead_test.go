package test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	sl "github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/client/depth"
)

// worker is a loop that runs in the background until it is stopped.
type worker struct {
	cancel context.CancelFunc
	group  errgroup.Group
}

func (s *space) startWorker(p sl.Pattern, handle sl.Handler, opts ...sl.Option) *worker {
	ctx, cancel := context.WithCancel(s.ctx)
	w := &worker{cancel: cancel}
	w.group.Go(func() error { return s.Work(ctx, p, handle, opts...) })
	s.t.Cleanup(func() { _ = w.stop() })
	return w
}

func (w *worker) stop() error {
	w.cancel()
	return w.group.Wait()
}

func (s *space) counts(p sl.Pattern) sl.Counts {
	counts, err := s.Count(s.ctx, p)
	assert.NoError(s.t, err)
	return counts
}

func (s *space) awaitCounts(p sl.Pattern, want sl.Counts) {
	s.t.Helper()
	require.EventuallyWithT(s.t, func(t *assert.CollectT) { assert.Equal(t, want, s.counts(p)) }, maxWait, 10*time.Millisecond)
}

// ahead has a loop of one slot work ahead though it is alone, as deep as it would in company.
var ahead = sl.WithAhead(depth.Most)

// plenty is enough jobs for a loop to be granted many ahead.
const plenty = 3000

// onceAhead returns a handler that succeeds, but calls stuck once, in the first job that finds
// its loop holding more claims than that job's. It first lets some tiny jobs run.
func (s *space) onceAhead(stuck func(ctx context.Context, job sl.Tuple, done int64) error) sl.Handler {
	watcher := s.another()
	var done int64
	struck := false
	return func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
		if !struck && done >= 200 && done%10 == 0 && watcher.counts(intJobs).Claimed > 12 {
			struck = true
			if err := stuck(ctx, job, done); err != nil {
				return sl.Effects{}, err
			}
		}
		done++
		return effectsOf(job), nil
	}
}

func TestWorkingAheadDoesEachJobOnce(t *testing.T) {
	routes(t, func(t *testing.T, s *space, jobs sl.Pattern) {
		require.NoError(t, s.OutMany(s.ctx, manyJobs(plenty)))
		var runs, reports atomic.Int64
		var workers errgroup.Group
		ctx, stop := context.WithCancel(s.ctx)
		defer stop()
		for slots := 1; slots <= 3; slots++ {
			workers.Go(func() error {
				return s.another().Work(ctx, jobs, func(_ context.Context, job sl.Tuple) (sl.Effects, error) {
					runs.Add(1)
					return effectsOf(job), nil
				}, sl.WithSlots(slots), sl.WithObserver(func(r sl.JobReport) {
					assert.Equal(t, sl.JobFinished, r.Outcome)
					reports.Add(1)
				}))
			})
		}
		require.NoError(t, s.Wait(s.ctx, intJobs))
		stop()
		require.NoError(t, workers.Wait())
		s.requireDoneOnce(plenty)
		require.Equal(t, []int64{plenty, plenty}, []int64{runs.Load(), reports.Load()})
	})
}

func TestALoneWorkerRunsItsJobsInOrder(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(plenty)))
	var order []sl.Tuple
	require.NoError(t, s.Work(s.ctx, intJobs, func(_ context.Context, job sl.Tuple) (sl.Effects, error) {
		order = append(order, job)
		return effectsOf(job), nil
	}, ahead, sl.UntilDone()))
	require.Equal(t, manyJobs(plenty), order)
}

func TestALongJobHoldsUpNeitherResultsNorUnstartedJobs(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(plenty)))
	stuckAfter, resume := make(chan int64), make(chan struct{})
	w := s.another().startWorker(intJobs, s.onceAhead(func(_ context.Context, _ sl.Tuple, done int64) error {
		stuckAfter <- done
		<-resume
		return nil
	}), ahead)
	done, goOn := <-stuckAfter, sync.OnceFunc(func() { close(resume) })
	defer goOn()
	s.awaitCounts(intJobs, sl.Counts{Waiting: plenty - done - 1, Claimed: 1})
	s.awaitCounts(results, sl.Counts{Waiting: done})
	first := s.claim(intJobs)
	require.Equal(t, []any{job(int(done) + 1), 0}, []any{first.Tuple, first.Failures}, "an unstarted job keeps its place and its tries")
	require.NoError(t, first.Release(s.ctx))
	goOn()
	require.NoError(t, s.Wait(s.ctx, intJobs))
	require.NoError(t, w.stop())
	s.requireDoneOnce(plenty)
}

func TestAStoppedLoopHasSettledEverything(t *testing.T) {
	for name, end := range map[string]func(stop func()) error{
		"cancel": func(stop func()) error { stop(); return context.Canceled },
		"abort":  func(func()) error { return sl.Abort(errPoison) },
		"panic":  func(func()) error { panic(errPoison) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSpace(t, nil)
			require.NoError(t, s.OutMany(s.ctx, manyJobs(plenty)))
			ctx, stop := context.WithCancel(s.ctx)
			defer stop()
			var finished int64
			func() {
				defer func() { _ = recover() }()
				_ = s.another().Work(ctx, intJobs, s.onceAhead(func(_ context.Context, _ sl.Tuple, done int64) error {
					finished = done
					return end(stop)
				}), ahead)
			}()
			s.requireCounts(intJobs, sl.Counts{Waiting: plenty - finished})
			s.requireCounts(results, sl.Counts{Waiting: finished})
		})
	}
}

func TestAHandlerSeesItsEarlierJobsAndMayReuseItsMemory(t *testing.T) {
	const jobs = 400
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(jobs)))
	other, total := s.another(), sl.Pattern{"total", sl.Int}
	var batch sl.Batch
	done := int64(0)
	require.NoError(t, s.Work(s.ctx, intJobs, func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
		switch done % 40 {
		case 9: // the loop's connection, with another context
			s.requireCounts(sl.Pattern{"seen", sl.Int}, sl.Counts{Waiting: done})
		case 19: // the handler's context, on another connection
			sum, _, err := other.Rdp(ctx, total)
			require.NoError(t, err)
			require.Equal(t, done, sum.Int(1))
		case 29:
			require.Len(t, s.scan(sl.Pattern{"seen", sl.Any}), int(done))
		case 39:
			sum, _, err := s.Update(ctx, sl.Add(total, 1, 0))
			require.NoError(t, err)
			require.Equal(t, done, sum.Int(1))
		}
		done++
		batch.Reset()
		batch.Text("seen").Int(job.Int(1)).End()
		return sl.Effects{Batch: &batch, Updates: []sl.Update{sl.Add(total, 1, 1).OrCreate(sl.Tuple{"total", 0})}}, nil
	}, ahead, sl.UntilDone()))
	seen := map[int64]bool{}
	for _, t := range s.scan(sl.Pattern{"seen", sl.Int}) {
		seen[t.Int(1)] = true
	}
	require.Len(t, seen, jobs)
}

func TestAHandlerCanTakeOrAwaitALaterJob(t *testing.T) {
	for name, stuck := range map[string]func(s *space, ctx context.Context, next sl.Tuple) error{
		"take": func(s *space, ctx context.Context, next sl.Tuple) error {
			_, found, err := s.Inp(ctx, sl.Pattern(next))
			assert.True(s.t, found)
			assert.NoError(s.t, err)
			return s.OutMany(ctx, effectsOf(next).Outs)
		},
		"await": func(s *space, ctx context.Context, next sl.Tuple) error {
			helper := s.another().startWorker(sl.Pattern(next), func(_ context.Context, job sl.Tuple) (sl.Effects, error) {
				return sl.Effects{Outs: effectsOf(job).Outs}, nil
			})
			_, err := s.Rd(ctx, sl.Pattern(effectsOf(next).Outs[0]))
			assert.NoError(s.t, helper.stop())
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSpace(t, nil)
			require.NoError(t, s.OutMany(s.ctx, manyJobs(plenty/3)))
			called := false
			require.NoError(t, s.Work(s.ctx, intJobs, s.onceAhead(func(ctx context.Context, running sl.Tuple, _ int64) error {
				called = true
				return stuck(s, ctx, job(int(running.Int(1))+1))
			}), ahead, sl.UntilDone()))
			require.True(t, called)
			s.requireCounts(results, sl.Counts{Waiting: plenty / 3})
		})
	}
}

func TestWithAheadBoundsTheUnstartedJobs(t *testing.T) {
	s := newSpace(t, nil)
	for _, limit := range []int64{0, 1, 5} {
		require.NoError(t, s.OutMany(s.ctx, manyJobs(100)))
		left, most := int64(100), int64(0)
		require.NoError(t, s.Work(s.ctx, intJobs, func(context.Context, sl.Tuple) (sl.Effects, error) {
			left--
			most = max(most, left-s.counts(intJobs).Waiting)
			return sl.Effects{}, nil
		}, sl.WithAhead(int(limit)), sl.UntilDone()))
		require.LessOrEqual(t, most, limit)
		require.Equal(t, limit > 0, most > 0)
	}
}

func TestLateWorkersGetJobsFromAnEarlyOne(t *testing.T) {
	const late = 20
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(600)))
	var started sync.WaitGroup
	started.Add(late)
	require.NoError(t, s.Work(s.ctx, intJobs, s.onceAhead(func(context.Context, sl.Tuple, int64) error {
		for range late {
			arrive := sync.OnceFunc(started.Done)
			s.startWorker(intJobs, func(_ context.Context, job sl.Tuple) (sl.Effects, error) {
				arrive()
				started.Wait()
				return effectsOf(job), nil
			})
		}
		return s.Wait(s.ctx, sl.Pattern{"job", 599}, sl.AllowEmpty())
	}), ahead, sl.UntilDone()))
	s.requireDoneOnce(600)
}

func TestRefusedResultsFailOnlyTheirOwnJob(t *testing.T) {
	const jobs, bad = 1000, 700
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(jobs)))
	require.ErrorIs(t, s.Work(s.ctx, intJobs, func(_ context.Context, job sl.Tuple) (sl.Effects, error) {
		if job.Int(1) == bad { // only the node knows that this needs OrCreate
			return sl.Effects{Outs: effectsOf(job).Outs, Updates: []sl.Update{sl.Add(sl.Pattern{"n", sl.Int}, 1, 1)}}, nil
		}
		return effectsOf(job), nil
	}, sl.WithTries(2), ahead, sl.UntilDone()), sl.ErrParked)
	s.requireCounts(results, sl.Counts{Waiting: jobs - 1})
	s.requireCounts(intJobs, sl.Counts{Parked: 1})
	for parked, err := range s.ScanParked(s.ctx, intJobs) {
		require.NoError(t, err)
		require.Equal(t, job(bad), parked.Tuple)
		require.Regexp(t, `its results were refused.*\non host `, parked.Error)
	}
}

func TestAJobThatKillsItsWorkerIsParkedAlone(t *testing.T) {
	const jobs, killer = 1000, 300
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(jobs)))
	for s.counts(intJobs).Parked == 0 {
		doomed, line := s.mortal()
		ctx, stop := context.WithCancel(s.ctx)
		_ = doomed.Work(ctx, intJobs, func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
			if job.Int(1) == killer {
				line.cut()
				stop()
				_ = doomed.Close()
			}
			assert.Zero(t, sl.ClaimOf(ctx).Failures)
			return effectsOf(job), nil
		}, sl.WithLease(time.Second), sl.WithTries(1), sl.WithAhead(50), sl.UntilDone())
		stop()
		require.Eventually(t, func() bool { return s.counts(intJobs).Claimed == 0 }, maxWait, 10*time.Millisecond)
	}
	require.ErrorIs(t, s.Work(s.ctx, intJobs, succeed, sl.UntilDone()), sl.ErrParked)
	s.requireCounts(results, sl.Counts{Waiting: jobs - 1})
	s.requireCounts(sl.Pattern{"job", killer}, sl.Counts{Parked: 1})
}

func TestAWorkerThatIsCutOffStartsNoLostJob(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(plenty)))
	remote, line := s.mortal()
	var lost atomic.Bool
	handle := s.onceAhead(func(context.Context, sl.Tuple, int64) error {
		line.cut()
		assert.NoError(t, s.Work(s.ctx, intJobs, succeed, sl.UntilDone(), sl.WithSlots(32)))
		lost.Store(true)
		line.mend()
		return nil
	})
	require.NoError(t, remote.Work(s.ctx, intJobs, func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
		assert.False(t, lost.Load(), "%v started after another worker had done it", job)
		return handle(ctx, job)
	}, sl.WithLease(time.Second), ahead, sl.UntilDone()))
	require.True(t, lost.Load())
	s.requireDoneOnce(plenty)
}

func TestAClaimWhoseReplyCameTooLateNeverStarts(t *testing.T) {
	s := newSpace(t, nil)
	remote, line := s.mortal()
	lost := make(chan struct{})
	remote.startWorker(intJobs, func(_ context.Context, job sl.Tuple) (sl.Effects, error) {
		t.Errorf("%v started after another worker had done it", job)
		return sl.Effects{}, nil
	}, sl.WithLease(time.Second), sl.WithObserver(func(sl.JobReport) { close(lost) }))
	s.awaitWaiters(1)
	line.deaf.Store(true)
	s.out("job", 0)
	s.awaitCounts(intJobs, sl.Counts{Claimed: 1})
	line.cut()
	require.NoError(t, s.claim(intJobs).Finish(s.ctx, sl.Effects{}))
	line.mend()
	require.NoError(t, awaitClosed(s.ctx, lost))
}

func awaitClosed(ctx context.Context, closed chan struct{}) error {
	select {
	case <-closed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func TestAWorkerRidesThroughAnEmptiedSpace(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(plenty)))
	emptied := make(chan struct{})
	w := s.another().startWorker(intJobs, s.onceAhead(func(context.Context, sl.Tuple, int64) error {
		defer close(emptied)
		return s.EmptySpace(s.ctx, s.name)
	}), ahead)
	<-emptied
	for range 2 { // once at work, and once idle
		require.NoError(t, s.OutMany(s.ctx, manyJobs(5)))
		require.NoError(t, s.Wait(s.ctx, intJobs))
		s.requireDoneOnce(5)
		require.NoError(t, s.EmptySpace(s.ctx, s.name))
	}
	require.NoError(t, s.DropSpace(s.ctx, s.name))
	require.ErrorIs(t, w.group.Wait(), sl.ErrNoSpace)
}

func TestAWorkerThatHasJustBrokenParksNothing(t *testing.T) {
	const jobs, healthy = 400, 5
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(jobs)))
	var runs int
	released := make(chan struct{})
	doubt := sync.OnceFunc(func() { close(released) })
	w := s.another().startWorker(intJobs, func(_ context.Context, job sl.Tuple) (sl.Effects, error) {
		runs++
		if runs <= healthy {
			return effectsOf(job), nil
		}
		time.Sleep(250 * time.Millisecond) // so that an earlier job has rested, and is served again
		return sl.Effects{}, errPoison
	}, sl.WithTries(2), sl.WithObserver(func(r sl.JobReport) {
		if r.Outcome == sl.JobReleased && r.Failures > 0 || r.Outcome == sl.JobParked {
			doubt()
		}
	}), sl.WithAhead(0))
	<-released
	require.NoError(t, w.stop())
	s.requireAllBack(intJobs, jobs-healthy)
}

func TestAFailedJobRestsBetweenTries(t *testing.T) {
	s := newSpace(t, nil)
	s.out("job", 0)
	var starts []time.Time
	require.ErrorIs(t, s.Work(s.ctx, intJobs, func(context.Context, sl.Tuple) (sl.Effects, error) {
		starts = append(starts, time.Now())
		return sl.Effects{}, errPoison
	}, sl.WithTries(3), sl.UntilDone()), sl.ErrParked)
	require.Len(t, starts, 3)
	require.Greater(t, starts[2].Sub(starts[0]), 600*time.Millisecond)
}

func TestAJobsReadsAreFreshWhenItStarts(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, append(manyJobs(plenty), sl.Tuple{"version", 0})))
	version, want := sl.Pattern{"version", sl.Int}, int64(0)
	handle := s.onceAhead(func(context.Context, sl.Tuple, int64) error {
		_, _, err := s.Update(s.ctx, sl.Add(version, 1, 1))
		want++
		time.Sleep(2 * time.Second) // the age that reads may have
		return err
	})
	require.NoError(t, s.Work(s.ctx, intJobs, func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
		assert.Equal(t, want, sl.ClaimOf(ctx).Reads[0].Int(1))
		return handle(ctx, job)
	}, sl.WithReads(version), ahead, sl.UntilDone()))
	require.EqualValues(t, 1, want)
}

func TestPendingResultsAreBounded(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(plenty)))
	remote, line := s.mortal()
	large := sl.Effects{Outs: []sl.Tuple{{"large", make([]byte, 1<<20-100)}}}
	var sinceCut atomic.Int64
	handle := s.onceAhead(func(context.Context, sl.Tuple, int64) error {
		line.cut()
		sinceCut.Store(1)
		return nil
	})
	remote.startWorker(intJobs, func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
		if sinceCut.Load() == 0 {
			return handle(ctx, job)
		}
		sinceCut.Add(1)
		return large, nil
	}, sl.WithLease(time.Second), ahead)
	require.Eventually(t, func() bool { return sinceCut.Load() > 0 && s.counts(intJobs).Claimed == 0 }, maxWait, 10*time.Millisecond)
	require.LessOrEqual(t, sinceCut.Load(), int64(18))
	_ = remote.Close()
}

func TestFinishManyIsAllOrNothing(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(5)))
	claims, err := s.ClaimMany(s.ctx, intJobs, 5)
	require.NoError(t, err)
	effects := effectsOf(job(0))
	require.ErrorIs(t, s.FinishMany(s.ctx, nil, effects), sl.ErrInvalid)
	require.ErrorIs(t, s.FinishMany(s.ctx, []*sl.Claim{claims[0], claims[0]}, effects), sl.ErrInvalid)
	require.ErrorIs(t, s.FinishMany(s.ctx, claims, sl.Effects{Outs: []sl.Tuple{{"result", sl.Int}}}), sl.ErrInvalid)
	require.NoError(t, claims[2].Release(s.ctx))
	require.ErrorIs(t, s.FinishMany(s.ctx, claims, effects), sl.ErrClaimLost)
	s.requireCounts(intJobs, sl.Counts{Waiting: 1, Claimed: 4})
	s.requireCounts(results, sl.Counts{})
	held := []*sl.Claim{claims[0], claims[1], claims[3], claims[4]}
	for range 2 {
		require.NoError(t, s.FinishMany(s.ctx, held, effects, sl.WithID("once")))
	}
	require.ErrorIs(t, s.FinishMany(s.ctx, held, effects), sl.ErrClaimLost)
	s.requireCounts(intJobs, sl.Counts{Waiting: 1})
	s.requireCounts(results, sl.Counts{Waiting: 1})
}

func TestAWorkerKeepsItsJobsWhileItsConnectionsAreClosed(t *testing.T) {
	workThroughSixCuts(t, plenty, ahead)
}

func TestALoneSlotKeepsItsJobsWhileItsConnectionsAreClosed(t *testing.T) {
	workThroughSixCuts(t, 120)
}

func workThroughSixCuts(t *testing.T, jobs int, options ...sl.Option) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(jobs)))
	remote, balancer := s.mortal()
	runs := 0
	require.NoError(t, remote.Work(s.ctx, intJobs, func(_ context.Context, job sl.Tuple) (sl.Effects, error) {
		runs++
		if runs%(jobs/6) == jobs/12 {
			balancer.cut()
			balancer.mend()
		}
		return effectsOf(job), nil
	}, append(options, sl.UntilDone())...))
	require.Equal(t, jobs, runs)
	s.requireDoneOnce(jobs)
}
