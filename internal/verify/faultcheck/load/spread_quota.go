package load

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// growth is a way to store one row.
type growth func(ctx context.Context, c *client, row shardline.Tuple) error

var growths = map[string]growth{
	"out": func(ctx context.Context, c *client, row shardline.Tuple) error { return c.Out(ctx, row) },
	"group": func(ctx context.Context, c *client, row shardline.Tuple) error {
		return c.OutGroup(ctx, shardline.Group{Members: []shardline.Tuple{row}, Then: shardline.Tuple{"q", -1, []byte{}}})
	},
	"set": func(ctx context.Context, c *client, row shardline.Tuple) error {
		_, _, err := c.Update(ctx, shardline.Set(shardline.Pattern{"q", row[1], shardline.Bytes}, row))
		return err
	},
}

// startSpreadQuota fills a space on all shards and in several ways at once, and drains it again.
func startSpreadQuota(r *Run) (drop func()) {
	space, drop := r.spreadSpace("spread-quota")
	r.repeat(r.OpsPerSecond/1000, func() { r.raceToQuota(space, growths, mostUnderQuota) })
	return drop
}

// spreadSpace makes a space with a quota, whose rows go to all shards.
func (r *Run) spreadSpace(suffix string) (space string, drop func()) {
	owner, drop := r.ownSpace(suffix, map[string]int{"q": 1})
	owner.insist("set space", owner.space, func(ctx context.Context) (any, error) {
		return owner.SetSpace(ctx, owner.space, shardline.SpaceSettings{MaxBytes: new(int64(quotaTuples * quotaTupleBytes))})
	})
	return owner.space, drop
}

const mostUnderQuota = quotaTuples + quotaTuples/limits.QuotaWriteMargin

var quotaRows = shardline.Pattern{"q", shardline.Int, shardline.Bytes}

func (r *Run) raceToQuota(space string, ways map[string]growth, most int64) {
	var keys, stored atomic.Int64
	store := func(op string) (isFull bool) {
		c, row := pick(r.plain).in(space), shardline.Tuple{"q", keys.Add(1), payload(0, quotaTupleBytes-6)}
		c.insist(op, row[:2], func(ctx context.Context) (any, error) {
			err := ways[op](ctx, c, row)
			if isFull = errors.Is(err, shardline.ErrDiskFull) && strings.Contains(err.Error(), "quota"); isFull {
				return err, nil
			} else if err == nil {
				stored.Add(1)
			}
			return nil, err
		})
		return isFull
	}
	if store("out") {
		r.Violate(verdict.WithinQuota, "a space that was drained refused an out")
	}
	var writers sync.WaitGroup
	for op := range ways {
		writers.Go(func() {
			for isFull := false; !isFull && stored.Load() <= most; {
				isFull = store(op)
			}
		})
	}
	if writers.Wait(); stored.Load() > most {
		r.Violate(verdict.WithinQuota, "a space with room for %d tuples took %d on many shards", most, stored.Load())
	}
	pick(r.plain).in(space).cancel(quotaRows, 2*int(most)) // Members of groups cannot be taken, and each has a last job.
	r.Add("spaces filled on many shards", 1)
}
