package test

import (
	"context"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

func (s *space) held(p sl.Pattern) (jobs []sl.HeldJob) {
	s.t.Helper()
	for job, err := range s.Held(s.ctx, p) {
		require.NoError(s.t, err)
		jobs = append(jobs, job)
	}
	return jobs
}

// at returns a new connection to the same space through one node.
func (s *space) at(node int, opts ...sl.ConnectOption) *space {
	one := *s
	one.addrs = s.addrs[node : node+1]
	return one.another(opts...)
}

func (s *space) claimAll(p sl.Pattern, count int) (claims []*sl.Claim) {
	for len(claims) < count {
		more, err := s.ClaimMany(s.ctx, p, count-len(claims))
		require.NoError(s.t, err)
		claims = append(claims, more...)
	}
	return claims
}

// jobBag returns what the cluster says of the space's jobs.
func (s *space) jobBag() admin.Bag {
	spaces, err := s.Spaces(s.ctx)
	require.NoError(s.t, err)
	id := spaces[slices.IndexFunc(spaces, func(info sl.SpaceInfo) bool { return info.Name == s.name })].ID
	all, err := s.Bags(s.ctx)
	require.NoError(s.t, err)
	return all.Bags[slices.IndexFunc(all.Bags, func(bag admin.Bag) bool { return bag.Space == id })]
}

func requireOurs(t *testing.T, job sl.HeldJob) {
	t.Helper()
	host, err := os.Hostname()
	require.NoError(t, err)
	require.Equal(t, host, job.Host)
	require.Equal(t, os.Getpid(), job.Process)
}

func TestAHeldJobIsListedAndTakenBack(t *testing.T) {
	routes(t, func(t *testing.T, s *space, jobs sl.Pattern) {
		worker, viewer := s.at(0), s.at(1)
		require.Empty(t, viewer.held(jobs))
		require.NoError(t, s.Out(s.ctx, job(1), sl.WithPriority(3)))
		_, err := worker.claim(jobs).Fail(s.ctx, "once")
		require.NoError(t, err)
		claim := worker.claim(jobs)
		require.NoError(t, s.Out(s.ctx, job(2), sl.WithDelay(time.Hour)))

		listed := viewer.held(jobs)
		require.Len(t, listed, 1)
		requireOurs(t, listed[0])
		require.Equal(t, []any{job(1), 2, 3, false}, []any{listed[0].Tuple, listed[0].Tries, listed[0].Priority, listed[0].Gone})
		require.Empty(t, viewer.held(sl.Pattern{"job", sl.Where(sl.Int).Gt(1)}))

		taken, err := viewer.TakeBack(s.ctx, listed...)
		require.NoError(t, err)
		require.Equal(t, 1, taken)
		next := viewer.claim(jobs)
		require.Equal(t, []any{job(1), 1, 3}, []any{next.Tuple, next.Failures, next.Priority})
		err = claim.Finish(s.ctx, effectsOf(claim.Tuple))
		require.ErrorIs(t, err, sl.ErrClaimLost)
		require.ErrorContains(t, err, "taken back")
		taken, err = viewer.TakeBack(s.ctx, listed...)
		require.NoError(t, err)
		require.Zero(t, taken, "a repeat must spare the next worker")
		require.NoError(t, next.Finish(s.ctx, sl.Effects{}))

		_, err = viewer.TakeBack(s.ctx, sl.HeldJob{Tuple: job(1)})
		require.ErrorIs(t, err, sl.ErrInvalid)
	})
}

func TestALoopCarriesOnAfterItsJobIsTakenBack(t *testing.T) {
	s, jobs := newSpace(t, nil), sl.Pattern{"job", sl.Int}
	require.NoError(t, s.OutMany(s.ctx, manyJobs(200)))
	stuck, goOn, ended := make(chan struct{}), make(chan struct{}), make(chan error)
	hang := sync.OnceFunc(func() {
		close(stuck)
		<-goOn
	})
	go func() {
		ended <- s.another().Work(s.ctx, jobs, func(_ context.Context, job sl.Tuple) (sl.Effects, error) {
			if job[1] == int64(100) {
				hang()
			}
			return effectsOf(job), nil
		}, sl.UntilDone())
	}()
	<-stuck
	listed := s.held(sl.Pattern{"job", 100})
	require.Len(t, listed, 1)
	requireOurs(t, listed[0])
	taken, err := s.TakeBack(s.ctx, listed...)
	require.NoError(t, err)
	require.Equal(t, 1, taken)
	close(goOn)
	require.NoError(t, <-ended)
	s.requireDoneOnce(200)
}

func TestJobsThatFailAfterTheyWereTakenBackDoNotCountAgainstTheirWorker(t *testing.T) {
	const count = 12
	s, jobs := newSpace(t, nil), sl.Pattern{"job", sl.Int}
	require.NoError(t, s.OutMany(s.ctx, manyJobs(count)))
	stuck, goOn, ended := make(chan struct{}, count), make(chan struct{}), make(chan error)
	go func() {
		ended <- s.another().Work(s.ctx, jobs, func(context.Context, sl.Tuple) (sl.Effects, error) {
			time.Sleep(time.Second)
			stuck <- struct{}{}
			<-goOn
			return sl.Effects{}, os.ErrInvalid
		}, sl.UntilDone(), sl.WithSlots(count), sl.WithAhead(0))
	}()
	for range count {
		<-stuck
	}
	taken, err := s.TakeBack(s.ctx, s.held(jobs)...)
	require.NoError(t, err)
	require.Equal(t, count, taken)
	for range count {
		require.NoError(t, s.claim(jobs).Finish(s.ctx, sl.Effects{}))
	}
	close(goOn)
	require.NoError(t, <-ended)
}

func TestWorkersThatHaveLeftAreStillNamed(t *testing.T) {
	s, jobs := newSpace(t, nil), sl.Pattern{"job", sl.Int}
	require.NoError(t, s.OutMany(s.ctx, manyJobs(2)))
	script := s.at(0)
	script.claim(jobs, sl.Detached(), sl.WithLease(time.Hour))
	require.NoError(t, script.Close())
	worker, line := s.mortal()
	worker.claim(jobs, sl.WithLease(time.Hour))
	line.cut()
	viewer := s.at(1)
	require.Eventually(t, func() bool { return viewer.held(sl.Pattern{"job", 1})[0].Gone }, maxWait, 10*time.Millisecond)
	for _, job := range viewer.held(jobs) {
		requireOurs(t, job)
		require.NotEqual(t, job.Detached, job.Gone)
	}
}

func TestAListingOutlivesLeadersAndFollowsWorkers(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{Shards: 4})
	s, jobs := newSpaceAt(t, cluster.Addrs(), map[string]int{"job": 1}), sl.Pattern{"job", sl.Int}
	const count = 5 * limits.BatchHeld
	require.NoError(t, s.OutMany(s.ctx, manyJobs(count)))
	worker := s.at(0)
	worker.claimAll(jobs, count)
	claimed := time.Now()
	var listed []sl.HeldJob
	var restarted time.Duration
	for job, err := range s.at(1).Held(s.ctx, jobs) {
		require.NoError(t, err)
		listed = append(listed, job)
		if len(listed) == 1 {
			for node := range cluster.Addrs() {
				cluster.Kill(node)
				require.NoError(t, cluster.Restart(s.ctx, node))
			}
			worker.requireCounts(jobs, sl.Counts{Claimed: count})
			restarted = time.Since(claimed)
		}
	}
	seen := map[any]bool{}
	for _, job := range listed {
		seen[job.Tuple[1]] = true
	}
	require.Len(t, seen, count)
	require.Len(t, listed, count)
	last := listed[count-1]
	requireOurs(t, last)
	require.GreaterOrEqual(t, last.Age, restarted-5*time.Millisecond, "an age must not start again")
	taken, err := s.TakeBack(s.ctx, listed...)
	require.NoError(t, err)
	require.Equal(t, count, taken)
	s.requireCounts(jobs, sl.Counts{Waiting: count})
}

func TestBagsShowWorkersLengthsAndOverdueJobs(t *testing.T) {
	s, jobs := newSpace(t, map[string]int{"job": 1}), sl.Pattern{"job", sl.Int}
	require.NoError(t, s.OutMany(s.ctx, manyJobs(100)))
	for range 40 {
		require.NoError(t, s.claim(jobs).Finish(s.ctx, sl.Effects{}))
	}
	s.at(0).claimAll(jobs, 30)
	s.at(1).claimAll(jobs, 20)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(7), sl.WithPriority(5)))
	require.NoError(t, s.OutMany(s.ctx, manyJobs(3), sl.WithPriority(5), sl.WithDelay(time.Hour)))

	bag := s.jobBag()
	require.Equal(t, []uint64{17, 53, 3, 40, 2}, []uint64{bag.Waiting, bag.Claimed, bag.Delayed, bag.Done, bag.Workers})
	require.Equal(t, map[uint8]uint64{5: 7}, bag.Urgent)
	require.NotZero(t, bag.MedianMillis)
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		bag = s.jobBag()
		require.EqualValues(c, 50, bag.Overdue)
	}, maxWait, 200*time.Millisecond)
	require.Len(t, bag.Oldest, admin.ListedOverdue)
	require.EqualValues(t, os.Getpid(), bag.Oldest[0].Process)
	require.Greater(t, bag.Oldest[0].AgeMillis, 4*bag.P95Millis)
}
