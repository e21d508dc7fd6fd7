package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/shardline/shardline"
)

// load is one kind of greedy client. Each of `clients` connections repeats `request` in `each` loops.
type load struct {
	name          string
	prepare       func(context.Context, *shardline.Client) error
	clients, each int
	request       func(ctx context.Context, c *shardline.Client, loop int) error
}

const (
	batchTuples = 10_000
	claimedJobs = 100_000
)

var (
	padding = strings.Repeat("x", 90)
	rows    = shardline.Pattern{"row", shardline.Int, shardline.Int, shardline.String}
	// megabyte is a batch of about that size.
	megabyte = batchOf(0, func(b *shardline.Batch, i int64) { b.Text("row").Int(i).Int(scatter(i)).Text(padding) })
)

var loads = []load{
	{name: "idle"},
	{"batches", nil, 4, 1, func(ctx context.Context, c *shardline.Client, _ int) error { return c.OutBatch(ctx, megabyte) }},
	{"scans", writeRows, 30, 100, func(ctx context.Context, c *shardline.Client, _ int) error {
		for _, err := range c.ScanBatches(ctx, rows) {
			return err
		}
		return nil
	}},
	{"status", writeSpaces, 3, 1, func(ctx context.Context, c *shardline.Client, _ int) error {
		_, err := c.Bags(ctx)
		return err
	}},
	{"counts", claimJobs, 10, 10, func(ctx context.Context, c *shardline.Client, loop int) error {
		_, err := c.Count(ctx, shardline.Pattern{"job", loop})
		return err
	}},
	{"waits", claimJobs, 60, 100, func(ctx context.Context, c *shardline.Client, loop int) error {
		return c.Wait(ctx, shardline.Pattern{"job", loop})
	}},
	{"timeouts", nil, 30, 100, func(ctx context.Context, c *shardline.Client, _ int) error {
		brief, cancel := context.WithTimeout(ctx, time.Millisecond)
		defer cancel()
		if _, err := c.In(brief, shardline.Pattern{"never"}); brief.Err() == nil {
			return err
		}
		return nil
	}},
	{"top", writeRows, 10, 30, checkTop},
	{"ranges", writeRows, 10, 30, checkRange},
	{"probes", writeRows, 10, 30, checkProbe},
	{"lookups", writeResults, 8, 8, checkLookUp},
	{"moves", writeRows, 4, 1, func(ctx context.Context, c *shardline.Client, loop int) error {
		_, err := c.Move(ctx, rows, shardline.WithPriority(loop))
		return err
	}},
	{"drains", writeRows, 10, 30, func(ctx context.Context, c *shardline.Client, _ int) error {
		taken, err := c.InpBatch(ctx, rows, batchTuples)
		if err != nil || taken == nil || taken.Len() == 0 {
			return err
		}
		return c.OutBatch(ctx, taken)
	}},
	{name: "delays", prepare: writeDelayed},
}

// scatter spreads the numbers from 0 over 20 bits, in no order.
func scatter(i int64) int64 { return i * 2654435761 % (1 << 20) }

func batchOf(first int64, fill func(b *shardline.Batch, i int64)) *shardline.Batch {
	b := new(shardline.Batch)
	for i := range int64(batchTuples) {
		fill(b, first+i)
		b.End()
	}
	return b
}

func write(ctx context.Context, c *shardline.Client, count int64, fill func(*shardline.Batch, int64)) (err error) {
	for first := int64(0); first < count && err == nil; first += batchTuples {
		err = c.OutBatch(ctx, batchOf(first, fill))
	}
	return err
}

func writeRows(ctx context.Context, c *shardline.Client) error {
	return write(ctx, c, *tuples, func(b *shardline.Batch, i int64) { b.Text("row").Int(i).Int(scatter(i)).Text(padding) })
}

// writeSpaces makes 40 spaces of 30,000 signatures.
func writeSpaces(ctx context.Context, c *shardline.Client) error {
	for n := range 40 {
		name := fmt.Sprint("run", n)
		if _, err := c.CreateSpace(ctx, name, nil); err != nil {
			return err
		}
		if err := write(ctx, c.Space(name), 30_000, func(b *shardline.Batch, i int64) { b.Int(i).Text("done").Float(1.5) }); err != nil {
			return err
		}
	}
	return nil
}

func claimJobs(ctx context.Context, c *shardline.Client) error {
	err := write(ctx, c, claimedJobs, func(b *shardline.Batch, i int64) { b.Text("job").Int(i) })
	for claimed := 0; claimed < claimedJobs && err == nil; {
		var claims []*shardline.Claim
		claims, err = c.ClaimMany(ctx, shardline.Pattern{"job", shardline.Int}, 1000, shardline.Detached(), shardline.WithLease(time.Hour))
		claimed += len(claims)
	}
	return err
}

// writeDelayed returns just before ten million tuples fall due at once.
func writeDelayed(ctx context.Context, c *shardline.Client) error {
	const count, lead = 10_000_000, 6 * time.Second
	due := time.Now().Add(lead)
	batch := batchOf(0, func(b *shardline.Batch, i int64) { b.Text("later").Int(i) })
	for range count / batchTuples {
		if err := c.OutBatch(ctx, batch, shardline.WithDelay(max(time.Until(due), time.Millisecond))); err != nil {
			return err
		}
	}
	time.Sleep(time.Until(due) - settleTime)
	return nil
}
