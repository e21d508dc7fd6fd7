package loop

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
)

// A job starts with reads that are at most two seconds old. Their age counts from the request,
// since a reply may lie in the socket of a suspended worker for any time. The request's wait at a busy node is
// left out, or each job would add a read to that node's load.
const freshReads = oldestStart

// mostRereads is how often a job's reads are made again because making them took too long.
const mostRereads = 2

// A job's reads may keep a slot from other spaces for readsInTurn. That doubles, up to mostSlowReads times, while reads that have a match take longer.
const readsInTurn, mostSlowReads = 500 * time.Millisecond, 8

// claimCheck is how often a job that waits for its reads asks whether it is still claimed. It waits no longer for one that has no match.
const claimCheck = limits.DefaultLease

// missingReads returns those that must be made before a job starts at this time.
func (s *Slot) missingReads(c *claimed.Job, at time.Duration) claimed.ReadSet {
	missing := c.Unread
	for i, read := range c.Reads {
		if read == nil || hasOldReads(c, at) || c.Requested < s.readsFrom {
			missing |= 1 << i
		}
	}
	return missing
}

func hasOldReads(job *claimed.Job, at time.Duration) bool {
	return len(job.Reads) > 0 && at-job.Requested-job.Waited > freshReads
}

func (p *pipeline) HasOldReads(job *claimed.Job, now time.Duration) bool {
	return hasOldReads(job, now)
}

// errReadsWait says that a job must wait for its reads where it holds up no other space.
var errReadsWait = errors.New("the job's reads have to wait")

// errNoMatch says that a job should be left to other workers, since its read may be misspelt only on this one.
var errNoMatch = errors.New("a read of the job has no match")

// awaitOwnResults waits for the slot's unstored results that a job's reads could find, and outdates the reads made so far.
func (s *Slot) awaitOwnResults(ctx context.Context) error {
	if !s.hasFedReads {
		return nil
	}
	if err := s.awaitVisible(ctx, s.loop.readPatterns, false); err != nil {
		return err
	}
	s.hasFedReads, s.readsFrom = false, clock()
	return nil
}

// FeedsReads reports whether a later job's reads could find these effects. If so, the loop queues no more jobs.
func (s *Slot) FeedsReads(effects claimed.Effects) bool {
	if len(s.loop.readPatterns) == 0 || !slices.ContainsFunc(s.loop.readPatterns, (&deferral{effects: effects}).writes) {
		return false
	}
	s.loop.readsAreFed.Store(true)
	return true
}

// readInTurn runs read, but returns errReadsWait if that would keep a slot from other spaces for long.
func (l *loop) readInTurn(ctx context.Context, read func(context.Context) error) error {
	if l.portion == nil {
		return read(ctx)
	}
	brief, cancel := context.WithTimeout(ctx, readsInTurn<<min(l.slowReads.Load(), mostSlowReads))
	defer cancel()
	err := read(brief)
	if err != nil && brief.Err() != nil {
		return errReadsWait
	}
	l.slowReads.Store(0)
	return err
}

// whileClaimed insists on a wait, and ends it if the job's claim turns out to be gone.
func (l *loop) whileClaimed(ctx context.Context, job *claimed.Job, wait func(context.Context) error) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	defer time.AfterFunc(claimCheck, func() {
		for goesOn := true; goesOn; goesOn = pace.Sleep(ctx, claimCheck) {
			if _, err := job.Call(ctx, &wire.Request{Op: wire.OpRenew}); claimIsGone(err) {
				end(err)
			}
		}
	}).Stop()
	err := l.insist(ctx, func() error { return wait(ctx) })
	if cause := context.Cause(ctx); claimIsGone(cause) {
		return cause
	}
	return err
}

// awaitReads gives a job that is about to start a fresh match for each of its reads.
func (s *Slot) awaitReads(ctx context.Context, job *claimed.Job) error {
	if s.missingReads(job, clock()) == 0 {
		return nil
	}
	began := clock()
	if err := s.matchReads(ctx, job); err != nil || !s.loop.mayHaveLostSince(began) {
		return err
	}
	return s.loop.confirm(ctx, job, false)
}

// mayHaveLostSince reports whether a claim may have run out during a wait, unknown to the session. That takes most of a lease
// and a new connection, of which a process that was suspended has yet to learn.
func (l *loop) mayHaveLostSince(began time.Duration) bool {
	return l.arrival(began) == began || clock()-began > l.lease()
}

func (s *Slot) matchReads(ctx context.Context, job *claimed.Job) error {
	l, jobs := s.loop, []*claimed.Job{job}
	if l.ahead != nil && l.Slots > 1 && job.Unread == 0 && !lacksRead(job) && hasOldReads(job, clock()) && l.renewReads(ctx, job) {
		return nil
	}
	if job.Unread != 0 || !lacksRead(job) { // A large match may take any time to come.
		if err := s.read(ctx, wire.OpRdp, jobs); err != nil || !lacksRead(job) {
			return err
		}
	}
	if !l.hasHintedAtReads.Load() {
		defer l.hintAtMissingReads(ctx, job)()
	}
	brief, cancel := context.WithTimeout(ctx, claimCheck)
	defer cancel()
	err := s.read(brief, wire.OpRd, jobs)
	if err != nil && brief.Err() != nil && ctx.Err() == nil {
		return errNoMatch
	}
	return err
}

// read makes the jobs' missing reads, by rd or rdp. The first job is the oldest, so its claim speaks for all.
func (s *Slot) read(ctx context.Context, op wire.Op, jobs []*claimed.Job) error {
	return s.loop.whileClaimed(ctx, jobs[0], func(ctx context.Context) error {
		// An answer may come late, and while one read waited, the others may have grown old. On a slow link they always will.
		for range 1 + mostRereads {
			if err := s.readOnce(ctx, op, jobs); err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *Slot) readOnce(ctx context.Context, op wire.Op, jobs []*claimed.Job) error {
	var lacking []claimed.Job
	var renewed []*claimed.Job
	now := clock()
	for _, job := range jobs {
		if job.Unread = s.missingReads(job, now); job.Unread != 0 {
			lacking = append(lacking, *job)
		}
		if job.Unread == 1<<len(job.Reads)-1 {
			renewed = append(renewed, job)
		}
	}
	if err := jobs[0].Terms.CompleteReads(ctx, op, lacking); err != nil {
		return err
	}
	for _, job := range jobs {
		job.Unread = 0
	}
	for _, job := range renewed {
		job.Requested, job.Waited = now, 0
	}
	return nil
}

func lacksRead(job *claimed.Job) bool {
	return slices.ContainsFunc(job.Reads, func(read []any) bool { return read == nil })
}
