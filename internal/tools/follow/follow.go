// Package follow keeps as many workers in a batch scheduler as a campaign's jobs can use.
//
// It only adds workers and withdraws pending ones. A running worker leaves by itself once it is idle.
package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// mostFailures is how many workers may fail, with no sign of success between them, before no more are submitted.
const mostFailures = 3

// ErrFailing says that workers keep failing, and that none is left to do the jobs.
var ErrFailing = errors.New("workers keep failing")

// State is where a worker stands in its scheduler.
type State int

// The states. An Ended worker has exited with 0 or used up its time, and an Interrupted one was ended from outside, which proves nothing.
// A Blocked one is queued, but cannot start unless a person steps in. A Forgotten one has ended, and the scheduler no longer knows how.
const (
	Pending State = iota
	Blocked
	Running
	Ended
	Interrupted
	Failed
	Forgotten
)

// Worker is one job of the scheduler.
type Worker struct {
	ID    string
	State State
	// Reason is the scheduler's word for why a queued one has not started, if it has any.
	Reason string
}

// Scheduler starts workers.
type Scheduler interface {
	// List returns the campaign's queued and running workers, and once each of those that have since ended.
	List(ctx context.Context) ([]Worker, error)
	// Submit adds one worker. After an error that is ErrUntracked, it must not be called again.
	Submit(ctx context.Context) error
	// Withdraw cancels those of the workers that are still queued.
	Withdraw(ctx context.Context, ids []string) error
	// Explain says how a worker has ended, with the end of its log, or why it is blocked.
	Explain(ctx context.Context, worker Worker) string
}

// ErrUntracked says that a submission may have made workers that cannot be counted.
var ErrUntracked = errors.New("cannot keep track of the workers")

// Demand is the state of the campaign's jobs.
type Demand struct {
	// Waiting leaves out the jobs that cannot be claimed now.
	Waiting, Claimed int64
	// Done rises as jobs finish.
	Done uint64
}

func (d Demand) isUnserved() bool { return d.Waiting > 0 && d.Claimed == 0 }

// Limits bound the workers.
type Limits struct {
	// Slots is how many jobs a worker runs at once.
	Slots int
	// Max counts all workers, and Backlog the pending ones.
	Max, Backlog int
}

// Follower decides in rounds. It is not safe for concurrent use.
type Follower struct {
	Limits
	Scheduler Scheduler
	Log       func(message string)

	last Demand
	// excused are the workers of the last round in which the jobs were not left unserved.
	excused []Worker
	// failures have happened since the last sign of success, and cause explains the latest.
	failures int
	cause    string
	// window, unless it is 0, takes the place of Backlog. A failure sets it to 1, and each round without one doubles it.
	window int
	// waitsFor is what was last said of why no worker runs.
	waitsFor string
}

// Adjust is one round. Only an error that is ErrFailing or ErrUntracked is final.
func (f *Follower) Adjust(ctx context.Context, demand Demand) error {
	workers, err := f.Scheduler.List(ctx)
	if err != nil {
		return err
	}
	f.judge(ctx, workers, demand)
	if err := f.Scheduler.Withdraw(ctx, idsOf(workers, Blocked)); err != nil {
		return err
	}
	f.sayWhyNoneRuns(workers)
	pending, running := idsOf(workers, Pending), len(idsOf(workers, Running))
	wanted := int(min((demand.Waiting+demand.Claimed+int64(f.Slots)-1)/int64(f.Slots), int64(f.Max)))
	switch {
	case f.failures >= mostFailures && running == 0:
		return fmt.Errorf("%w, so no more are submitted. %s", ErrFailing, f.cause)
	case f.failures >= mostFailures:
		return nil // The running workers may yet finish a job.
	case wanted <= running && len(pending) > 0:
		f.Log("the pending workers are not needed, and are withdrawn")
		return f.Scheduler.Withdraw(ctx, pending)
	}
	return f.submit(ctx, min(wanted-running, cmp.Or(f.window, f.Backlog))-len(pending), len(pending), running)
}

// judge counts the failures among the workers that have ended since the last round.
func (f *Follower) judge(ctx context.Context, workers []Worker, demand Demand) {
	wasHalted := f.failures >= mostFailures
	hasAdvanced := demand.Done > f.last.Done || demand.Waiting+demand.Claimed < f.last.Waiting+f.last.Claimed
	isStuck := !hasAdvanced && demand.isUnserved()
	var failed []Worker
	for _, worker := range workers {
		hasFailed := worker.State == Failed || worker.State == Blocked
		switch worker.State {
		case Ended: // A worker with the wrong pattern, or none, exits with 0 and leaves the jobs untouched.
			if hasFailed = isStuck && !f.isExcused(worker); !hasFailed {
				f.failures = 0
			}
		case Forgotten: // It has failed, unless it may have finished jobs, had none to do, or was seen at work.
			hasFailed = !hasAdvanced && demand.Waiting > 0 && !f.isExcused(worker)
		default:
		}
		if hasFailed {
			failed = append(failed, worker)
		}
	}
	if !isStuck {
		f.excused = workers
	}
	if hasAdvanced {
		f.failures = 0
	}
	f.last = demand
	if !wasHalted && f.window > 0 {
		f.window = min(2*f.window, f.Backlog)
	}
	if len(failed) > 0 {
		f.fail(len(failed), f.Scheduler.Explain(ctx, failed[len(failed)-1]))
	}
}

func (f *Follower) isExcused(worker Worker) bool {
	return slices.ContainsFunc(f.excused, func(w Worker) bool { return w.ID == worker.ID && w.State == Running })
}

// sayWhyNoneRuns logs the reasons of the pending workers whenever they change, unless some worker is running.
func (f *Follower) sayWhyNoneRuns(workers []Worker) {
	var reasons []string
	for _, worker := range workers {
		if worker.State == Running {
			f.waitsFor = ""
			return
		} else if worker.State == Pending && worker.Reason != "" {
			reasons = append(reasons, worker.Reason)
		}
	}
	slices.Sort(reasons)
	if text := strings.Join(slices.Compact(reasons), "; "); text != "" && text != f.waitsFor {
		f.waitsFor = text
		f.Log("no worker is running, and the scheduler gives these reasons for the pending ones: " + text)
	}
}

func (f *Follower) fail(count int, cause string) {
	f.failures, f.cause, f.window = f.failures+count, cause, 1
	f.Log(fmt.Sprintf("workers that have failed since the last success: %d. %s", f.failures, cause))
}

func (f *Follower) submit(ctx context.Context, count, pending, running int) (err error) {
	submitted := 0
	for submitted < count && err == nil {
		if err = f.Scheduler.Submit(ctx); err == nil {
			submitted++
		}
	}
	if submitted > 0 {
		f.Log(fmt.Sprintf("workers: %d submitted, beside %d pending and %d running", submitted, pending, running))
	}
	// Beside other workers, a refusal is most likely the site's limit on jobs.
	if err == nil || errors.Is(err, ErrUntracked) || ctx.Err() != nil || submitted+pending+running > 0 {
		return err
	}
	f.fail(1, err.Error())
	return nil
}

// Stop withdraws the queued workers. The running ones go on.
func (f *Follower) Stop(ctx context.Context) error {
	workers, err := f.Scheduler.List(ctx)
	if err != nil {
		return err
	}
	return f.Scheduler.Withdraw(ctx, append(idsOf(workers, Pending), idsOf(workers, Blocked)...))
}

func idsOf(workers []Worker, state State) (ids []string) {
	for _, worker := range workers {
		if worker.State == state {
			ids = append(ids, worker.ID)
		}
	}
	return ids
}
