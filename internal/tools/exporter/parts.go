package exporter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/sys/pace"
)

// While backups are continuous, a follower begins about partsPerBackup parts in an interval, and at most mostHeldParts wait for one.
const partsPerBackup, mostHeldParts = 4, 8

// partRun is one run's series of parts. It fills one at a time, and makes them visible in that order.
type partRun struct {
	Export
	folder  Folder
	parts   partFolder
	cluster string
	// draining outlasts the context that tells a follower to stop.
	draining context.Context
	// filled are the parts that are not visible yet.
	filled []openPart
	before []savedTakes
	total  uint64
	// isCutOff is set once a part has lost its space. The run then ends the other unfinished parts, and begins none.
	isCutOff bool
}

func (e Export) drainParts(ctx context.Context, f Folder, parts partFolder, cluster string) (uint64, error) {
	r := &partRun{Export: e, folder: f, parts: parts, cluster: cluster, draining: ctx}
	if f.Follow {
		var cancel context.CancelFunc
		r.headway = &headway{}
		r.draining, cancel = r.headway.outlive(ctx, lastPartWait)
		defer cancel()
	}
	err := r.fillParts(ctx)
	if err == nil || errors.Is(err, errSpaceGone) { // The rows that have arrived outlast their space.
		err = cmp.Or(r.publish(0), err)
	}
	for _, p := range r.filled {
		rows, stopped := p.end(p.to.stop(err))
		if _, isFlawed := errors.AsType[Flawed](err); !isFlawed {
			err = stopped
		}
		r.total += rows
	}
	if err == nil && r.isCutOff {
		err = Flawed{fmt.Errorf("%w; %s has got the %d tuples that had arrived", errCutOff, f.Path, r.total)}
	}
	return r.total, err
}

// fillParts returns once no further part is to begin.
func (r *partRun) fillParts(ctx context.Context) error {
	for due := (time.Time{}); ; {
		if !r.parts.hasUnfinished() {
			if r.isCutOff {
				return nil
			}
			if hasMore, err := r.awaitMatches(ctx, due); err != nil || !hasMore {
				return err
			}
		}
		began := time.Now()
		p, err := r.open()
		if err != nil {
			return err
		}
		if p.drain == nil {
			rows, err := p.end(nil)
			if r.total += rows; err != nil {
				return err
			}
			continue
		}
		every := func() time.Duration { return max(r.folder.Every, p.backups.Every/partsPerBackup) }
		r.fill(p.drain, func() bool { return ctx.Err() != nil || time.Since(began) > every() })
		if r.filled = append(r.filled, p); p.ending != nil && !errors.Is(p.ending, errSpaceGone) && len(r.filled) > 1 {
			return p.ending
		}
		mostHeld := mostHeldParts - 1
		if p.ending != nil || p.hasLeftovers() {
			mostHeld = 0
		}
		if err := r.publish(mostHeld); err != nil || !p.isCut && !r.folder.Follow && !r.parts.hasUnfinished() {
			return err
		}
		if r.hasBegun, due = true, began; !p.isCut || p.state.Bytes < worthwhileBytes && r.Values.Path == "" {
			due = due.Add(every())
		}
	}
}

func (r *partRun) open() (openPart, error) {
	e := r.Export
	e.widened = e.widened && !r.folder.Follow // a follower looks for further bags between its parts
	return r.parts.openPart(r.draining, e)
}

// fill makes a part's takes. A follower that moves values ends it once it is due.
func (r *partRun) fill(d *drain, isDue func() bool) {
	// A bucket has no lock, so another cluster's drain may have written a part meanwhile.
	if d.ending = d.checkLastParts(r.draining, r.parts, r.cluster); d.ending != nil {
		return
	}
	// A part takes no more once it is converted, or if its space has been emptied since.
	d.roundTakes, d.isCut = partTakes, d.state.Converted || d.resumed && d.state.Space != r.Space.ID
	if r.folder.Follow && r.Values.Path != "" {
		if d.isDue = isDue; !d.resumed {
			d.state.TakeTuples = valueTakeTuples
		}
	}
	d.fill(r.draining, r.cluster)
}

// publish makes visible the filled parts that need no further backup, and waits for that until at most mostHeld are left.
func (r *partRun) publish(mostHeld int) error {
	for len(r.filled) > 0 {
		p := r.filled[0]
		if len(r.filled) <= mostHeld {
			if isCovered, err := p.isCovered(r.draining); !isCovered {
				return err
			}
		}
		r.filled, r.before = r.filled[1:], p.follow(r.before)
		_, err := p.finish(r.draining)
		rows, err := p.end(err)
		r.total += rows
		flawed, _ := errors.AsType[Flawed](err)
		switch _, isUnfinished := errors.AsType[Unfinished](err); {
		case isUnfinished && r.folder.Follow && p.hold != nil && errors.Is(err, context.Canceled):
			return Unfinished{errStoppedEarly}
		case !isUnfinished && errors.Is(flawed.error, errCutOff):
			r.isCutOff = true
		case err != nil:
			return err
		}
	}
	return nil
}

var errStoppedEarly = errors.New("the follower was stopped while a part waited for a backup")

// awaitMatches reports whether another part should be written. A follower waits for that until ctx ends.
func (r *partRun) awaitMatches(ctx context.Context, due time.Time) (bool, error) {
	for isFollower := r.folder.Follow; ; {
		waiting, err := r.countMatches(ctx)
		switch {
		case isFollower && ctx.Err() != nil:
			return false, nil
		case err != nil || !isFollower || waiting >= worthwhileTuples || waiting > 0 && time.Now().After(due):
			return waiting > 0, err
		}
		pace.Sleep(ctx, min(lookEvery, r.folder.Every))
		if err := r.publish(mostHeldParts); err != nil {
			return false, err
		}
	}
}

// countMatches also finds the bags that have appeared since it last ran. Unlike a named take, it leaves no record.
func (e *Export) countMatches(ctx context.Context) (waiting uint64, err error) {
	if e.widened {
		strays, err := e.FindBags(ctx)
		if err != nil {
			return 0, err
		}
		for _, stray := range strays {
			e.NoteStray(stray)
		}
	}
	for _, bag := range e.bags() {
		reply, err := e.Space.Call(ctx, wire.Request{Op: wire.OpCount, Pattern: bag})
		if err != nil {
			return 0, err
		}
		waiting += reply.Count
	}
	return waiting, nil
}
