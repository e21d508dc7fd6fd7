package test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/sys/pace"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

// stayers is how many workers a node keeps.
const stayers = 8

// newSpaceOnOneNode has one gateway decide for all the workers, so that the number which stay is known.
func newSpaceOnOneNode(t *testing.T) *space {
	t.Parallel()
	return newSpaceAt(t, clustertest.Start(t, localcluster.Options{Nodes: 1, Shards: 2}).Addrs(), nil)
}

// startSpare starts a worker that may leave early, and returns once each of its slots has a job.
func (s *space) startSpare(slots int, opts ...sl.Option) (p *puppet, runs []*puppetRun) {
	p = s.startPuppetAhead("spare", intJobs, append(opts, sl.WithSlots(slots), sl.WithTries(1), sl.WithSecondCopies(), sl.UntilDone())...)
	for range slots {
		runs = append(runs, p.next())
	}
	return p, runs
}

// holdClaimsBack keeps idle slots from taking copies, and the jobs that are handed on. Otherwise chance would decide which worker runs what.
// It sets a rate, and uses up the one start that this allows at once. No slot may be idle yet.
func (s *space) holdClaimsBack() {
	_, err := s.SetBag(s.ctx, intJobs, sl.BagSettings{Rate: 1.0 / 3600})
	require.NoError(s.t, err)
	s.out(job(-2)...)
	require.NoError(s.t, s.claim(sl.Pattern(job(-2))).Finish(s.ctx, sl.Effects{}))
}

func (r *puppetRun) keepSaving() {
	for pace.Sleep(r.ctx, 50*time.Millisecond) {
		_ = sl.ClaimOf(r.ctx).Save(r.ctx, []byte("begun")) // A refusal ends ctx.
	}
}

type departure struct {
	worker *puppet
	err    error
}

func TestSpareWorkersLeaveOnlyAtTheEndAndHandTheirJobsOn(t *testing.T) {
	t.Parallel()
	const workers, slots = 16, 4
	earlier := sl.Pattern{"earlier", sl.Int}
	for name, obstacle := range map[string]struct {
		add func(*space) error
		// pattern is nil for a pause.
		pattern sl.Pattern
	}{
		"an earlier stage has work": {func(s *space) error { return s.Out(s.ctx, sl.Tuple{"earlier", 1}) }, earlier},
		"the bag is paused": {func(s *space) error {
			_, err := s.Pause(s.ctx, intJobs)
			return err
		}, nil},
		"a job is delayed": {func(s *space) error { return s.Out(s.ctx, job(-1), sl.WithDelay(time.Hour)) }, sl.Pattern{"job", -1}},
		"more jobs wait than the others have room for": {func(s *space) error {
			return s.OutMany(s.ctx, slices.Repeat([]sl.Tuple{job(-1)}, workers*slots))
		}, sl.Pattern{"job", -1}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSpaceOnOneNode(t)
			s.out("earlier", 0)
			require.NoError(t, s.claim(earlier).Finish(s.ctx, sl.Effects{}))
			require.NoError(t, s.OutMany(s.ctx, manyJobs(workers*slots)))
			fleet, left := map[*puppet][]*puppetRun{}, make(chan departure, workers)
			for range workers {
				p, runs := s.startSpare(slots, sl.After(earlier))
				fleet[p] = runs
			}
			s.holdClaimsBack()
			require.NoError(t, obstacle.add(s))

			// Each worker keeps one job, so none can leave without handing that on.
			for p, runs := range fleet {
				require.NoError(t, sl.ClaimOf(runs[0].ctx).SaveAndWait(s.ctx, []byte("begun")))
				go runs[0].keepSaving()
				for _, run := range runs[1:] {
					run.end <- nil
				}
				go func() { left <- departure{p, <-p.ended} }()
			}
			require.Never(t, func() bool { return len(left) > 0 }, 3*time.Second, 50*time.Millisecond, "a worker has left too soon")

			_, err := s.Unpause(s.ctx, intJobs)
			require.NoError(t, err)
			if obstacle.pattern != nil {
				_, err = s.Cancel(s.ctx, obstacle.pattern)
				require.NoError(t, err)
			}
			for range workers - stayers {
				gone := receive(s, left)
				require.ErrorIs(t, gone.err, sl.ErrNotNeeded)
				require.ErrorIs(t, gone.err, sl.ErrTimeout)
				require.NotErrorIs(t, context.Cause(fleet[gone.worker][0].ctx), sl.ErrClaimLost, "its job was not handed on")
				delete(fleet, gone.worker)
			}
			require.Never(t, func() bool { return len(left) > 0 }, 2*time.Second, 50*time.Millisecond, "too few workers have stayed")
			s.awaitCounts(intJobs, sl.Counts{Waiting: workers - stayers, Claimed: stayers})

			for _, runs := range fleet {
				runs[0].end <- nil
			}
			s.awaitCounts(intJobs, sl.Counts{Waiting: workers - stayers})
			_, err = s.SetBag(s.ctx, intJobs, sl.BagSettings{Rate: sl.NoRate})
			require.NoError(t, err)
			for p := range fleet {
				go p.finishResumedRuns()
			}
			for range stayers {
				require.NoError(t, receive(s, left).err)
			}
			s.requireCounts(intJobs, sl.Counts{})
			require.Len(t, s.scan(namedResults), workers*slots)
		})
	}
}

// finishResumedRuns ends each further run at once. One that has started over fails, which parks its job.
func (p *puppet) finishResumedRuns() {
	for {
		select {
		case run := <-p.runs:
			state, err := sl.ClaimOf(run.ctx).Saved(run.ctx)
			if err == nil && state == nil {
				err = errPoison
			}
			select {
			case run.end <- err:
			case <-run.ctx.Done():
			}
		case <-p.ctx.Done():
			return
		}
	}
}

func TestASpareWorkerLeavesItsJobToTheSecondCopy(t *testing.T) {
	s := newSpaceOnOneNode(t)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(1+stayers)))
	spare, runs := s.startSpare(1)
	first := sl.ClaimOf(runs[0].ctx)
	require.NoError(t, first.SaveAndWait(s.ctx, []byte("begun")))
	var others []*puppetRun
	for range stayers {
		_, own := s.startSpare(1)
		others = append(others, own...)
	}
	copier := s.startPuppet("copy", sl.Pattern(first.Tuple), sl.WithSecondCopies())
	second := copier.next()
	require.NoError(t, sl.ClaimOf(second.ctx).SaveAndWait(s.ctx, []byte("ahead")))
	s.holdClaimsBack()

	go runs[0].keepSaving()
	for _, run := range others {
		run.end <- nil
	}
	require.ErrorIs(t, receive(s, spare.ended), sl.ErrNotNeeded)
	require.Equal(t, sl.JobFinished, copier.end(second, nil).Outcome)
	require.Len(t, s.scan(namedResults), 1+stayers)
}
