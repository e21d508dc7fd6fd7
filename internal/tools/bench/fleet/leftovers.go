package fleet

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/tools/bench/screen"
)

// The owner reads up to this many states at once, of about this many bytes in all.
const mostReadStates, readStateBytes = 2000, 64 << 20

// readLeftovers empties the bag as a worker, since a job with saved progress cannot be taken.
// Each state is checked as if its job had resumed from it. Parked jobs stay.
func (t *trial) readLeftovers(ctx context.Context) error {
	if !t.saves() || t.audit.Results.Load() == t.loaded*screen.Poses {
		return nil
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	states := newStates(t.StateBytes)
	var seen sync.Map // A job is handled again if its claim was lost.
	read := func(ctx context.Context, job shardline.Tuple) (shardline.Effects, error) {
		r := run{Job: job.Int(1), Fate: unended, Start: t.now(), IsRestored: true}
		state, err := saved(ctx)
		if err != nil {
			return shardline.Effects{}, err
		}
		if state != nil {
			r.From, err = states.decode(r.Job, state)
		}
		if _, isRepeat := seen.LoadOrStore(r.Job, true); err == nil && !isRepeat {
			t.leftStates.Add(int64(min(len(state), 1)))
			err = errors.Join(checkResumes(append([]run{r}, t.account.open[r.Job]...)), t.audit.UnfinishedAs(r.Job, job.Text(2), job.Int(3)))
		}
		if err != nil {
			fail(err)
		}
		return shardline.Effects{}, err
	}
	err := t.client.Work(ctx, screen.JobPattern, read, shardline.WithSlots(min(mostReadStates, 1+readStateBytes/t.StateBytes)), shardline.UntilDone(), shardline.AllowParked())
	return cmp.Or(context.Cause(ctx), err)
}
