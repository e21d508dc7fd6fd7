package test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/client/losses"
	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// meeting returns a function that waits until n handlers have called it.
func meeting(n int64) func(context.Context) error {
	var arrived atomic.Int64
	complete := make(chan struct{})
	return func(ctx context.Context) error {
		if arrived.Add(1) == n {
			close(complete)
		}
		select {
		case <-complete:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func onMachineOf(slots int) []sl.Option {
	return []sl.Option{sl.WithSlots(slots), sl.WithLease(time.Second), sl.WithTries(1), sl.UntilDone()}
}

// preempt starts a worker, and kills it once all its slots are running jobs.
func (s *space) preempt(slots int) {
	doomed, line := s.mortal()
	meet := meeting(int64(slots))
	err := doomed.Work(s.ctx, intJobs, func(ctx context.Context, _ sl.Tuple) (sl.Effects, error) {
		if meet(ctx) == nil {
			line.cut()
			_ = doomed.Close()
		}
		return sl.Effects{}, errPoison
	}, onMachineOf(slots)...)
	require.ErrorIs(s.t, err, sl.ErrUnavailable)
}

// lose lets shared claims on all the space's jobs run out.
func (s *space) lose(jobs int64) {
	s.awaitCounts(intJobs, sl.Counts{Waiting: jobs})
	raw, name := session.Of(s.Client)
	id, err := raw.SpaceID(s.ctx, name)
	require.NoError(s.t, err)
	pattern, err := tuple.Append(nil, "job", tuple.Int)
	require.NoError(s.t, err)
	lease := &wire.Lease{Millis: 1000, Tries: 1, Shared: true, Detached: true}
	for left := int(jobs); left > 0; {
		reply, err := raw.Call(s.ctx, &wire.Request{Op: wire.OpClaim, Space: id, Pattern: pattern, Max: uint32(left), Lease: lease})
		require.NoError(s.t, err)
		left -= len(reply.Claims)
	}
	s.awaitCounts(intJobs, sl.Counts{Waiting: jobs})
}

func TestPreemptedJobsStillFillAMachine(t *testing.T) {
	const slots = 100
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(slots)))
	for range losses.Free {
		s.preempt(slots)
	}
	meet := meeting(slots)
	require.NoError(t, s.Work(s.ctx, intJobs, func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
		return effectsOf(job), meet(ctx)
	}, onMachineOf(slots)...))
	s.requireDoneOnce(slots)
}

func TestOftenLostJobsAreSpreadOutAmongOthers(t *testing.T) {
	const slots, atOnce = 8, 2
	s := newSpace(t, nil)
	jobs := manyJobs(2*slots - atOnce)
	require.NoError(t, s.OutMany(s.ctx, jobs[:slots]))
	for range losses.Free + 1 {
		s.lose(slots)
	}
	require.NoError(t, s.OutMany(s.ctx, jobs[slots:]))
	var running, excess atomic.Int64
	meet := meeting(slots) // so every slot is busy
	require.NoError(t, s.Work(s.ctx, intJobs, func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
		if job.Int(1) < slots {
			excess.Add(max(running.Add(1)-atOnce, 0))
			defer running.Add(-1)
		}
		return effectsOf(job), meet(ctx)
	}, onMachineOf(slots)...))
	require.Zero(t, excess.Load())
	s.requireDoneOnce(len(jobs))
}

func TestASuspectRunsAloneAndItsNeighboursKeepTheirTries(t *testing.T) {
	const slots = 4
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(slots)))
	s.preempt(slots)
	s.preempt(slots)
	for range losses.Suspect - 2 { // a loop would not hold them all at once
		s.lose(slots)
	}
	var running, overlaps atomic.Int64
	require.NoError(t, s.Work(s.ctx, intJobs, func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
		overlaps.Add(running.Add(1) - 1)
		defer running.Add(-1)
		return effectsOf(job), sl.ClaimOf(ctx).Renew(ctx) // a round trip, for others to start in
	}, onMachineOf(slots)...))
	require.Zero(t, overlaps.Load())
	s.requireDoneOnce(slots)
}
