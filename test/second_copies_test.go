package test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
)

// puppet is a worker whose runs end when the test says so.
type puppet struct {
	*space
	runs    chan *puppetRun
	reports chan sl.JobReport
	ended   chan error
	stop    context.CancelFunc
}

type puppetRun struct {
	ctx context.Context
	// end gets the handler's error.
	end chan error
}

// startPuppet gives the worker a connection of its own. Each result has its name.
func (s *space) startPuppet(name string, jobs sl.Pattern, opts ...sl.Option) *puppet {
	return s.startPuppetAhead(name, jobs, append(opts, sl.WithAhead(0))...)
}

// startPuppetAhead lets the worker work ahead, as it does by default.
func (s *space) startPuppetAhead(name string, jobs sl.Pattern, opts ...sl.Option) *puppet {
	p := &puppet{space: s.another(), runs: make(chan *puppetRun, 16), reports: make(chan sl.JobReport, 64), ended: make(chan error, 1)}
	working, stop := context.WithCancel(s.ctx)
	p.stop = stop
	s.t.Cleanup(stop)
	opts = append(opts, sl.WithObserver(func(r sl.JobReport) { p.reports <- r }))
	go func() {
		p.ended <- p.Work(working, jobs, func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
			run := &puppetRun{ctx, make(chan error)}
			p.runs <- run
			select {
			case err := <-run.end:
				return sl.Effects{Outs: []sl.Tuple{{"result", job[1], name}}}, err
			case <-ctx.Done():
				return sl.Effects{}, ctx.Err()
			}
		}, opts...)
	}()
	return p
}

func receive[T any](s *space, from <-chan T) (got T) {
	s.t.Helper()
	select {
	case got = <-from:
	case <-s.ctx.Done():
		s.t.Fatal("nothing came in time")
	}
	return got
}

func (p *puppet) next() *puppetRun { p.t.Helper(); return receive(p.space, p.runs) }

// end ends a run, and returns what became of it.
func (p *puppet) end(run *puppetRun, err error) sl.JobReport {
	p.t.Helper()
	run.end <- err
	return receive(p.space, p.reports)
}

func (p *puppet) requireStopped(run *puppetRun) sl.JobReport {
	p.t.Helper()
	receive(p.space, run.ctx.Done())
	report := receive(p.space, p.reports)
	require.Equal(p.t, sl.JobLost, report.Outcome)
	return report
}

// requireIdle waits for longer than any of these tests' copies takes to come.
func (p *puppet) requireIdle() {
	p.t.Helper()
	select {
	case <-p.runs:
		p.t.Fatal("the worker was given a job")
	case <-time.After(2 * time.Second):
	}
}

var namedResults = sl.Pattern{"result", sl.Int, sl.String}

// straggle returns a worker that has finished job 0 at once, and its run of job 1, which write stores.
func (s *space) straggle(jobs sl.Pattern, write func(), opts ...sl.Option) (*puppet, *puppetRun) {
	holder := s.startPuppet("holder", jobs, opts...)
	s.out("job", 0)
	holder.end(holder.next(), nil)
	_, err := s.In(s.ctx, namedResults)
	require.NoError(s.t, err)
	if write == nil {
		write = func() { s.out("job", 1) }
	}
	write()
	return holder, holder.next()
}

func TestASecondCopyEndsAJobThatHangs(t *testing.T) {
	routes(t, func(t *testing.T, s *space, jobs sl.Pattern) {
		holder, hung := s.straggle(jobs, nil, sl.WithSecondCopies(), sl.WithSlots(2))
		other := s.startPuppet("copy", jobs, sl.WithSecondCopies(), sl.UntilDone())
		second := other.next()
		require.Empty(t, holder.runs, "a worker got a copy of its own job")
		s.requireCounts(jobs, sl.Counts{Claimed: 1})
		s.requireCounts(sl.Pattern{"job", 1}, sl.Counts{Claimed: 1})
		require.Len(t, s.heldJobs(jobs), 1)

		report := other.end(second, nil)
		require.Equal(t, sl.JobFinished, report.Outcome)
		require.True(t, report.IsSecondCopy)
		require.ErrorContains(t, holder.requireStopped(hung).Err, "finished it first")
		require.NoError(t, receive(s, other.ended))
		require.Equal(t, []sl.Tuple{{"result", int64(1), "copy"}}, s.scan(namedResults))
	})
}

func (s *space) heldJobs(p sl.Pattern) (jobs []sl.HeldJob) {
	for job, err := range s.Held(s.ctx, p) {
		require.NoError(s.t, err)
		jobs = append(jobs, job)
	}
	return jobs
}

func TestOnlyTheWinnersValuesAndGroupReportCount(t *testing.T) {
	t.Parallel()
	for _, winner := range []string{"holder", "copy"} {
		t.Run(winner, func(t *testing.T) {
			s := newSpace(t, nil)
			group := sl.Group{Members: []sl.Tuple{job(1), {"other member", 0}}, Then: sl.Tuple{"last job", 0}}
			holder, first := s.straggle(intJobs, func() { require.NoError(t, s.OutGroup(s.ctx, group)) }, sl.WithSecondCopies())
			other := s.startPuppet("copy", intJobs, sl.WithSecondCopies())
			workers, runs := [2]*puppet{holder, other}, [2]*puppetRun{first, other.next()}
			var refs [2]string
			for i, run := range runs {
				var err error
				refs[i], err = sl.ClaimOf(run.ctx).Put(s.ctx, strings.NewReader("pose"))
				require.NoError(t, err)
			}
			wins := map[string]int{"holder": 0, "copy": 1}[winner]
			require.Equal(t, sl.JobFinished, workers[wins].end(runs[wins], nil).Outcome)
			workers[1-wins].requireStopped(runs[1-wins])

			require.Equal(t, []sl.Tuple{{"result", int64(1), winner}}, s.scan(namedResults))
			require.NoError(t, s.Get(s.ctx, refs[wins], new(strings.Builder)))
			require.ErrorIs(t, s.Get(s.ctx, refs[1-wins], new(strings.Builder)), sl.ErrNoValue)
			_, err := s.Rd(s.briefly(), sl.Pattern{"last job", sl.Int})
			require.ErrorIs(t, err, sl.ErrTimeout, "one member has ended the group")
			require.NoError(t, s.claim(sl.Pattern{"other member", sl.Int}).Finish(s.ctx, sl.Effects{}))
			_, err = s.Rd(s.ctx, sl.Pattern{"last job", sl.Int})
			require.NoError(t, err)
		})
	}
}

func TestACopysFailureCostsNoTry(t *testing.T) {
	s := newSpace(t, nil)
	holder, first := s.straggle(intJobs, nil, sl.WithSecondCopies(), sl.WithTries(2))
	other := s.startPuppet("copy", intJobs, sl.WithSecondCopies(), sl.WithTries(2))
	for range 3 {
		report := other.end(other.next(), errPoison)
		require.Equal(t, sl.JobFailed, report.Outcome)
		require.Zero(t, report.Failures)
	}
	other.stop()
	require.NoError(t, receive(s, other.ended))
	require.Equal(t, sl.JobFailed, holder.end(first, errPoison).Outcome)
	require.Equal(t, 1, sl.ClaimOf(holder.next().ctx).Failures)
}

func TestTheLastTryParksAJobAndStopsItsCopy(t *testing.T) {
	s := newSpace(t, nil)
	holder, first := s.straggle(intJobs, nil, sl.WithSecondCopies(), sl.WithTries(1))
	other := s.startPuppet("copy", intJobs, sl.WithSecondCopies(), sl.WithTries(1))
	second := other.next()
	require.Equal(t, sl.JobParked, holder.end(first, errPoison).Outcome)
	s.requireCounts(intJobs, sl.Counts{Parked: 1})
	other.requireStopped(second)
}

func TestALateRunHandsItsJobOnWithItsStateAndAtNoCost(t *testing.T) {
	s := newSpace(t, nil)
	holder, first := s.straggle(intJobs, nil, sl.WithSecondCopies())
	s.out("job", 2) // Only a worker that has finished a job relieves another.
	other := s.startPuppet("copy", intJobs, sl.WithSecondCopies())
	other.end(other.next(), nil)
	second := other.next()
	_, err := s.Pause(s.ctx, intJobs)
	require.NoError(t, err)

	require.NoError(t, sl.ClaimOf(first.ctx).SaveAndWait(s.ctx, []byte("half")))
	require.Equal(t, sl.JobReleased, receive(s, holder.reports).Outcome)
	other.requireStopped(second)
	for _, p := range []*puppet{holder, other} {
		p.stop()
		require.NoError(t, receive(s, p.ended))
	}
	_, err = s.Unpause(s.ctx, intJobs)
	require.NoError(t, err)
	s.requireSaved([]byte("half"), 0)
}

func TestTakingAJobBackStopsBothItsRuns(t *testing.T) {
	s := newSpace(t, nil)
	holder, first := s.straggle(intJobs, nil, sl.WithSecondCopies())
	other := s.startPuppet("copy", intJobs, sl.WithSecondCopies())
	second := other.next()
	_, err := s.Pause(s.ctx, intJobs)
	require.NoError(t, err)
	taken, err := s.TakeBack(s.ctx, s.heldJobs(intJobs)...)
	require.NoError(t, err)
	require.Equal(t, 1, taken)
	holder.requireStopped(first)
	other.requireStopped(second)
	s.requireCounts(intJobs, sl.Counts{Waiting: 1})
}

func TestACopyThatHangsIsReplaced(t *testing.T) {
	s := newSpace(t, nil)
	holder, first := s.straggle(intJobs, nil, sl.WithSecondCopies())
	sick := s.startPuppet("sick", intJobs, sl.WithSecondCopies(), sl.WithGrace(time.Hour))
	second := sick.next()
	sick.stop() // Its run goes on. It would otherwise ask for another, and replace the healthy copy if that were slow to end.
	receive(s, sl.Notice(second.ctx))
	healthy := s.startPuppet("healthy", intJobs, sl.WithSecondCopies())
	third := healthy.next()
	require.NoError(t, first.ctx.Err(), "the oldest run may be the only one that can finish")
	require.Equal(t, sl.JobFinished, healthy.end(third, nil).Outcome)
	sick.requireStopped(second)
	holder.requireStopped(first)
}

func TestAJobIsCopiedOnlyIfBothWorkersAllowItAndItsBagIsOpen(t *testing.T) {
	t.Parallel()
	allows := []sl.Option{sl.WithSecondCopies()}
	for name, c := range map[string]struct {
		holder, other []sl.Option
		isPaused      bool
	}{"holder": {other: allows}, "other": {holder: allows}, "paused": {allows, allows, true}} {
		t.Run(name, func(t *testing.T) {
			s := newSpace(t, nil)
			// A worker with the switch gives the bag a known length.
			first := s.startPuppet("first", intJobs, allows...)
			s.out("job", 0)
			first.end(first.next(), nil)
			first.stop()
			require.NoError(t, receive(s, first.ended))
			s.straggle(intJobs, nil, c.holder...)
			if c.isPaused {
				_, err := s.Pause(s.ctx, intJobs)
				require.NoError(t, err)
			}
			s.startPuppet("other", intJobs, c.other...).requireIdle()
		})
	}
}

// saveWithValue puts a value and saves a state, as a run would whose state names that value.
func (s *space) saveWithValue(run *puppetRun, state []byte) (ref string) {
	s.t.Helper()
	ref, err := sl.ClaimOf(run.ctx).Put(s.ctx, strings.NewReader("frame"))
	require.NoError(s.t, err)
	require.NoError(s.t, sl.ClaimOf(run.ctx).SaveAndWait(s.ctx, state))
	return ref
}

func (s *space) requireResumes(run *puppetRun, want []byte) {
	s.t.Helper()
	state, err := sl.ClaimOf(run.ctx).Saved(s.ctx)
	require.NoError(s.t, err)
	require.True(s.t, bytes.Equal(want, state), "it has %d bytes, from %v", len(state), state[:min(len(state), 4)])
}

func TestACopyResumesFromTheSaveAndOvertakesItsHolder(t *testing.T) {
	t.Parallel()
	for _, size := range []int{100, 1_200_000} {
		for _, ending := range []string{"the holder finishes", "the holder stops", "the holder saves", "the copy fails"} {
			t.Run(fmt.Sprint(size, " bytes, ", ending), func(t *testing.T) {
				s, state := newSpace(t, nil), func(n byte) []byte { return bytes.Repeat([]byte{n}, size) }
				holder, first := s.straggle(intJobs, nil, sl.WithSecondCopies())
				earlyRef := s.saveWithValue(first, state(1))
				other := s.startPuppet("copy", intJobs, sl.WithSecondCopies())
				second := other.next()
				s.requireResumes(second, state(1))
				lateRef := s.saveWithValue(second, state(2))

				switch ending {
				case "the holder finishes":
					require.Equal(t, sl.JobFinished, holder.end(first, nil).Outcome)
					other.requireStopped(second)
					require.NoError(t, s.Get(s.ctx, earlyRef, io.Discard))
					require.ErrorIs(t, s.Get(s.ctx, lateRef, io.Discard), sl.ErrNoValue, "the loser's value is left")
					return
				case "the holder stops":
					holder.stop()
					require.NoError(t, receive(s, holder.ended))
					require.NoError(t, second.ctx.Err())
					other.stop()
				default:
					_, err := s.Pause(s.ctx, intJobs)
					require.NoError(t, err)
					if ending == "the copy fails" {
						other.end(second, errPoison)
					}
					require.ErrorIs(t, sl.ClaimOf(first.ctx).SaveAndWait(s.ctx, state(3)), sl.ErrClaimLost)
					holder.requireStopped(first)
					holder.stop()
					other.stop()
					require.NoError(t, receive(s, holder.ended))
				}
				require.NoError(t, receive(s, other.ended))
				_, err := s.Unpause(s.ctx, intJobs)
				require.NoError(t, err)
				s.requireSaved(state(2), 0)
			})
		}
	}
}
