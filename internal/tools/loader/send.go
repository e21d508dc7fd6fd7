package loader

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/tabular"
)

const (
	// batchBytes decides which rows a request ID stands for, so it is part of a plan's ID.
	batchBytes      = 256 << 10
	batchesInFlight = 32
	// batchesAhead is how far a file is read before its turn.
	batchesAhead = 16
	// recordEvery is how long a file that has been written may wait to be recorded as done.
	recordEvery = 200 * time.Millisecond
)

// reading is a file on its way to batches. Its error may be read once they have ended.
type reading struct {
	batches chan wire.Request
	err     error
}

// write sends what is left of each file, in their order. Each step can be repeated.
func (l *load) write(ctx context.Context) error {
	defer l.stage("loading", slices.DeleteFunc(slices.Clone(l.files), func(f *file) bool { return len(f.parts) == 0 }))()
	ctx, stop := context.WithCancel(ctx)
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stop()
	var readings []*reading
	s := &sender{load: l}
	for i, f := range l.files {
		for len(readings) < min(i+filesAtOnce, len(l.files)) {
			next, r := l.files[len(readings)], &reading{batches: make(chan wire.Request, batchesAhead)}
			readings = append(readings, r)
			readers.Go(func() {
				defer close(r.batches)
				r.err = l.cutBatches(ctx, next, r.batches)
			})
		}
		for batch := range readings[i].batches {
			if err := s.await(ctx, batchesInFlight-1); err != nil {
				return err
			}
			s.steps = append(s.steps, step{f, l.space.Start(ctx, batch)})
		}
		if err := readings[i].err; err != nil {
			return cmp.Or(s.await(ctx, 0), f.fault(err))
		}
		readings[i], s.steps = nil, append(s.steps, step{file: f})
	}
	return s.await(ctx, 0)
}

// sender follows the batches that are on their way.
type sender struct {
	*load
	steps    []step
	written  []*file // which are not yet recorded as done
	recorded time.Time
}

// step is a file's batch, or else its end.
type step struct {
	file  *file
	batch session.Awaited
}

// await waits for all but the last few steps.
func (s *sender) await(ctx context.Context, left int) error {
	for ; len(s.steps) > left; s.steps = s.steps[1:] {
		if step := s.steps[0]; step.batch == nil {
			s.written = append(s.written, step.file)
		} else if _, err := step.batch(); err != nil {
			return step.file.fault(err)
		}
	}
	if left > 0 && time.Since(s.recorded) < recordEvery || len(s.written) == 0 {
		return nil
	}
	var done []*plan
	for _, f := range s.written {
		for _, part := range f.parts {
			part.Resent = part.Resent || part.Recovery < s.recoveries.Last()
			part.Done, part.Recovery, done = true, s.recoveries.Last(), append(done, part)
		}
		if alias := f.past.alias(s.shape); alias != nil {
			done = append(done, alias)
		}
	}
	s.written, s.recorded = nil, time.Now()
	return s.ledger.record(ctx, s.space, done...)
}

func (p *plan) batchName(firstRow uint64) string {
	return fmt.Sprintf("%s%s/%d", wire.LoadBatch, p.ID, firstRow)
}

// cutBatches reads the file again for the rows of its parts, which follow one another to its end.
// A batch leaves only once its rows have proved to be those that were compared, since no later
// load would know of others.
func (l *load) cutBatches(ctx context.Context, f *file, proven chan<- wire.Request) error {
	parts := f.parts
	if len(parts) == 0 {
		return nil
	}
	var batch []byte
	var unproven []wire.Request
	seen, first := trail{digest: newDigest()}, parts[0].From // first is the batch's first row
	return l.reread(ctx, f, false, func(rows *tabular.Rows) error {
		for i, rowHash := range rows.ValueHashes {
			part, values := parts[0], rows.Values(i)
			endsStretch := seen.add(row{values: rowHash, bytes: len(values)})
			if seen.rows > part.From {
				first = max(first, part.From) // The user may have left out rows between two parts.
				batch = l.appendTuple(batch, values, part.Offset+seen.rows-1)
			}
			if seen.rows == part.Rows {
				parts = parts[1:]
			}
			if seen.rows == part.Rows || len(batch) >= batchBytes {
				unproven = append(unproven, wire.Request{Op: wire.OpOut, Name: part.batchName(first), Tuples: part.schedule().Before(slices.Clone(batch))})
				batch, first = batch[:0], seen.rows
			}
			if !endsStretch && seen.rows < f.schema.Rows {
				continue
			}
			if !seen.follows(&f.past.trail) {
				return tabular.ErrChanged
			}
			for ; len(unproven) > 0; unproven = unproven[1:] {
				select {
				case proven <- unproven[0]:
				case <-ctx.Done():
					return ctx.Err()
				}
			}
		}
		return nil
	})
}
