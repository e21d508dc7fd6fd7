package exporter

// A drain removes tuples and must not lose one if it is killed at any point.
//
// Every take has a request ID made of the drain's random ID and a number, so a take
// can be asked for its tuples again. A small state file holds that ID, the number
// of the first take that is not yet safely in the output, and the output's length
// at that point. It is saved before the first take, and later only after the output
// has been synced. A second run goes back to that length and repeats
// the takes from that number.
//
// Once a take is behind the saved state it is acknowledged, and the cluster frees its
// copy of the tuples. Most copies so never reach the cluster's disks.
//
// The takes come in rounds (rounds.go). While backups are continuous, they are saved only once a backup has them (backups.go).

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/tools/tabular"
)

// parallelAcknowledgements lets one round of consensus carry several.
const parallelAcknowledgements = 32

// Unfinished is the error of a drain that must be run again to complete its file.
type Unfinished struct{ error }

func (u Unfinished) Unwrap() error { return u.error }

// Flawed is the error of a drain that has ended, and whose file may lack rows.
type Flawed struct{ error }

var errCutOff = errors.New("the space was emptied or dropped before the drain ended")

// destination keeps a drain's rows and its state. It is a file (filedrain.go), or a folder of a bucket (bucketdrain.go).
type destination interface {
	// begin prepares for a drain that is not resumed.
	begin(context.Context) error
	newWriter() (func(batch []byte) error, error)
	// save makes the rows so far durable, and then the state. Only then may their takes be acknowledged.
	save() error
	// savePlan saves a state that differs from the last saved one only in what lies ahead of it.
	savePlan(drainState) error
	isSaveDue(last time.Time) bool
	// endRows says that a held drain has all its rows.
	endRows() error
	// forgetUnsaved is for a restored cluster, which may answer the unsaved takes differently.
	forgetUnsaved() error
	// endRound comes after a round, unless an earlier run has begun a further one.
	endRound() error
	// conclude ends a drain that has all its rows, and salvage one that can get no more.
	conclude() (tuples uint64, err error)
	salvage() (tuples uint64, err error)
	// stop returns the error of a drain that cannot go on.
	stop(cause error) error
}

type drain struct {
	Export
	to      destination
	path    string
	state   drainState
	resumed bool
	// roundTakes, unless it is 0, bounds each new round, and the takes after which a bag may get another.
	// isCut says that the drain has met such a bound, and so may have left matches.
	roundTakes uint64
	isCut      bool
	// isDue, if set, reports whether a bounded round should end before its bound. One that replays an earlier run's takes cannot.
	isDue    func() bool
	isReplay bool
	// refusal is set once this run has put back a take for its text, or the cluster has refused one for a job.
	refusal error
	// ending is the error of fill, and isAdmitted is set unless that has refused to begin.
	ending     error
	isAdmitted bool
	// kept is the state with which takes were last saved. Its Rounds are not its own.
	kept          drainState
	savedAt       time.Time
	acknowledging func() error
	// backups is the cluster's last answer, and hold is set while takes wait for one.
	backups admin.Backups
	hold    *hold
}

func (d *drain) isParquet() bool { return d.Layout.Format == tabular.Parquet }

func (d *drain) complete(ctx context.Context, cluster string) (uint64, error) {
	d.fill(ctx, cluster)
	return d.finish(ctx)
}

// fill makes the drain's takes. It waits for a backup only if it has to put one back, or a node's disk is full.
func (d *drain) fill(ctx context.Context, cluster string) {
	if d.state.Converted {
		return
	}
	if d.resumed {
		d.ending = d.checkOrigin(ctx, cluster)
	} else if d.ending = d.checkPriorities(ctx); d.ending == nil {
		d.ending = d.to.begin(ctx)
	}
	if d.isAdmitted = d.ending == nil || d.resumed && errors.Is(d.ending, errSpaceGone); d.ending == nil {
		d.state.Cluster, d.state.Space, d.state.Forgets = cluster, d.Space.ID, d.state.Forgets || d.ForgetPriorities
		d.ending = d.run(ctx)
	}
}

// finish follows fill, and completes the output once a backup has its takes.
func (d *drain) finish(ctx context.Context) (uint64, error) {
	err := d.ending
	if err == nil && d.hold != nil {
		if err = d.awaitBackup(ctx); err == nil {
			err = cmp.Or(d.save(ctx), d.awaitAcknowledgements())
		}
	}
	switch {
	case err == nil:
		return d.to.conclude()
	case !d.isAdmitted:
		return 0, err
	case !errors.Is(err, errSpaceGone):
		return 0, d.to.stop(err)
	}
	count, err := d.to.salvage()
	if err == nil && !d.state.Idle {
		err = Flawed{fmt.Errorf("%w; %s has the %d tuples that had arrived", errCutOff, d.path, count)}
	}
	return count, err
}

func (d *drain) hasLeftovers() bool { return d.state.Returned || d.refusal != nil }

// withLeftovers adds to the outcome of a drain that has ended why it has left matches in the space, if it has.
func (d *drain) withLeftovers(err error) error {
	if errors.Is(d.refusal, errUntakable) && err == nil && d.state.Tuples == 0 && !d.state.Returned && !d.hasBegun {
		return d.refusal // It has removed nothing.
	}
	if d.state.Returned {
		err = Flawed{errors.Join(err, fmt.Errorf("%s has %d tuples, and the drain left the rest in the space: %w", d.path, d.state.Tuples, errPriorities))}
	}
	if d.refusal != nil {
		err = Flawed{errors.Join(err, fmt.Errorf("%s has %d tuples, and the drain left the rest in the space: %w", d.path, d.state.Tuples, d.refusal))}
	}
	return err
}

// save saves all takes so far, which must need no further backup, and starts to acknowledge them.
func (d *drain) save(ctx context.Context) error {
	unacknowledged := d.awaitAcknowledgements()
	if d.state.Take > d.kept.Take && d.state.Acknowledged == d.kept.Take {
		d.state.Rounds = d.state.roundsFrom(d.kept.Take)
	}
	if err := errors.Join(unacknowledged, d.to.save()); err != nil {
		return err
	}
	d.kept, d.savedAt, d.hold = d.state, time.Now(), nil
	d.acknowledging = d.startAcknowledging(ctx)
	return nil
}

// saveOrHold saves all takes so far, unless they need a backup.
func (d *drain) saveOrHold(ctx context.Context) error {
	if err := d.holdIfContinuous(ctx); err != nil || d.hold != nil {
		return err
	}
	return d.save(ctx)
}

func (d *drain) saveOnceCovered(ctx context.Context) error {
	err := d.holdIfContinuous(ctx)
	if err == nil {
		err = d.awaitBackup(ctx)
	}
	if err != nil {
		return err
	}
	return d.save(ctx)
}

// saveOrPlan saves the list of rounds, and with it the takes unless the drain is held.
func (d *drain) saveOrPlan(ctx context.Context) error {
	if d.hold == nil {
		return d.save(ctx)
	}
	plan := d.kept
	plan.Rounds, plan.Idle, plan.Waits = d.state.Rounds, false, true
	return d.to.savePlan(plan)
}

func (d *drain) awaitAcknowledgements() (err error) {
	if d.acknowledging != nil {
		err, d.acknowledging = d.acknowledging(), nil
	}
	return err
}

func (d *drain) request(op wire.Op, take uint64) wire.Request {
	return wire.Request{Op: op, Pattern: d.state.Bag, Max: cmp.Or(d.state.TakeTuples, limits.BatchTuples), Columns: d.isParquet(), Name: wire.DrainName(d.state.ID, take)}
}

// startAcknowledging acknowledges the takes before the present one, which must all be saved.
// It returns a function that waits for that.
func (d *drain) startAcknowledging(ctx context.Context) func() error {
	var group errgroup.Group
	group.SetLimit(parallelAcknowledgements)
	end := d.state.Take
	for take := d.state.Acknowledged; take < end; take++ {
		request := d.request(wire.OpAcknowledge, take)
		request.Pattern = d.state.bagOf(take)
		group.Go(func() error {
			_, err := d.Space.Call(ctx, request)
			return err
		})
	}
	return func() (err error) {
		if err = group.Wait(); err == nil {
			d.state.Acknowledged = end
		}
		return err
	}
}
