package worker

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/client/loop"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/notation"
	"github.com/shardline/shardline/internal/sys/pace"
)

// progressEvery is how often a launcher hears of the campaign's progress, and bounds each count.
const progressEvery = 500 * time.Millisecond

// Totals count how a worker's claims ended.
type Totals struct {
	Finished int `json:"finished"`
	Failed   int `json:"failed"`
	Parked   int `json:"parked"` // of the failed
	Released int `json:"released"`
	Lost     int `json:"lost"`
}

// observe hears from the loop what became of a job.
func (w *worker) observe(r loop.Report) {
	w.count(r.Outcome)
	found, _ := w.finishes.Load(&r.Job[0])
	f, _ := found.(*finish)
	if w.Launcher != nil {
		w.Launcher.sendJob(outcomeName(r), r, f)
	} else {
		w.log(r)
	}
	if f != nil && r.Outcome != loop.JobHeldUp {
		w.finishes.Delete(&r.Job[0])
	}
}

// reportUnconfirmed follows up the finishes that the loop's end has left without a report.
func (w *worker) reportUnconfirmed() {
	for _, found := range w.finishes.Range {
		f := found.(*finish)
		err := errcode.New(errcode.OutcomeUnknown, "the job's finish was not confirmed before the worker ended")
		w.Launcher.sendJob("unknown", loop.Report{Job: f.job.Tuple, Failures: f.job.Failures, Err: err}, f)
	}
}

func (w *worker) count(outcome loop.Outcome) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch outcome {
	case loop.JobFinished:
		w.totals.Finished++
	case loop.JobFailed:
		w.totals.Failed++
	case loop.JobParked:
		w.totals.Failed++
		w.totals.Parked++
	case loop.JobReleased:
		w.totals.Released++
	case loop.JobLost:
		w.totals.Lost++
	}
}

func (w *worker) log(r loop.Report) {
	if r.Err == nil {
		return
	}
	// The log has had a program's error output, which follows the first line of its failure.
	cause, _, _ := strings.Cut(r.Err.Error(), "\n")
	if len(w.clients) > 1 {
		cause += fmt.Sprintf(" (in the space %q)", r.Space)
	}
	switch r.Outcome {
	case loop.JobFailed:
		if r.IsSecondCopy {
			w.logf(r.Job, "its second copy failed: %s", cause)
			return
		}
		w.logf(r.Job, "try %d failed: %s", r.Failures+1, cause)
	case loop.JobParked:
		w.logf(r.Job, "try %d failed, and the job is parked: %s", r.Failures+1, cause)
	case loop.JobReleased:
		if loop.IsLater(r.Err) {
			w.logf(r.Job, "%s", cause)
			return
		}
		w.logf(r.Job, "handed back without counting a try, since the fault may not be the job's: %s", cause)
	case loop.JobLost:
		if strings.Contains(cause, errcode.Outrun) {
			w.logf(r.Job, errcode.Outrun)
			return
		}
		w.logf(r.Job, "its lease ran out or it was taken back, so it was given to another worker")
	case loop.JobHeldUp:
		w.logf(r.Job, "waiting to write its results: %s", cause)
	}
}

func (w *worker) logf(job []any, format string, args ...any) {
	_, _ = fmt.Fprintf(w.Log, "shardline: %.200s: %s\n", notation.Text(encode(job)), fmt.Sprintf(format, args...))
}

// reportProgress counts the campaign for a launcher that has asked for that, and once more when it is stopped.
func (w *worker) reportProgress() (stop func()) {
	running, cancel := context.WithCancel(context.Background())
	var counting sync.WaitGroup
	counting.Go(func() {
		for goesOn := w.Launcher != nil && w.Launcher.wantsProgress; goesOn; {
			goesOn = pace.Sleep(running, progressEvery)
			ctx, cancel := context.WithTimeout(context.Background(), progressEvery)
			var counts shardline.Counts
			err := w.inEachSpace(ctx, func(ctx context.Context, client *shardline.Client) error {
				own, err := client.Count(ctx, w.Loop.Pattern)
				counts.Waiting, counts.Claimed = counts.Waiting+own.Waiting, counts.Claimed+own.Claimed
				counts.Parked, counts.Delayed = counts.Parked+own.Parked, counts.Delayed+own.Delayed
				return err
			})
			if cancel(); err == nil {
				w.mu.Lock()
				finished := w.totals.Finished
				w.mu.Unlock()
				w.Launcher.sendProgress(counts, finished)
			}
		}
	})
	return func() { cancel(); counting.Wait() }
}
