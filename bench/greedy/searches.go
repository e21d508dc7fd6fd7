package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline"
)

// These loads search a bag that does not change, so each of them checks every answer.

const topTuples = 1000

// bestScores are those that a top of the rows must give, in order.
var bestScores = sync.OnceValue(func() []int64 {
	scores := make([]int64, *tuples)
	for i := range scores {
		scores[i] = scatter(int64(i))
	}
	slices.SortFunc(scores, func(a, b int64) int { return cmp.Compare(b, a) })
	return scores[:topTuples]
})

func isRow(t shardline.Tuple) bool { return t.Int(2) == scatter(t.Int(1)) && t[3] == padding }

func checkTop(ctx context.Context, c *shardline.Client, _ int) error {
	best, err := c.Top(ctx, rows, shardline.Ranking{Field: 2, Max: topTuples})
	isRight := func(t shardline.Tuple, score int64) bool { return isRow(t) && t.Int(2) == score }
	if err == nil && !slices.EqualFunc(best, bestScores(), isRight) {
		err = fmt.Errorf("a top gave %d tuples that are not the best", len(best))
	}
	return err
}

func checkRange(ctx context.Context, c *shardline.Client, loop int) error {
	low, end := int64(1000*loop), int64(1000*loop+100)
	page, _, err := c.ScanPage(ctx, shardline.Pattern{"row", shardline.Int, shardline.Where(shardline.Int).Ge(low).Lt(end), shardline.String}, nil, 1000)
	for _, t := range page {
		if !isRow(t) || t.Int(2) < low || t.Int(2) >= end {
			return fmt.Errorf("a scan from %d to %d gave %v", low, end, t)
		}
	}
	return err
}

func checkProbe(ctx context.Context, c *shardline.Client, loop int) error {
	none := shardline.Where(shardline.Int).Ge(1 << 19).Lt(1<<19 + 1 + loop)
	t, found, err := c.Rdp(ctx, shardline.Pattern{"row", shardline.Where(shardline.Int).Ge(int(time.Now().UnixNano() % 1000)), none, "absent"})
	if found {
		err = fmt.Errorf("a probe that has no match gave %v", t)
	}
	return err
}

// resultID spreads the IDs, so that no part of the bag has a range of its own.
func resultID(i int64) int64 { return i * 0x9e3779b97f4a7c1 }

func writeResults(ctx context.Context, c *shardline.Client) error {
	var writers errgroup.Group
	writers.SetLimit(16)
	for first := int64(0); first < *tuples; first += batchTuples {
		writers.Go(func() error {
			return c.OutBatch(ctx, batchOf(first, func(b *shardline.Batch, i int64) { b.Text("result").Int(resultID(i)).Float(float64(i)) }))
		})
	}
	return writers.Wait()
}

func checkLookUp(ctx context.Context, c *shardline.Client, _ int) error {
	i := rand.Int64N(*tuples)
	t, found, err := c.Rdp(ctx, shardline.Pattern{"result", resultID(i), shardline.Float})
	if err == nil && (!found || t.Int(1) != resultID(i) || t[2] != float64(i)) {
		err = fmt.Errorf("a look-up of result %d gave %v", i, t)
	}
	return err
}
