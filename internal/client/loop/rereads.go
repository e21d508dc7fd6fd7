package loop

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A reply that was slow brings many jobs whose reads are too old, and their slots all find that out at once.
// A read for each would be most of a busy cluster's requests, so the slots share one.

// rereadLinger is how long the first of those slots waits for the others.
const rereadLinger = 10 * time.Millisecond

// rereader gathers a loop's jobs whose reads are too old.
type rereader struct {
	mu sync.Mutex
	// open has yet to be sent, and may be nil.
	open *reread
}

// reread is one request. Its jobs are copies, since a slot may stop waiting.
type reread struct {
	jobs []*claimed.Job
	// These are set when done is closed. reads has the new ones of the first jobs.
	reads  []claimed.Job
	sentAt time.Duration
	done   chan struct{}
}

// renewReads gives a job new reads, and reports whether they all have a match. Otherwise the job's own requests must follow.
// An answer may be late too, as in the socket of a suspended worker.
func (l *loop) renewReads(ctx context.Context, job *claimed.Job) bool {
	for range 1 + mostRereads {
		if !l.renewReadsOnce(ctx, job) {
			return false
		}
		if !hasOldReads(job, clock()) {
			break
		}
	}
	return true
}

func (l *loop) renewReadsOnce(ctx context.Context, job *claimed.Job) bool {
	r, i := l.ahead.rereader.join(l.starting, job)
	select {
	case <-r.done:
	case <-ctx.Done():
		return false
	}
	if i >= len(r.reads) {
		return false
	}
	job.TakeReads(&r.reads[i])
	job.Requested = r.sentAt
	return job.Unread == 0 && !lacksRead(job)
}

// join returns the request that will have a job's reads, and its place there.
func (rr *rereader) join(ctx context.Context, job *claimed.Job) (*reread, int) {
	rr.mu.Lock()
	defer rr.mu.Unlock()
	if rr.open == nil || rr.open.jobs[0].Terms.Space != job.Terms.Space {
		r := &reread{done: make(chan struct{})}
		time.AfterFunc(rereadLinger, func() { rr.send(ctx, r) })
		rr.open = r
	}
	rr.open.jobs = append(rr.open.jobs, &claimed.Job{Tuple: slices.Clone(job.Tuple), ID: wire.ClaimID{Shard: job.ID.Shard}, Terms: job.Terms})
	return rr.open, len(rr.open.jobs) - 1
}

func (rr *rereader) send(ctx context.Context, r *reread) {
	defer close(r.done)
	rr.mu.Lock()
	if rr.open == r {
		rr.open = nil
	}
	rr.mu.Unlock()
	r.sentAt = clock()
	if reads, err := r.jobs[0].Terms.Reread(ctx, r.jobs); err == nil { // The jobs' own requests meet any error again.
		r.reads = reads
	}
}
