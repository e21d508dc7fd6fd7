package backup_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/tools/localcluster"
	"github.com/shardline/shardline/internal/tools/localcluster/clustertest"
)

const (
	chains  = 48
	workers = 32
)

var anyJob = shardline.Pattern{"job", shardline.Int}

// campaign never runs out: finishing job n writes its results and job n+chains, on other
// shards. So at any instant, each chain has one job and the results of all before it.
type campaign struct {
	finished atomic.Int64
	claims   sync.Map // of a job's number, its claim's ID
	stop     func()
}

func finish(ctx context.Context, claim *shardline.Claim, job int64) error {
	return claim.Finish(ctx, shardline.Effects{
		Outs:    []shardline.Tuple{{"result", job}, {"audit", job}, {"job", job + chains}},
		Updates: []shardline.Update{shardline.Add(shardline.Pattern{"total", shardline.Int}, 1, 1).OrCreate(shardline.Tuple{"total", 0})},
	}, shardline.WithID(fmt.Sprint("finish ", job)))
}

func startCampaign(t *testing.T, client *shardline.Client) *campaign {
	c, ctx := &campaign{}, bounded(t)
	for job := range chains {
		require.NoError(t, client.Out(ctx, shardline.Tuple{"job", job}))
	}
	var stopping atomic.Bool
	var working sync.WaitGroup
	c.stop = func() {
		stopping.Store(true)
		working.Wait()
	}
	t.Cleanup(c.stop)
	for range workers {
		working.Go(func() {
			for !stopping.Load() {
				claim, err := client.Claim(ctx, anyJob, shardline.Detached(), shardline.WithLease(time.Hour))
				if !assert.NoError(t, err) {
					return
				}
				job := claim.Tuple[1].(int64)
				c.claims.Store(job, claim.ID())
				assert.NoError(t, finish(ctx, claim, job))
				c.finished.Add(1)
			}
		})
	}
	return c
}

// goOn returns how many jobs are finished once some more are.
func (c *campaign) goOn(t *testing.T) int64 {
	target := c.finished.Load() + 200
	until(t, "the campaign goes on", func() bool { return c.finished.Load() >= target })
	return target
}

func (c *campaign) finishAgain(t *testing.T, client *shardline.Client, job int64) {
	id, ok := c.claims.Load(job)
	require.True(t, ok, "job %d is not waiting, and was never claimed", job)
	claim, err := client.ResumeClaim(id.(string))
	require.NoError(t, err)
	require.NoError(t, finish(bounded(t), claim, job), "job %d", job)
}

func numbers(t *testing.T, client *shardline.Client, name string) map[int64]bool {
	set := map[int64]bool{}
	for _, tuple := range scan(t, client, name, shardline.Int) {
		require.False(t, set[tuple[1].(int64)], "%v is there twice", tuple)
		set[tuple[1].(int64)] = true
	}
	return set
}

// account requires every job to be exactly one of waiting, claimed and finished. It returns
// the claimed ones, and each chain's last finished one.
func account(t *testing.T, client *shardline.Client) (claimed, last []int64, finished int64) {
	until(t, "the outboxes are empty", func() bool {
		bags, err := client.Bags(bounded(t))
		require.NoError(t, err)
		return bags.Outbox == 0 && len(bags.Missing) == 0
	})
	results, waiting := numbers(t, client, "result"), numbers(t, client, "job")
	require.Equal(t, results, numbers(t, client, "audit"))
	for job := range int64(chains) {
		for ; results[job]; job += chains {
			finished++
		}
		if job >= chains {
			last = append(last, job-chains)
		}
		if !waiting[job] {
			claimed = append(claimed, job)
		}
	}
	require.Len(t, results, int(finished), "a chain has a gap")
	require.Equal(t, []shardline.Tuple{{"total", finished}}, scan(t, client, "total", shardline.Int))
	counts, err := client.Count(bounded(t), anyJob)
	require.NoError(t, err)
	require.EqualValues(t, chains-len(claimed), counts.Waiting)
	require.EqualValues(t, len(claimed), counts.Claimed)
	return claimed, last, finished
}

// audit checks a restored campaign, and that its workers can pick up where they were.
func (c *campaign) audit(t *testing.T, client *shardline.Client, atLeast int64) {
	claimed, last, finished := account(t, client)
	require.GreaterOrEqual(t, finished, atLeast, "a finish that was confirmed before the backup is missing")
	for _, job := range append(last, claimed...) {
		c.finishAgain(t, client, job)
	}
	stillClaimed, _, finishedNow := account(t, client)
	require.Empty(t, stillClaimed)
	require.Equal(t, finished+int64(len(claimed)), finishedNow)
}

func TestBackupsOfARunningCampaignHoldEveryJobOnce(t *testing.T) {
	for name, test := range map[string]struct {
		keys     map[string]int
		nodeDown bool
		nodes    []int // to restore each backup onto
	}{
		"plain":     {nodes: []int{1, 2}},
		"keyed":     {keys: map[string]int{"job": 1, "result": 1, "audit": 1}, nodes: []int{1, 1, 1, 5}},
		"node down": {keys: map[string]int{"job": 1}, nodeDown: true, nodes: []int{1, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := clustertest.Start(t, localcluster.Options{Shards: 8})
			client := connect(t, cluster)
			_, err := client.CreateSpace(bounded(t), "screen", test.keys)
			require.NoError(t, err)
			c, taker := startCampaign(t, client.Space("screen")), newTaker(t, cluster.Addrs()...)
			var dirs []string
			var before []int64
			for i := range test.nodes {
				before = append(before, c.goOn(t))
				if i == 0 && test.nodeDown {
					cluster.Kill(1)
				}
				dirs = append(dirs, take(t, taker))
			}
			c.goOn(t)
			c.stop()
			cluster.Stop()
			for i, nodes := range test.nodes {
				restored := restore(t, dirs[i], nodes)
				if nodes >= 3 {
					restored.Kill(0) // it serves only once the first node's copy is not needed
				}
				c.audit(t, connect(t, restored).Space("screen"), before[i])
				restored.Stop()
			}
		})
	}
}

func TestBackupsThatRaceWithFailoversHoldEveryJobOnce(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Shards: 8})
	client := connect(t, cluster)
	_, err := client.CreateSpace(bounded(t), "screen", map[string]int{"job": 1})
	require.NoError(t, err)
	c, taker := startCampaign(t, client.Space("screen")), newTaker(t, cluster.Addrs()...)
	before := map[string]int64{}
	for node := range cluster.Addrs() {
		finished := c.goOn(t)
		time.AfterFunc(rand.N(10*time.Millisecond), func() { cluster.Kill(node) })
		before[take(t, taker)] = finished
		<-cluster.Exited(node)
		require.NoError(t, cluster.Restart(bounded(t), node))
		require.NoError(t, cluster.WaitReady(bounded(t)))
	}
	c.stop()
	cluster.Stop()
	for dir, finished := range before {
		restored := restore(t, dir, 1)
		c.audit(t, connect(t, restored).Space("screen"), finished)
		restored.Stop()
	}
}
