package test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
)

// The slots end their jobs together, so those in stock wait for a whole job's length, which is longer than their first reads are good for.
func TestARenewedJobStartsWithFreshReads(t *testing.T) {
	const slots, jobLength, freshness = 8, 5 * time.Second, 2 * time.Second
	s := newSpace(t, nil)
	require.NoError(t, s.OutMany(s.ctx, manyJobs(200)))
	s.out("param", 0)
	var mu sync.Mutex
	var changedAt []time.Time
	var started int

	ctx, stop := context.WithCancel(s.ctx)
	var changer sync.WaitGroup
	defer changer.Wait()
	defer stop()
	changer.Go(func() {
		for c := s.another(); ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			if _, _, err := c.Update(ctx, sl.Add(sl.Pattern{"param", sl.Int}, 1, 1)); err == nil {
				mu.Lock()
				changedAt = append(changedAt, time.Now())
				mu.Unlock()
			}
		}
	})
	err := s.Work(ctx, anyJob, func(ctx context.Context, job sl.Tuple) (sl.Effects, error) {
		mu.Lock()
		if version := int(sl.ClaimOf(ctx).Reads[0].Int(1)); version < len(changedAt) {
			assert.Less(t, time.Since(changedAt[version]), freshness+200*time.Millisecond, "job %v has a stale parameter", job)
		}
		if started++; started == 3*slots+1 {
			stop()
		}
		mu.Unlock()
		select {
		case <-ctx.Done():
		case <-time.After(jobLength):
		}
		return sl.Effects{}, nil
	}, sl.WithSlots(slots), sl.WithReads(sl.Pattern{"param", sl.Int}))
	require.NoError(t, err)
}
