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
// A round takes from one bag, with several takes in flight. Each answer starts another, except
// for a "none" after the round's first. Answers are the same when replayed, and a later run counts
// "none"s from a later point, so no take that an earlier run made lies beyond the end of the round
// that replays it. That round's "none"s may all be old, so they do not show that the bag is empty.
// A resumed drain therefore goes on to a new round for every bag, as a new drain does.
//
// A drain to a folder (folder.go) also ends a round at a take's number, which it saves before the round begins.
//
// While backups are continuous, takes are saved only once a backup has them (backups.go).
//
// A take is put back if its tuples have a priority, or one has text that the file refuses. It counts as a "none", so the round soon ends.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/protocol/errcode"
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

// destination keeps a drain's rows and its state. It is a file (filedrain.go), or a folder of a bucket (bucketdrain.go).
type destination interface {
	// begin prepares for a drain that is not resumed.
	begin(context.Context) error
	newWriter() (func(batch []byte) error, error)
	// save makes the rows so far durable, and then the state. Only then may their takes be acknowledged.
	save() error
	isSaveDue(last time.Time) bool
	// forgetUnsaved is for a restored cluster, which may answer the unsaved takes differently.
	forgetUnsaved() error
	// endRound comes before a round's last save.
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
	// refusal is set once this run has put back a take for its text.
	refusal error
}

func (d *drain) isParquet() bool { return d.Layout.Format == tabular.Parquet }

func (d *drain) complete(ctx context.Context, cluster string) (_ uint64, err error) {
	if d.state.Converted {
		return d.to.conclude()
	}
	if d.resumed {
		err = d.checkOrigin(ctx, cluster)
	} else if err = d.checkPriorities(ctx); err == nil {
		err = d.to.begin(ctx)
	}
	if err == nil {
		d.state.Cluster, d.state.Space, d.state.Forgets = cluster, d.Space.ID, d.state.Forgets || d.ForgetPriorities
		if err = d.run(ctx); err == nil {
			return d.to.conclude()
		}
	} else if !d.resumed || !errors.Is(err, errSpaceGone) {
		return 0, err
	}
	if !errors.Is(err, errSpaceGone) {
		return 0, d.to.stop(err)
	}
	count, err := d.to.salvage()
	if err == nil && !d.state.Idle {
		err = Flawed{fmt.Errorf("the space was emptied or dropped before the drain ended; %s has the %d tuples that had arrived", d.path, count)}
	}
	return count, err
}

// withLeftovers adds to the outcome of a drain that has ended why it has left matches in the space, if it has.
func (d *drain) withLeftovers(err error) error {
	if d.state.Returned {
		err = Flawed{errors.Join(err, fmt.Errorf("%s has %d tuples, and the drain left the rest in the space: %w", d.path, d.state.Tuples, errPriorities))}
	}
	if d.refusal != nil {
		err = Flawed{errors.Join(err, fmt.Errorf("%s has %d tuples, and the drain left the rest in the space: %w", d.path, d.state.Tuples, d.refusal))}
	}
	return err
}

// run makes a round for each bag. Its first save precedes any take, and also any acknowledgement,
// since the last run may have died before its state was durable.
func (d *drain) run(ctx context.Context) error {
	if _, err := d.askBackups(ctx); err != nil {
		return err
	}
	if d.state.Waits {
		d.roundTakes *= longerRounds
	}
	bags := d.bags()
	if d.resumed {
		bags = append([][]byte{d.state.Bag}, bags...)
	}
	d.state.Returned = false // the new rounds show whether priorities are still there
	var write func(batch []byte) error
	for d.isReplay = d.resumed; len(bags) > 0; d.isReplay = false {
		if d.state.startRound(bags[0]); !d.isReplay && d.roundTakes > 0 {
			d.state.End = d.state.Take + d.roundTakes
		}
		bags = bags[1:]
		err := d.to.save()
		if err == nil && write == nil {
			write, err = d.to.newWriter()
		}
		if err == nil {
			err = d.round(ctx, write)
		}
		if err == nil && len(bags) == 0 && d.widened && !d.state.Returned && d.refusal == nil {
			if bags, err = d.otherBagsWithMatches(ctx); len(bags) > 0 && d.roundTakes > 0 && d.state.Take >= d.roundTakes {
				bags, d.isCut = nil, true
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// otherBagsWithMatches looks at all bags but the last round's. If none has a match,
// no bag had one when that round ended.
func (d *drain) otherBagsWithMatches(ctx context.Context) (bags [][]byte, err error) {
	if _, err := d.FindBags(ctx); err != nil {
		return nil, err
	}
	for _, bag := range d.Bags {
		if slices.Equal(bag, d.state.Bag) {
			continue
		}
		reply, err := d.Space.Call(ctx, wire.Request{Op: wire.OpRdp, Pattern: bag})
		if err != nil {
			return nil, err
		}
		if len(reply.Tuples) > 0 {
			bags = append(bags, bag)
		}
	}
	return bags, nil
}

// round takes from the state's bag until it is empty, and leaves every take saved and acknowledged.
func (d *drain) round(ctx context.Context, write func(batch []byte) error) error {
	var takes []session.Awaited
	startTake := func() {
		if take := d.state.Take + uint64(len(takes)); d.state.End == 0 || take < d.state.End {
			takes = append(takes, d.Space.Start(ctx, d.request(wire.OpInp, take)))
		} else {
			d.isCut = true
		}
	}
	for range session.PagesInFlight {
		startTake()
	}
	saved, acknowledged := time.Now(), d.startAcknowledging(ctx)
	save := func() error {
		if err := d.awaitBackup(ctx); err != nil {
			return err
		}
		if err := errors.Join(acknowledged(), d.to.save()); err != nil {
			return err
		}
		saved, acknowledged = time.Now(), d.startAcknowledging(ctx)
		return nil
	}
	for nones := 0; len(takes) > 0; {
		reply, err := takes[0]()
		if refusal, _ := errors.AsType[*errcode.Error](err); refusal != nil && refusal.Code == errcode.DiskFull {
			// The last of a disk may have room only for a drain's first take that is not acknowledged.
			if err = save(); err == nil {
				err = acknowledged()
			}
			if err == nil {
				reply, err = d.Space.Call(ctx, d.request(wire.OpInp, d.state.Take))
			}
		}
		if err != nil {
			return err
		}
		if refusal := d.Layout.CheckText(reply.Tuples); refusal != nil || d.mustReturn(&reply) {
			d.refusal = cmp.Or(d.refusal, refusal)
			if err := d.putBack(ctx, &reply, save); err != nil {
				return err
			}
			reply = wire.Reply{}
		}
		if err := d.takeValues(ctx, reply.Tuples); err != nil {
			return err
		}
		takes = takes[1:]
		if reply.Count == 0 {
			nones++
		}
		d.state.Take++
		if d.isDue != nil && !d.isReplay && d.isDue() {
			d.state.End = d.state.Take + uint64(len(takes))
		}
		if reply.Count > 0 || nones == 1 {
			startTake()
		}
		if err := write(reply.Tuples); err != nil {
			return err
		}
		d.state.Tuples += reply.Count
		d.Progress(reply.Count, reply.Priority)
		if len(takes) == 0 {
			if err := d.to.endRound(); err != nil {
				return err
			}
			d.state.Idle = true
		}
		if len(takes) == 0 || !d.state.Waits && d.to.isSaveDue(saved) {
			if err := save(); err != nil {
				return err
			}
		}
	}
	return acknowledged()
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
