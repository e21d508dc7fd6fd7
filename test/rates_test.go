package test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sl "github.com/shardline/shardline"
)

// startLog has the times at which jobs have started.
type startLog struct {
	mu    sync.Mutex
	times []time.Time
}

func (l *startLog) note(jobs int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.times = append(l.times, slices.Repeat([]time.Time{time.Now()}, jobs)...)
}

// extremes returns the fewest and the most starts in any 10 s between the first and the last.
func (l *startLog) extremes() (fewest, most int) {
	fewest = len(l.times)
	for first, at := range l.times {
		end, _ := slices.BinarySearchFunc(l.times, at.Add(10*time.Second), time.Time.Compare)
		if most = max(most, end-first); end < len(l.times) {
			fewest = min(fewest, end-first-1)
		}
	}
	return fewest, most
}

// The simulation checks that a rate is reached, since that depends on this machine's speed here.
func TestARateBoundsTheStartsOfEveryKindOfLoop(t *testing.T) {
	pattern := sl.Pattern{"job", sl.Int}
	for _, rate := range []int{20, 1000} {
		for _, width := range []sl.Width{sl.Ordered, sl.Wide} {
			for _, kind := range []string{"ahead", "batches"} {
				t.Run(fmt.Sprint(rate, " ", width, " ", kind), func(t *testing.T) {
					s, jobs := newSpace(t, nil), 13*rate
					info, err := s.SetBag(s.ctx, pattern, sl.BagSettings{Width: width, Rate: float64(rate)})
					require.NoError(t, err)
					require.InDelta(t, rate, info.Rate, 0)
					for some := range slices.Chunk(manyJobs(jobs), rate/2) {
						require.NoError(t, s.OutMany(s.ctx, some))
					}
					var log startLog
					if kind == "batches" {
						err = s.WorkBatches(s.ctx, pattern, 1000, func(ctx context.Context, batch []*sl.BatchJob) error {
							log.note(len(batch))
							return new(batchLog).succeed(ctx, batch)
						}, sl.WithSlots(2), sl.WithBatchWait(4*time.Second), sl.UntilDone())
					} else {
						err = s.Work(s.ctx, pattern, func(_ context.Context, job sl.Tuple) (sl.Effects, error) {
							log.note(1)
							time.Sleep(5 * time.Millisecond)
							return effectsOf(job), nil
						}, sl.WithSlots(32), sl.WithAhead(500), sl.UntilDone())
					}
					require.NoError(t, err)
					s.requireDoneOnce(jobs)
					fewest, most := log.extremes()
					t.Logf("from %d to %d starts in 10 s", fewest, most)
					require.LessOrEqual(t, most, rate*105/10)
				})
			}
		}
	}
}
