package worker

import (
	"context"
	"errors"
	"strings"
	"sync"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/client/loop"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/workmsg"
)

// A failed job may leave its process broken, as an error on a GPU does. So a job is blamed only by a sound process: one
// that is new, or whose last run succeeded. Any other failure costs no try, and has the child replaced. The new child's
// first failure counts, so a job that always fails is still parked. See journal/workers/sound-processes.md.

// noteFailure notes that a run of this many jobs has failed, and reports whether they may be blamed.
func (c *child) noteFailure(jobs int) (mayBlame bool) {
	mayBlame, c.hasJustFailed = !c.hasJustFailed, true
	// A failed batch costs no try, and its halves will fail until one job is left. Only then is a new child worth its start.
	if !mayBlame && jobs == 1 {
		c.isRetired = true
	}
	return mayBlame || jobs > 1
}

// mostExcused bounds excusedJobs. A job that is forgotten may only run once more.
const mostExcused = 1 << 16

// excusedJobs are those whose failure has cost no try. They start again only in a sound process. Otherwise a job that
// causes another failure in each run, as a call does whose own call raises, could be excused for ever.
type excusedJobs struct {
	mu     sync.Mutex
	hashes map[uint64]bool
}

func (e *excusedJobs) add(job *claimed.Job) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.hashes == nil || len(e.hashes) >= mostExcused {
		e.hashes = map[uint64]bool{}
	}
	e.hashes[loop.HashJob(job.Tuple)] = true
}

func (e *excusedJobs) has(job *claimed.Job) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.hashes[loop.HashJob(job.Tuple)]
}

// isJobsFailure reports whether a handler's error could cost its job a try, and could come from a broken process.
func isJobsFailure(err error) bool {
	_, isCrash := errors.AsType[*jobFailure](err)
	_, isAnswer := errors.AsType[failAnswer](err)
	return (isCrash || isAnswer) && !errcode.Is(err, errcode.TooLarge)
}

// failAnswer is the error of a child's fail.
type failAnswer string

func (f failAnswer) Error() string { return string(f) }

// unlessUnsound returns the handler's error for a job whose run in this child has returned err.
func (w *worker) unlessUnsound(c *child, job *claimed.Job, err error) error {
	if isJobsFailure(err) && !c.noteFailure(1) {
		w.excused.add(job)
		return loop.Unblamed(err)
	}
	return err
}

// awaitedCode, in a done with an error, says that another job waits for this one in its slot.
const awaitedCode = "awaited"

// unlessFinal returns nil if the results of a child's done are to be stored. With a failure, they only report that, as a
// future's exception does. They then take the place of parking the job, once no other process or worker is left to ask.
func (w *worker) unlessFinal(ctx context.Context, c *child, job *claimed.Job, done *workmsg.Message) error {
	switch {
	case done.Error == "":
		c.hasJustFailed = false
		return nil
	case !c.noteFailure(1):
		w.excused.add(job)
		return loop.ErrNotStarted
	default:
		return loop.TryElsewhere(ctx, failAnswer(done.Error), done.Code == awaitedCode)
	}
}

// runAgainInNewChild returns the handler's error for a batch's jobs that an unsound child has failed.
// They keep their claims, since they would otherwise join another batch, and spoil that too.
func (w *worker) runAgainInNewChild(c *child, jobs []*claimed.Job, failure error) error {
	c.isRetired = true
	cause, _, _ := strings.Cut(failure.Error(), "\n")
	w.logf(jobs[0].Tuple, "run again in a new process, since it failed right after another failure: %s", cause)
	return loop.ErrRunAgain
}
