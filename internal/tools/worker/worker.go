// Package worker runs a program once for each job that it claims.
package worker

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/sys/pace"
)

// lastCallWait is how long a worker that was told to stop tries to end its claims.
const lastCallWait = 10 * time.Second

// retryPause follows a refusal that will pass.
const retryPause = time.Second

// Config says which jobs to claim and what to run.
type Config struct {
	Pattern shardline.Pattern
	Claim   []shardline.Option
	// Command is the program and the arguments that come before the job's fields.
	Command []string
	Env     []string
	Rules   Rules
	Slots   int
	// TimeLimit bounds one job, and IdleLimit a time with no job at all. 0 is no limit.
	TimeLimit, IdleLimit time.Duration
	// UntilDone ends the worker once no job is waiting, claimed or being loaded.
	UntilDone bool
	// Log gets the programs' error output and a line for each job that did not finish.
	Log io.Writer
}

// Totals count how a worker's claims ended.
type Totals struct {
	Finished int `json:"finished"`
	Failed   int `json:"failed"`
	Parked   int `json:"parked"` // of the failed
	Released int `json:"released"`
	Lost     int `json:"lost"`
}

type worker struct {
	Config
	client *shardline.Client
	idle   *time.Timer // runs while no job does

	mu      sync.Mutex
	totals  Totals
	running int
}

var errDone = errors.New("the campaign is over")

// Run works until ctx ends, when it stops its programs and hands their jobs back, or
// until a limit of its Config or an error ends it.
func Run(ctx context.Context, client *shardline.Client, c Config) (Totals, error) {
	if _, err := exec.LookPath(c.Command[0]); err != nil {
		return Totals{}, err
	}
	w := &worker{Config: c, client: client}
	group, working := errgroup.WithContext(ctx)
	// When claiming ends, jobs that are running go on.
	claiming, stopClaiming := context.WithCancelCause(working)
	defer stopClaiming(nil)
	errIdle := errcode.New(errcode.Timeout, "no job came for %v", c.IdleLimit)
	if c.IdleLimit > 0 {
		w.idle = time.AfterFunc(c.IdleLimit, func() { stopClaiming(errIdle) })
		defer w.idle.Stop()
	}
	if c.UntilDone {
		group.Go(func() error {
			err := client.Wait(claiming, c.Pattern)
			if claiming.Err() != nil {
				return nil
			}
			stopClaiming(errDone)
			return err
		})
	}
	for slot := range c.Slots {
		group.Go(func() error { return w.serve(claiming, working, slot) })
	}
	if err := group.Wait(); err != nil || !errors.Is(context.Cause(claiming), errIdle) {
		return w.totals, err
	}
	return w.totals, errIdle
}

// serve runs one job after another.
func (w *worker) serve(claiming, working context.Context, slot int) error {
	ending, cancel := pace.Outlive(working, killGrace+lastCallWait)
	defer cancel()
	for claiming.Err() == nil {
		claim, err := w.client.Claim(claiming, w.Pattern, w.Claim...)
		switch {
		case err == nil:
			w.count(&w.running, 1)
			for claim != nil {
				claim, err = w.do(working, ending, claim, slot)
			}
			w.count(&w.running, -1)
		case claiming.Err() != nil:
			return nil
		case passing(err):
			err = nil
			pace.Sleep(claiming, retryPause)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// passing reports whether an error says nothing about the request, so that it is worth repeating.
func passing(err error) bool {
	return errors.Is(err, shardline.ErrOverloaded) || errors.Is(err, shardline.ErrDiskFull)
}

// do runs a job until working ends, and ends its claim by the time that ending does.
// It returns the next job, if the finish claimed one.
func (w *worker) do(working, ending context.Context, claim *shardline.Claim, slot int) (next *shardline.Claim, err error) {
	effects, err := w.run(working, claim, slot)
	if err == nil {
		next, err = w.finish(working, ending, claim, effects)
	}
	if err == nil {
		w.count(&w.totals.Finished, 1)
		return next, nil
	}
	if err = w.giveUp(working, ending, claim, err); errors.Is(err, shardline.ErrClaimLost) {
		w.count(&w.totals.Lost, 1)
		w.logf(claim, "its lease ran out, so it was given to another worker")
		return nil, nil
	}
	return nil, err
}

// giveUp ends the claim of a job that cause kept from finishing.
func (w *worker) giveUp(working, ending context.Context, claim *shardline.Claim, cause error) error {
	switch failure, failed := errors.AsType[*jobFailure](cause); {
	case errors.Is(cause, shardline.ErrClaimLost), errors.Is(cause, shardline.ErrOutcomeUnknown):
		return cause
	case failed && working.Err() == nil:
		return w.fail(ending, claim, failure)
	}
	if err := claim.Release(ending); err != nil {
		return err
	}
	if w.count(&w.totals.Released, 1); working.Err() != nil {
		return nil
	}
	return cause
}

// finish keeps a job's results while the cluster has no room for them.
func (w *worker) finish(working, ending context.Context, claim *shardline.Claim, effects shardline.Effects) (next *shardline.Claim, err error) {
	for tries := 0; ; tries++ {
		if working.Err() == nil {
			next, err = claim.FinishAndTryClaim(ending, effects)
		} else {
			err = claim.Finish(ending, effects)
		}
		switch {
		case errors.Is(err, shardline.ErrInvalid), errors.Is(err, shardline.ErrTooLarge), errors.Is(err, shardline.ErrOverflow):
			return nil, &jobFailure{cause: "its results were refused: " + err.Error()}
		case !passing(err) || working.Err() != nil:
			return next, err
		case tries == 0:
			w.logf(claim, "waiting to write its results: %v", err)
		}
		pace.Sleep(working, retryPause)
	}
}

func (w *worker) fail(ctx context.Context, claim *shardline.Claim, failure *jobFailure) error {
	parked, err := claim.Fail(ctx, failure.Error())
	if err != nil {
		return err
	}
	if w.count(&w.totals.Failed, 1); parked {
		w.count(&w.totals.Parked, 1)
		w.logf(claim, "try %d failed, and the job is parked: %s", claim.Failures+1, failure.cause)
	} else {
		w.logf(claim, "try %d failed: %s", claim.Failures+1, failure.cause)
	}
	return nil
}

func (w *worker) count(counter *int, change int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	*counter += change
	switch {
	case w.idle == nil:
	case w.running == 0:
		w.idle.Reset(w.IdleLimit)
	default:
		w.idle.Stop()
	}
}

func (w *worker) logf(claim *shardline.Claim, format string, args ...any) {
	encoded, _ := tuple.Append(nil, claim.Tuple...) // it came from the cluster
	_, _ = fmt.Fprintf(w.Log, "shardline: %.200s: %s\n", notation.Text(encoded), fmt.Sprintf(format, args...))
}
