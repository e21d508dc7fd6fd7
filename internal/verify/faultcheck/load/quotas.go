package load

import (
	"context"
	"errors"
	"strings"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/verify/faultcheck/verdict"
)

// Each tuple takes quotaTupleBytes, and the quota has room for quotaTuples.
const quotaTupleBytes, quotaTuples = 100, 20

// startQuotas fills a space to its quota, runs a job there, and drains it again. It has one bag, so the limit is exact under any fault.
func startQuotas(r *Run) (audit func()) {
	owner, drop := r.ownSpace("quota", nil)
	owner.insist("set space", owner.space, func(ctx context.Context) (any, error) {
		return owner.SetSpace(ctx, owner.space, shardline.SpaceSettings{MaxBytes: new(int64(quotaTuples * quotaTupleBytes))})
	})
	r.repeat(r.OpsPerSecond/1000, func() { pick(r.plain).in(owner.space).fillToQuota() })
	dropSpread, dropMixed := startSpreadQuota(r), startMixedQuota(r)
	return func() {
		drop()
		dropSpread()
		dropMixed()
	}
}

// ownSpace makes a space for one workload.
func (r *Run) ownSpace(suffix string, keys map[string]int) (c *client, drop func()) {
	c = r.plain[0].in(r.plain[0].space + "-" + suffix)
	c.insist("create space", c.space, func(ctx context.Context) (any, error) { return c.CreateSpace(ctx, c.space, keys) })
	return c, func() {
		c.insist("drop space", c.space, func(ctx context.Context) (any, error) { return nil, c.DropSpace(ctx, c.space) })
	}
}

func (c *client) fillToQuota() {
	rows, stored := shardline.Pattern{"q", shardline.Int, shardline.Bytes}, 0
	for isFull := false; !isFull && stored <= quotaTuples; {
		row := shardline.Tuple{"q", stored, payload(0, quotaTupleBytes-6)}
		c.insist("out", row[:2], func(ctx context.Context) (any, error) {
			err := c.Out(ctx, row)
			if isFull = errors.Is(err, shardline.ErrDiskFull) && strings.Contains(err.Error(), "quota"); isFull {
				return err, nil
			} else if err == nil {
				stored++
			}
			return nil, err
		})
	}
	if stored != quotaTuples {
		c.run.Violate(verdict.WithinQuota, "a space with room for %d tuples took %d", quotaTuples, stored)
	}
	if stored > 0 {
		held, _ := c.claimStored(rows)
		c.settle("finish", held, effects{outs: []shardline.Tuple{held.tuple, held.tuple}})
		stored++
	}
	if c.drain(rows, func(shardline.Tuple, span) { stored-- }); stored != 0 {
		c.run.Violate(verdict.WithinQuota, "a space at its quota had %d fewer tuples than it had accepted", stored)
	}
	c.run.Add("spaces filled to their quota", 1)
}
