package test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/bill"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

// These tests set the bill beside what their handlers have timed, so a busy machine changes both alike.

// awaitBill returns the space's first bill of which something holds.
func (s *space) awaitBill(holds func(b *admin.Bill) bool) (found admin.Bill) {
	s.t.Helper()
	require.EventuallyWithT(s.t, func(c *assert.CollectT) {
		spaces, err := s.Spaces(s.ctx)
		require.NoError(c, err)
		bags, err := s.Bags(s.ctx)
		require.NoError(c, err)
		require.Empty(c, bags.Missing)
		for _, space := range spaces {
			if space.Name == s.name {
				found, _ = bags.BillOf(space.ID)
			}
		}
		require.True(c, holds(&found), "%+v", found)
	}, maxWait, 50*time.Millisecond)
	return found
}

// stopwatch adds up the time of some runs.
type stopwatch struct{ atomic.Int64 }

func (w *stopwatch) sleep(d time.Duration) {
	began := time.Now()
	time.Sleep(d)
	w.Add(int64(time.Since(began)))
}

func (w *stopwatch) millis() int64 { return time.Duration(w.Load()).Milliseconds() }

func TestTheBillTellsUsefulTimeFromFailedTries(t *testing.T) {
	for name, size := range map[string]int{"single jobs": 0, "batches": 3} {
		t.Run(name, func(t *testing.T) {
			s := newSpace(t, nil)
			require.NoError(t, s.OutMany(s.ctx, manyJobs(6)))
			var useful, failed stopwatch
			try := func(failures int) error {
				if failures == 0 {
					failed.sleep(50 * time.Millisecond)
					return errors.New("not yet")
				}
				useful.sleep(150 * time.Millisecond)
				return nil
			}
			began := time.Now()
			if size == 0 {
				require.NoError(t, s.Work(s.ctx, intJobs, func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
					return sl.Effects{}, try(sl.ClaimOf(ctx).Failures + int(job.Int(1)%2))
				}, sl.UntilDone(), sl.WithSlots(2)))
			} else {
				var tried [6]atomic.Int64
				require.NoError(t, s.WorkBatches(s.ctx, intJobs, size, func(_ context.Context, jobs []*sl.BatchJob) error {
					for _, job := range jobs {
						job.Err = try(int(tried[job.Tuple.Int(1)].Add(1) - 1 + job.Tuple.Int(1)%2))
					}
					return nil
				}, sl.UntilDone(), sl.WithSlots(2)))
			}
			paid, ran := 2*time.Since(began).Milliseconds(), useful.millis()+failed.millis()
			b := s.awaitBill(func(b *admin.Bill) bool {
				return b.Times[bill.Open] == 0 && b.Times[bill.Finished]+b.Times[bill.Failures] >= ran-2
			})
			require.LessOrEqual(t, b.Times.Paid(), paid+2)
			require.GreaterOrEqual(t, b.Times[bill.Failures], failed.millis()-1)
			require.Greater(t, b.Times[bill.Finished], useful.millis()/2) // A batch's jobs have equal shares.
			require.Zero(t, b.Times[bill.Machines])
			require.False(t, b.Partial)
		})
	}
}

func TestAMachineLosesOnlyWhatItHasNotSavedAndOnlyWhileItIsGone(t *testing.T) {
	s := newSpace(t, nil)
	s.out(job(0)...)
	mortal, line := s.mortal()
	var saved stopwatch
	mayFinish, ended := make(chan struct{}), make(chan error)
	go func() {
		ended <- mortal.Work(s.ctx, intJobs, func(ctx context.Context, _ sl.Tuple) (sl.Effects, error) {
			saved.sleep(300 * time.Millisecond)
			err := sl.ClaimOf(ctx).SaveAndWait(ctx, []byte("half"))
			<-mayFinish
			return sl.Effects{}, err
		}, sl.UntilDone(), sl.WithLease(time.Minute))
	}()
	young := s.awaitBill(func(b *admin.Bill) bool { return b.Times[bill.Saved] > 0 && b.Times[bill.Open] >= 500 }).Times
	require.GreaterOrEqual(t, young[bill.Saved], saved.millis()-1)
	require.Equal(t, young[bill.Idle]+young[bill.Saving]+young[bill.Outages], young.Lost())

	line.cut()
	s.awaitBill(func(b *admin.Bill) bool {
		return b.Times[bill.Machines] >= young[bill.Open] && b.Times[bill.Open] == 0 && b.Times[bill.Saved] >= young[bill.Saved]
	})
	line.mend()
	close(mayFinish)
	require.NoError(t, <-ended)
	s.awaitBill(func(b *admin.Bill) bool {
		return b.Times[bill.Machines] == 0 && b.Times[bill.Finished] >= young[bill.Open]
	})
}

func TestOnlyAWaitThatHoldsAJobUpIsBilledAsSaving(t *testing.T) {
	for name, holdsUp := range map[string]bool{"in the handler": true, "beside it": false} {
		t.Run(name, func(t *testing.T) {
			s := newSpace(t, nil)
			s.out(job(0)...)
			require.NoError(t, s.Work(s.ctx, intJobs, func(ctx context.Context, _ sl.Tuple) (sl.Effects, error) {
				saved := make(chan error, 1)
				save := func() { saved <- sl.ClaimOf(ctx).SaveAndWait(ctx, make([]byte, 4<<20)) }
				if holdsUp {
					save()
				} else {
					go save()
				}
				time.Sleep(10 * time.Millisecond)
				return sl.Effects{}, <-saved
			}, sl.UntilDone()))
			b := s.awaitBill(func(b *admin.Bill) bool { return b.Times[bill.Finished] > 0 })
			require.Equal(t, holdsUp, b.Times[bill.Saving] > 0)
		})
	}
}

func TestTheBillOutlastsRestartsAndGoesWithEmptying(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Nodes: 3, Shards: 4})
	s := newSpaceAt(t, cluster.Addrs(), nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(400)))
	var useful stopwatch
	var done atomic.Int64
	working, stop := context.WithCancel(s.ctx)
	began, ended := time.Now(), make(chan error)
	go func() {
		ended <- s.another().Work(working, intJobs, func(context.Context, sl.Tuple) (sl.Effects, error) {
			useful.sleep(40 * time.Millisecond)
			done.Add(1)
			return sl.Effects{}, nil
		}, sl.WithSlots(4), sl.WithLease(time.Minute))
	}()
	restartAll := func() {
		for node := range 3 {
			cluster.Kill(node)
		}
		for node := range 3 {
			require.NoError(t, cluster.Restart(s.ctx, node))
		}
	}
	s.awaitBill(func(b *admin.Bill) bool { return b.Times[bill.Finished] > 0 })
	restartAll()
	require.NoError(t, s.Wait(s.ctx, intJobs))
	require.EqualValues(t, 400, done.Load())
	atLeast := func(b *admin.Bill) bool {
		return b.Times[bill.Open] == 0 && b.Times[bill.Finished] >= useful.millis()-1
	}
	before := s.awaitBill(atLeast)
	require.Less(t, before.Times[bill.Finished], useful.millis()+useful.millis()/20)
	require.LessOrEqual(t, before.Times.Paid(), 4*time.Since(began).Milliseconds()+4)
	require.False(t, before.Partial)
	restartAll()
	s.awaitBill(atLeast)

	emptiedAt := time.Now()
	require.NoError(t, s.EmptySpace(s.ctx, s.name))
	s.awaitBill(func(b *admin.Bill) bool { return b.Times[bill.Idle] > 0 })
	stop()
	require.NoError(t, <-ended)
	after := s.awaitBill(func(*admin.Bill) bool { return true })
	require.Zero(t, after.Times[bill.Finished])
	require.LessOrEqual(t, after.Times.Paid(), 4*time.Since(emptiedAt).Milliseconds()+4)
}

func TestAWorkerOfTwoSpacesIsPaidForOnce(t *testing.T) {
	first := newSpace(t, nil)
	second := newSpaceAt(t, first.addrs, nil)
	first.out(job(0)...)
	second.out(job(1)...)
	var took [2]stopwatch
	began := time.Now()
	require.NoError(t, first.Work(first.ctx, intJobs, func(_ context.Context, job sl.Tuple) (sl.Effects, error) {
		took[job.Int(1)].sleep(time.Duration(1+2*job.Int(1)) * 200 * time.Millisecond)
		return sl.Effects{}, nil
	}, sl.UntilDone(), sl.WithSlots(3), sl.WithSpaces(first.name, second.name)))
	paid := 3 * time.Since(began).Milliseconds()
	var billed int64
	for i, s := range []*space{first, second} {
		b := s.awaitBill(func(b *admin.Bill) bool { return b.Times[bill.Finished] >= took[i].millis()-1 })
		billed += b.Times.Paid()
	}
	require.LessOrEqual(t, billed, paid+3)
	require.GreaterOrEqual(t, billed, 3*took[1].millis()-10)
}

func TestAWorkerThatIsFarSlowerThanItsFleetIsBilledAsSlow(t *testing.T) {
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(20)))
	working, stop := context.WithCancel(s.ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stop()
	for _, length := range []time.Duration{10 * time.Millisecond, 200 * time.Millisecond} {
		worker := s.another()
		workers.Go(func() {
			assert.NoError(t, worker.Work(working, intJobs, func(_ context.Context, job sl.Tuple) (sl.Effects, error) {
				time.Sleep(length)
				return sl.Effects{Outs: []sl.Tuple{job}}, nil
			}, sl.WithSlots(8), sl.WithAhead(0)))
		})
	}
	s.awaitBill(func(b *admin.Bill) bool { return b.Times[bill.Slow] > b.Times.Paid()/5 })
}

func TestTheBillSaysThatItLacksThoseWhoClaimByThemselves(t *testing.T) {
	s := newSpace(t, nil)
	s.out(job(0)...)
	require.NoError(t, s.claim(intJobs).Finish(s.ctx, sl.Effects{}))
	require.Zero(t, s.awaitBill(func(b *admin.Bill) bool { return b.Partial }).Times)
}
