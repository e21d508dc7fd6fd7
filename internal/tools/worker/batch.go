package worker

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/client/loop"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/protocol/workmsg"
)

// batchJob is what a child has said about one job of a batch.
type batchJob struct {
	answer
	isAnswered bool
	failure    error
}

// runBatchInChild is the handler of a persistent worker with batches.
func (w *worker) runBatchInChild(ctx context.Context, jobs []*claimed.Job) ([]loop.Answer, error) {
	_, index := loop.JobOf(ctx)
	s := &w.slots[index]
	c := s.child.Load()
	if !c.takesJobs() || ctx.Err() != nil {
		return nil, s.endUnsent(ctx)
	}
	if w.Loop.Record {
		defer s.measure()()
	}
	s.running.begin(ctx, nil)
	defer s.running.end()
	c.sendBatch(jobs)
	said := make([]batchJob, len(jobs))
	m, err := w.awaitBatch(ctx, c, said)
	if err != nil {
		err = w.endWithoutAnswer(ctx, s, c.sent, len(jobs), err)
	} else {
		err = w.errorOf(s, m)
	}
	if isJobsFailure(err) && !c.noteFailure(len(jobs)) {
		return nil, w.runAgainInNewChild(c, jobs, err)
	}
	if _, isCrash := errors.AsType[*jobFailure](err); (isCrash || m != nil && m.Type == "fail") && len(jobs) > (w.Loop.Batches.Size+1)/2 {
		cause, _, _ := strings.Cut(err.Error(), "\n")
		_, _ = fmt.Fprintf(w.Log, "shardline: a batch of %d jobs failed, and is run again in halves: %s\n", len(jobs), cause)
	}
	if err != nil {
		return nil, err
	}
	answers := make([]loop.Answer, len(jobs))
	for i, job := range jobs {
		switch failure := said[i].failure; {
		case failure == nil:
			c.hasJustFailed, answers[i].Results = false, w.finishOfAnswer(job, said[i].answer)
		case isJobsFailure(failure) && !c.noteFailure(1):
			answers[i].Err = w.runAgainInNewChild(c, jobs[i:i+1], failure)
		default:
			answers[i].Err = failure
		}
	}
	return answers, nil
}

// awaitBatch takes in the messages about the last batch's jobs, and returns the answer to the batch itself.
func (w *worker) awaitBatch(ctx context.Context, c *child, jobs []batchJob) (*workmsg.Message, error) {
	for n, limit := c.sent-int64(len(jobs)), w.clock.countDown(w.TimeLimit); ; {
		m, err := c.receiveWithin(ctx, limit)
		switch {
		case errors.Is(err, errLate):
			loop.InquireBeforeStop(ctx)
			err = timeLimit(w.TimeLimit)
		case err != nil:
		case m.Type == "abort":
			err = abort{m.Error, m.Code}
		case m.N == n && m.Type == "rows":
			err = addRows(jobs, m)
		case m.N == n && (m.Type == "done" && m.Outs == nil && m.Updates == nil || m.Type == "fail" || m.Type == "later" || m.Type == "release"):
			c.answered, c.isLeaving = c.sent, m.Last
			return m, nil
		case m.N == n:
			err = errors.New("a batch is answered by fail, later, release or a done without results; give those in rows, or for each job")
		case m.N < n || m.N > c.sent || jobs[m.N-n-1].isAnswered || m.Type != "done" && m.Type != "fail" && m.Type != "later":
			err = fmt.Errorf("it sent %.40q for job %d; each of the jobs %d to %d may have one done, fail or later", m.Type, m.N, n+1, c.sent)
		default:
			jobs[m.N-n-1].add(m)
		}
		if err != nil {
			return nil, err
		}
	}
}

func (j *batchJob) add(m *workmsg.Message) {
	if j.isAnswered = true; m.Type == "fail" {
		j.failure = failureOf(m)
		return
	}
	if m.Type == "later" {
		j.failure = laterOfChild(m)
		return
	}
	own := readAnswer(m)
	own.outs, own.updates = append(j.outs, own.outs...), claimed.Effects{Updates: own.updates}.Clone().Updates
	j.answer = own
}

// addRows gives each job one tuple.
func addRows(jobs []batchJob, m *workmsg.Message) error {
	rows, err := readOuts(m)
	if err != nil {
		return unreadableRows{err}
	}
	for i := range jobs {
		rest, err := msgp.Skip(rows)
		switch j := &jobs[i]; {
		case err == nil && wire.StartsWithSchedule(rows) || j.isAnswered || m.Updates != nil:
			return errors.New("rows must have only tuples, and come before the jobs' own answers")
		case err != nil || i == len(jobs)-1 && len(rest) > 0:
			return unreadableRows{fmt.Errorf("rows must have just one tuple for each of the batch's %d jobs", len(jobs))}
		case len(j.outs) <= limits.RequestBytes: // beyond that, its finish is refused
			j.outs = append(j.outs, rows[:len(rows)-len(rest)]...)
		}
		rows = rest
	}
	return nil
}

// unreadableRows fails a batch, since one job's result may be the cause.
type unreadableRows struct{ error }
