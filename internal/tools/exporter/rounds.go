package exporter

// A round takes from one bag, with several takes in flight. Each answer starts another, except
// for a "none" after the round's first. Answers are the same when replayed, and a later run counts
// "none"s from a later point, so no take that an earlier run made lies beyond the end of the round
// that replays it. That round's "none"s may all be old, so they do not show that the bag is empty.
// A resumed drain therefore goes on to a new round for every bag, as a new drain does.
//
// A drain to a folder (folder.go) also ends a round at a take's number, which it saves before the round begins.
//
// A drain that is held for a backup (backups.go) makes further rounds before it has saved the takes of the last. It
// saves the list of its rounds before each, with the place where each earlier one has ended. A replay makes exactly their takes.
//
// A take is put back if its tuples have a priority, or one has text that the file refuses. It then counts as a "none", so the
// round soon ends. So does one that the cluster refuses because of a job that cannot be taken.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/client/session"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// mostHeldRounds bounds the list of a drain whose bags keep filling in turn. It then waits for its backup.
const mostHeldRounds = 256

type round struct {
	Bag   []byte `json:"bag"`
	First uint64 `json:"first"`
	// End is the first take that it must not make, or 0. If it is Closed, it has made all before that.
	End    uint64 `json:"end,omitempty"`
	Closed bool   `json:"closed,omitempty"`
}

func (r round) endsBefore(take uint64) bool { return r.Closed && r.End <= take }

// roundsFrom returns the rounds that have not ended before a take. They share the state's memory.
func (s *drainState) roundsFrom(take uint64) []round {
	if i := slices.IndexFunc(s.Rounds, func(r round) bool { return !r.endsBefore(take) }); i >= 0 {
		return s.Rounds[i:]
	}
	return nil
}

func (s *drainState) bagOf(take uint64) []byte {
	if rounds := s.roundsFrom(take); rounds != nil {
		return rounds[0].Bag
	}
	return s.Bag
}

// run replays the rounds of an earlier run, and makes one for each bag. Its first save precedes any take, and
// also any acknowledgement, since the last run may have died before its state was durable.
func (d *drain) run(ctx context.Context) error {
	if err := d.askBackups(ctx); err != nil {
		return err
	}
	if d.resumed && d.state.Rounds == nil { // Releases before 0.7 had one round at a time.
		d.state.Rounds = []round{{Bag: d.state.Bag, First: d.state.Acknowledged, End: d.state.End}}
	}
	d.state.Origins, d.state.Branch = d.backups.Origins, d.backups.Branch
	d.state.Returned = false // the new rounds show whether priorities are still there
	var write func(batch []byte) error
	for bags := d.bags(); len(bags) > 0; {
		if d.isReplay = d.state.roundsFrom(d.state.Take) != nil; !d.isReplay {
			next := round{Bag: bags[0], First: d.state.Take}
			if bags = bags[1:]; d.roundTakes > 0 {
				next.End = next.First + d.roundTakes
			}
			d.state.Rounds = append(d.state.Rounds, next)
		}
		next := d.state.roundsFrom(d.state.Take)[0]
		d.state.startRound(next.Bag)
		d.state.End = next.End
		err := d.saveOrPlan(ctx)
		if err == nil && write == nil {
			write, err = d.to.newWriter()
		}
		if err == nil {
			err = d.round(ctx, write)
		}
		if errors.Is(d.refusal, errUntakable) && d.state.roundsFrom(d.state.Take) == nil {
			bags = nil
		}
		if err == nil && len(bags) == 0 && d.widened && !d.hasLeftovers() {
			if bags, err = d.otherBagsWithMatches(ctx); len(bags) > 0 && d.roundTakes > 0 && d.state.Take >= d.roundTakes {
				bags, d.isCut = nil, true
			}
		}
		if err != nil {
			return err
		}
	}
	if d.hold == nil {
		return nil
	}
	return cmp.Or(d.to.endRows(), d.saveOrPlan(ctx))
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

// round takes from the state's bag until it is empty. It leaves every take saved and acknowledged, or else the drain held.
func (d *drain) round(ctx context.Context, write func(batch []byte) error) error {
	planned := d.state.roundsFrom(d.state.Take)
	isExact := planned != nil && planned[0].Closed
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
	for nones := 0; len(takes) > 0; {
		reply, err := d.accept(ctx, takes[0])
		if err != nil {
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
		if reply.Count > 0 || nones == 1 || isExact {
			startTake()
		}
		if err := write(reply.Tuples); err != nil {
			return err
		}
		d.state.Tuples += reply.Count
		d.Progress(reply.Count, reply.Priority)
		if len(takes) > 0 && !d.state.Waits && d.to.isSaveDue(d.savedAt) {
			if err := d.saveOrHold(ctx); err != nil {
				return err
			}
		}
	}
	if planned != nil {
		planned[0].End, planned[0].Closed = d.state.Take, true
	}
	if d.state.Idle = len(planned) <= 1; d.state.Idle {
		if err := d.to.endRound(); err != nil {
			return err
		}
	}
	save := d.saveOrHold
	if len(d.state.roundsFrom(d.kept.Take)) >= mostHeldRounds {
		save = d.saveOnceCovered
	}
	return cmp.Or(save(ctx), d.awaitAcknowledgements())
}

// errUntakable marks the refusal of a take that has met a member of a group, or a job with saved progress.
var errUntakable = errors.New("the drain cannot take every match")

// accept returns the rows of the present take that belong in the output, once their values are stored.
func (d *drain) accept(ctx context.Context, take session.Awaited) (wire.Reply, error) {
	reply, err := take()
	if errcode.Is(err, errcode.DiskFull) {
		// The last of a disk may have room only for a drain's first take that is not acknowledged.
		if err = cmp.Or(d.saveOnceCovered(ctx), d.awaitAcknowledgements()); err == nil {
			reply, err = d.Space.Call(ctx, d.request(wire.OpInp, d.state.Take))
		}
	}
	if refusal, _ := errors.AsType[*errcode.Error](err); refusal != nil && command.IsUntakable(refusal.Message) {
		d.state.Refused = append(d.state.Refused, d.state.Take)
		if !d.isReplay { // A replay's refusal may be old. The new rounds show whether such a job is still there.
			d.refusal = fmt.Errorf("%w: %w", errUntakable, err)
		}
		return wire.Reply{}, nil
	} else if err != nil {
		return reply, err
	}
	if refusal := d.Layout.CheckText(reply.Tuples); refusal != nil || d.mustReturn(&reply) {
		d.refusal = cmp.Or(d.refusal, refusal)
		return wire.Reply{}, d.putBack(ctx, &reply, func() error { return d.saveOnceCovered(ctx) })
	}
	return reply, d.takeValues(ctx, reply.Tuples)
}
