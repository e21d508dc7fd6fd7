package bench

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/tools/bench/ledger"
	"github.com/shardline/shardline/internal/tools/bench/screen"
)

const (
	overloadPoses, overloadParams = screen.Poses, screen.Params
	// overloadStock is how many jobs are kept unfinished, and overloadBatch how many are loaded at once.
	overloadStock, overloadBatch = 2 * mostOpenJobs, 20_000
)

var (
	overloadJob    = shardline.Pattern{"job", shardline.Int}
	overloadResult = shardline.Pattern{"result", shardline.Int, shardline.Int}
)

// overloadJobs is the tuples of an Overload, and their audit.
type overloadJobs struct {
	loaded    int64
	collected atomic.Int64
	// seen has a mark for each of a job's results, and the next one if the job itself was left.
	seen ledger.Ledger
}

func overloadResults(id int64) *shardline.Batch {
	var results shardline.Batch
	for pose := range int64(overloadPoses) {
		results.Text("result").Int(id).Int(pose).End()
	}
	return &results
}

func (j *overloadJobs) prepare(ctx context.Context, client *shardline.Client) error {
	var params shardline.Batch
	for key := range int64(overloadParams) {
		params.Text("param").Int(key).End()
	}
	return errors.Join(client.OutBatch(ctx, &params), j.topUp(ctx, client, 0))
}

func (j *overloadJobs) topUp(ctx context.Context, client *shardline.Client, done int64) error {
	for ; j.loaded < done+overloadStock; j.loaded += overloadBatch {
		var jobs shardline.Batch
		for i := range int64(overloadBatch) {
			jobs.Text("job").Int(j.loaded + i).End()
		}
		if err := client.OutBatch(ctx, &jobs); err != nil {
			return fmt.Errorf("loading: %w", err)
		}
	}
	return nil
}

// collect takes results until a batch is not full.
func (j *overloadJobs) collect(ctx context.Context, client *shardline.Client) error {
	for {
		batch, err := client.InpBatch(ctx, overloadResult, screen.BatchTuples)
		if err != nil {
			return fmt.Errorf("collecting: %w", err)
		}
		for row := range batch.Rows() {
			err = errors.Join(err, j.markResult(row))
		}
		if j.collected.Add(int64(batch.Len())); err != nil || batch.Len() < screen.BatchTuples {
			return err
		}
	}
}

func (j *overloadJobs) markResult(row shardline.Row) error {
	return j.seen.Mark(row.Int(1), 1<<row.Int(2))
}

// verify checks that each job is either left or has all its results once, and that those are as many as were done.
func (j *overloadJobs) verify(ctx context.Context, b *bench, done int64) error {
	const left = 1 << overloadPoses
	finished := int64(0)
	err := errors.Join(
		b.drain(ctx, overloadResult, j.markResult),
		b.drain(ctx, overloadJob, func(row shardline.Row) error { return j.seen.Mark(row.Int(1), left) }),
		j.seen.Check(j.loaded, func(id int64, marks uint32) error {
			if marks == left-1 {
				finished++
			} else if marks != left {
				return fmt.Errorf("job %d is neither left nor done: its marks are %b", id, marks)
			}
			return nil
		}))
	if err == nil && finished != done {
		err = fmt.Errorf("%d jobs have results, but %d were acknowledged", finished, done)
	}
	return err
}
