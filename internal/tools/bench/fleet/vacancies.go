package fleet

import (
	"context"
	"sync"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/sys/pace"
	"github.com/shardline/shardline/internal/tools/bench/screen"
)

// vacancies stands for an autoscaler that follows the backlog. It lets replacements boot while jobs are waiting for them.
type vacancies struct {
	mu sync.Mutex
	// open has the replacements that are due, oldest first.
	open []vacancy
}

type vacancy struct {
	// due ends if the machine's place is preempted again before it has booted.
	due    context.Context
	slots  int
	filled chan struct{}
}

// await reports whether a machine is wanted before ctx ends.
func (v *vacancies) await(ctx context.Context, slots int) bool {
	filled := make(chan struct{})
	v.mu.Lock()
	v.open = append(v.open, vacancy{ctx, slots, filled})
	v.mu.Unlock()
	select {
	case <-filled:
		return true
	case <-ctx.Done():
		return false
	}
}

// fill boots machines for this process's share of the waiting jobs, until ctx ends.
func (v *vacancies) fill(ctx context.Context, client *shardline.Client, share float64) {
	for pace.Sleep(ctx, pollEvery) {
		v.mu.Lock()
		isAnyOpen := len(v.open) > 0
		v.mu.Unlock()
		if isAnyOpen {
			counts, _ := client.Count(ctx, screen.JobPattern) // A count that fails boots nothing.
			v.bootFor(float64(counts.Waiting) * share)
		}
	}
}

// bootFor boots machines until they have a slot for each of these jobs.
func (v *vacancies) bootFor(jobs float64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for ; jobs > 0 && len(v.open) > 0; v.open = v.open[1:] {
		if next := v.open[0]; next.due.Err() == nil {
			close(next.filled)
			jobs -= float64(next.slots)
		}
	}
}
