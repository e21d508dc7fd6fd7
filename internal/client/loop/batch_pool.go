package loop

import (
	"cmp"
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/client/losses"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// One claim seldom fills a batch: a reply has a limited size, and comes from one shard. So a slot claims again and again.
// The slots take turns at that, and each claims for all that are waiting. Few jobs then make one full batch and not many small ones.

// lateClaimWait bounds each further claim once a batch has waited long enough.
const lateClaimWait = time.Second

// uncountedClaims is how many such claims a batch makes before it settles for the jobs that are then in the bag.
const uncountedClaims = 2

// batchPool is the jobs that have been claimed for the waiting slots.
type batchPool struct {
	waiting atomic.Int64
	// nextSize bounds the next batch, unless it is 0.
	nextSize atomic.Int64
	// turn is held while a slot fills its batch.
	turn sync.Mutex
	mu   sync.Mutex
	jobs []*claimed.Job
}

// gatherBatch waits for a slot's next jobs. It returns none if the loop may start no more.
// Once the first job has come, begin says whether it may run. It waits for others only until patient ends.
func (l *loop) gatherBatch(patient context.Context, begin func() bool) (jobs []*claimed.Job) {
	pool := &l.pool
	pool.waiting.Add(1)
	pool.turn.Lock()
	defer pool.turn.Unlock()
	allowed := l.leftOfLimit()
	size, bytes := min(cmp.Or(int(pool.nextSize.Swap(0)), l.Batches.Size), allowed), 0
	isFull := func() bool {
		pool.mu.Lock()
		defer pool.mu.Unlock()
		for ; len(pool.jobs) > 0; pool.jobs = pool.jobs[1:] {
			next := pool.jobs[0]
			if size = min(size, losses.BatchSize(l.Batches.Size, next.Losses)); len(jobs) >= size || bytes+next.Size > limits.BatchJobBytes {
				return true
			}
			jobs, bytes = append(jobs, next), bytes+next.Size
		}
		return len(jobs) >= size
	}
	wanted := func() int { return min(min(size*int(pool.waiting.Load()), allowed)-len(jobs), limits.BatchClaims) }
	for !isFull() && len(jobs) == 0 && l.claiming.Err() == nil {
		pool.add(l.claimUpTo(l.claiming, wanted()))
	}
	mayRun := len(jobs) > 0 && begin()
	for goesOn, late := mayRun, 0; goesOn && !isFull() && l.claiming.Err() == nil; {
		patience := l.batchWait(jobs[0]) - (clock() - jobs[0].Arrived)
		if patience <= 0 || patient.Err() != nil {
			if jobs[0].IsPaced { // The jobs that are in the bag would come only at its rate.
				break
			}
			if late++; late == uncountedClaims+1 { // A trickle of jobs must not hold the batch back.
				size = len(jobs) + l.countWaiting(size-len(jobs))
				continue
			}
		}
		var claims []claimed.Job
		claims, goesOn = l.claimMore(patient, wanted(), patience)
		pool.add(claims)
	}
	if pool.waiting.Add(-1) == 0 {
		l.returnPool()
	}
	if !mayRun || l.claiming.Err() != nil {
		l.ahead.handBack(jobs...)
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.begun += int64(len(jobs))
	return jobs
}

func (p *batchPool) add(claims []claimed.Job) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := range claims {
		p.jobs = append(p.jobs, &claims[i])
	}
}

// claimMore adds to a batch that may wait this much longer. After that it takes only jobs that are in the bag, and reports whether it got any.
func (l *loop) claimMore(patient context.Context, wanted int, patience time.Duration) (claims []claimed.Job, goesOn bool) {
	isLate := patience <= 0 || patient.Err() != nil
	if isLate {
		patient, patience = l.claiming, lateClaimWait
	}
	ctx, cancel := context.WithTimeout(patient, patience)
	defer cancel()
	if isLate {
		if seen, _ := l.space.callAtOnce(ctx, &wire.Request{Op: wire.OpRdp, Pattern: l.jobs.Encoded}); seen.Count == 0 { // the next batch meets any error
			return nil, false
		}
	}
	claims = l.claimUpTo(ctx, wanted)
	return claims, !isLate || len(claims) > 0
}

// countWaiting returns how many jobs are in the bag, up to most. Only a large bag takes long to count.
func (l *loop) countWaiting(most int) int {
	ctx, cancel := context.WithTimeout(l.claiming, lateClaimWait)
	defer cancel()
	counts, err := l.space.callAtOnce(ctx, &wire.Request{Op: wire.OpCount, Pattern: l.jobs.Encoded})
	if err != nil {
		return most
	}
	return int(min(counts.Count, uint64(most)))
}

func (l *loop) returnPool() {
	l.pool.mu.Lock()
	defer l.pool.mu.Unlock()
	l.ahead.handBack(l.pool.jobs...)
	l.pool.jobs = nil
}

// leftOfLimit is how many more jobs the loop may start.
func (l *loop) leftOfLimit() int {
	if l.Limit == 0 {
		return math.MaxInt
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return int(l.Limit - l.begun)
}
