package fleet

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/sys/pace"
	"github.com/shardline/shardline/internal/tools/bench/screen"
)

const (
	// leastStock is how many jobs are loaded at once, unless the fleet cannot do as many, or is very large.
	leastStock = 10_000_000
	loaders    = 4
	workerWait = 2 * time.Second
	pollEvery  = 200 * time.Millisecond
)

// campaign is the owner's side of the work: it loads jobs and parameters, and checks what becomes of them.
type campaign struct {
	*Config
	client *shardline.Client
	audit  screen.Audit
	// loaded counts the jobs that have been written, and due those that may be by now.
	loaded, due int64
	// parked counts the jobs that were found parked at the end.
	parked int64
}

// mostJobs is what the fleet could do with no slot ever idle, and enough more for loops to claim ahead.
func (c *campaign) mostJobs() int64 {
	return int64(float64(c.Slots) * (4 + 1.2*(c.Duration+2*time.Second).Seconds()/c.JobLength.Seconds()))
}

func (c *campaign) prepare(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(64)
	if c.due = c.mostJobs(); c.isWhole() {
		c.due = c.jobsOfStep()
		group.Go(func() error { return c.client.Out(ctx, shardline.Tuple(loadingPattern)) })
	}
	group.Go(func() error { return c.restock(ctx) })
	for key := range c.Keys {
		group.Go(func() error { return c.setParam(ctx, key) })
	}
	return group.Wait()
}

// restock fills the bag if it is half empty.
func (c *campaign) restock(ctx context.Context) error {
	done := c.audit.Results.Load() / screen.Poses
	if c.loaded-done > c.Stock/2 {
		return nil
	}
	var group errgroup.Group
	group.SetLimit(loaders)
	for end := min(done+c.Stock, c.due); c.loaded < end; {
		first, next := c.loaded, min(c.loaded+c.BatchJobs(), end)
		c.loaded = next
		group.Go(func() error {
			return screen.Insist(ctx, func() error {
				_, err := c.Load(ctx, c.client, first, next, shardline.WithID(fmt.Sprint("jobs-", first)))
				return err
			})
		})
	}
	return group.Wait()
}

// setParam gives a parameter new padding, which no score depends on.
func (c *campaign) setParam(ctx context.Context, key int) error {
	noise := make([]byte, c.ParamBytes)
	_, _ = rand.Read(noise) // it never fails
	value := screen.ParamValue(key) + "\n" + base64.StdEncoding.EncodeToString(noise)[:c.ParamBytes]
	return screen.Insist(ctx, func() error {
		_, _, err := c.client.Update(ctx, shardline.Set(shardline.Pattern{"param", key, shardline.String}, shardline.Tuple{"param", key, value}))
		return err
	})
}

// takeUnfinished empties the bag, parked jobs included, and waits for the jobs of dead machines to come back to it.
func (c *campaign) takeUnfinished(ctx context.Context) error {
	for {
		var left shardline.Counts
		err := c.audit.TakeUnfinished(ctx, c.client)
		if err == nil {
			err = screen.Insist(ctx, func() (err error) {
				left, err = c.client.Count(ctx, screen.JobPattern)
				return err
			})
		}
		switch {
		case err != nil || left == shardline.Counts{}:
			return err
		case left.Parked > 0:
			c.parked += left.Parked
			if _, err := c.client.Requeue(ctx, screen.JobPattern); err != nil {
				return err
			}
		case !c.waitAsWorker(ctx):
			return errors.Join(fmt.Errorf("%d jobs are still claimed, though every machine is off", left.Claimed), context.Cause(ctx))
		}
	}
}

// waitAsWorker waits briefly for a job, since the cluster spares silent machines until a worker needs theirs. It reports false if ctx has ended.
func (c *campaign) waitAsWorker(ctx context.Context) bool {
	brief, cancel := context.WithTimeout(ctx, workerWait)
	defer cancel()
	if claim, err := c.client.Claim(brief, screen.JobPattern); err == nil {
		_ = screen.Insist(ctx, func() error { return claim.Release(ctx) }) // the next count shows a failure
	}
	return pace.Sleep(ctx, pollEvery)
}
