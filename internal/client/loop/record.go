package loop

import (
	"context"
	"errors"
	"strings"
	"time"
	"unicode"

	"github.com/shardline/shardline/internal/client/claimed"
	"github.com/shardline/shardline/internal/client/history"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// With Config.Record, each try leaves a tuple. That of the try which counts is one of its results. The
// others are written once their ending is known, and are given up if the cluster has no room or stays silent.

// recordWait bounds the write of a record by itself.
const recordWait = 30 * time.Second

// NoteUsage says what the running job has used.
func (s *Slot) NoteUsage(usage history.Usage) { s.usage = usage }

// noteTry describes a run that has just ended.
func (s *Slot) noteTry(run jobRun, jobs ...*claimed.Job) {
	if !s.loop.Record {
		return
	}
	started := time.Now().Add(run.started - clock())
	for _, job := range jobs {
		job.Try = &history.Try{
			Job: job.Tuple, Ending: JobFinished.String(), Number: job.Failures + 1, Host: hostName(), Tag: s.loop.Lease.Tag, Allocation: allocation(),
			Started: started, Wall: run.took, Batch: len(jobs), Usage: s.usage,
		}
	}
	s.usage = history.Usage{}
}

// withRecord puts a job's record first among its results, where no schedule applies to it, unless they leave no room.
func withRecord(job *claimed.Job, effects claimed.Effects) claimed.Effects {
	if job.Try != nil {
		record := job.Try.Encode()
		if job.IsRecordedByFinish = len(record)+effects.Size() <= limits.RequestBytes; job.IsRecordedByFinish {
			effects.Tuples = append(record, effects.Tuples...)
		}
	}
	return effects
}

// recordApart writes the record of a try that no finish has stored, or may have.
func (l *loop) recordApart(job *claimed.Job, outcome Outcome, cause error) {
	if outcome == JobHeldUp || job.Try == nil || job.IsRecordedByFinish && (outcome == JobFinished || errors.Is(cause, &errcode.Error{Code: errcode.OutcomeUnknown})) {
		return
	}
	l.recordAll([]*claimed.Job{job}, outcome, cause)
}

// recordAll writes the records of jobs that have ended alike, in few requests.
func (l *loop) recordAll(jobs []*claimed.Job, outcome Outcome, cause error) {
	if !l.Record {
		return
	}
	var records []byte
	for i, job := range jobs {
		try := *job.Try
		if try.Ending = outcome.String(); cause != nil {
			// A program's failure ends with its error output.
			try.Error = claimed.FitError(strings.TrimSpace(strings.TrimSuffix(cause.Error(), "\n"+strings.TrimRightFunc(try.Output, unicode.IsSpace))))
		}
		if records = append(records, try.Encode()...); len(records) < settlementBytes && i < len(jobs)-1 && job.Terms.Space == jobs[i+1].Terms.Space {
			continue
		}
		request := &wire.Request{Op: wire.OpOut, Space: job.Terms.Space, Tuples: records}
		records = nil
		l.background.Go(func() {
			ctx, cancel := context.WithTimeout(l.ending, recordWait)
			defer cancel()
			_, _ = l.space.Session.Call(ctx, request) // no job may suffer for its history
		})
	}
}
