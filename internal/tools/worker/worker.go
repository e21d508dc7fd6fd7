// Package worker runs a program once for each job, as the handler of the Go library's loop.
package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/client/health"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/sys/pace"
)

const (
	// lastCallWait is how long a worker that was told to stop goes on merging its results.
	lastCallWait = 10 * time.Second
	// hintWait bounds the requests that only serve a warning.
	hintWait = 2 * time.Second
)

// Config says which jobs to claim and what to run.
type Config struct {
	// Space is the name of the client's space.
	Space   string
	Pattern shardline.Pattern
	// Options are passed to [shardline.Client.Work].
	Options []shardline.Option
	// Slots is how many programs those options let run at once.
	Slots int
	// Command is the program and the arguments that come before the job's fields.
	Command []string
	Env     []string
	// GuardCommand starts a process that calls [Guard] on its standard input.
	GuardCommand []string
	Rules        Rules
	// Results are the shapes that the program may print. With none, it may print any.
	Results []*tuple.Pattern
	// TimeLimit bounds one job. 0 is no limit.
	TimeLimit time.Duration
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
	// path is where the program was found.
	path    string
	guard   *guard
	merger  *Merger
	shapes  shapes
	columns columns
	misread sync.Once
	stops   stopWatch
	// widened has what to call when a job's claim has ended. Equal jobs differ by their first field's address.
	widened sync.Map

	mu     sync.Mutex
	totals Totals
}

// Run works until ctx ends, when it stops its programs and hands their jobs back, or
// until the loop ends by itself.
func Run(ctx context.Context, client *shardline.Client, c Config) (Totals, error) {
	path, err := exec.LookPath(c.Command[0])
	if err != nil {
		return Totals{}, err
	}
	guard, err := startGuard(c.GuardCommand)
	if err != nil {
		return Totals{}, err
	}
	defer guard.stop()
	w := &worker{Config: c, path: path, guard: guard, merger: NewMerger(client, c.Rules)}
	defer w.stops.close()
	ending, cancel := pace.Outlive(ctx, lastCallWait)
	defer cancel()
	handle := func(ctx context.Context, job shardline.Tuple) (shardline.Effects, error) {
		return w.handle(ctx, ending, job)
	}
	observer := shardline.WithObserver(func(report shardline.JobReport) {
		w.record(report)
		if report.Outcome != shardline.JobHeldUp {
			w.endWidening(&report.Job[0])
		}
		if report.Outcome == shardline.JobFinished {
			w.merger.Follow(ending)
		}
	})
	err = client.Work(ctx, c.Pattern, handle, append(slices.Clip(c.Options), observer)...)
	w.widened.Range(func(job, _ any) bool { w.endWidening(job); return true }) // those that an error left unreported
	w.compareShapes(ending, client)
	ownErr := cmp.Or(w.merger.Settle(ending), w.columns.failure())
	if errors.Is(err, shardline.ErrParked) { // that must not hide an error of this worker
		return w.totals, cmp.Or(ownErr, err)
	}
	return w.totals, cmp.Or(err, ownErr)
}

// compareShapes logs the results of other workers that have another shape. It is only a hint, so it keeps its own errors.
func (w *worker) compareShapes(ctx context.Context, client *shardline.Client) {
	if len(w.shapes.first) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, hintWait)
	defer cancel()
	spaces, _ := client.Spaces(ctx)
	own := slices.IndexFunc(spaces, func(space shardline.SpaceInfo) bool { return space.Name == w.Space })
	if own < 0 {
		return
	}
	bags, _ := client.Bags(ctx)
	for _, warning := range w.shapes.compare(bags, spaces[own].ID, tuple.MustParsePattern(encode(w.Pattern))) {
		_, _ = fmt.Fprintln(w.Log, "shardline:", warning)
	}
}

// handle runs the program until working ends, and turns its output into effects.
func (w *worker) handle(working, ending context.Context, job shardline.Tuple) (shardline.Effects, error) {
	results, err := w.run(working, job)
	if misread := w.columns.failure(); misread != nil {
		w.misread.Do(func() { w.logf(job, "%v", misread) })
	}
	if err != nil {
		return shardline.Effects{}, err
	}
	if len(w.Results) == 0 {
		for _, warning := range w.shapes.note(results) {
			w.logf(job, "%s", warning)
		}
	}
	w.widened.Store(&job[0], w.merger.Widen(ending, results))
	return w.Rules.Effects(results), nil
}

func (w *worker) endWidening(job any) {
	if done, ok := w.widened.LoadAndDelete(job); ok {
		done.(func())()
	}
}

// record counts and logs what became of a job.
func (w *worker) record(r shardline.JobReport) {
	w.mu.Lock()
	defer w.mu.Unlock()
	// The lines after the first are the program's error output, which the log has had.
	cause, _, _ := strings.Cut(fmt.Sprint(r.Err), "\n")
	switch r.Outcome {
	case shardline.JobFinished:
		w.totals.Finished++
	case shardline.JobFailed:
		w.totals.Failed++
		w.logf(r.Job, "try %d failed: %s", r.Failures+1, cause)
	case shardline.JobParked:
		w.totals.Failed++
		w.totals.Parked++
		w.logf(r.Job, "try %d failed, and the job is parked: %s", r.Failures+1, cause)
	case shardline.JobReleased:
		w.totals.Released++
		if _, tooSoon := errors.AsType[health.TooSoon](r.Err); tooSoon {
			w.logf(r.Job, "handed back without counting a try, since the next job may settle this: %s", cause)
		} else if r.Err != nil {
			w.logf(r.Job, "handed back without counting a try, since the fault may be this worker's: %s", cause)
		}
	case shardline.JobLost:
		w.totals.Lost++
		w.logf(r.Job, "its lease ran out or it was taken back, so it was given to another worker")
	case shardline.JobHeldUp:
		w.logf(r.Job, "waiting to write its results: %s", cause)
	}
}

func (w *worker) logf(job shardline.Tuple, format string, args ...any) {
	_, _ = fmt.Fprintf(w.Log, "shardline: %.200s: %s\n", notation.Text(encode(job)), fmt.Sprintf(format, args...))
}

// encode encodes a tuple that came from a cluster or a parser, and so is valid.
func encode(values []any) []byte {
	encoded, _ := tuple.Append(nil, values...)
	return encoded
}

func decode(encoded []byte) shardline.Tuple {
	values, _, _ := tuple.Decode(encoded) // the caller has checked it
	return values
}

func fieldsOf(t shardline.Tuple) []tuple.Field { return tuple.Fields(encode(t), nil) }
