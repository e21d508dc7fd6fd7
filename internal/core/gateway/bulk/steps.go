// Package bulk serves the moves, cancels and requeues of many tuples, which take several requests and a cursor.
package bulk

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A move, cancel or requeue with Walk runs on all its shards at once. Its first request only scouts, and answers with a
// cursor that has a place for each shard with matches. Every further request is a step, which takes a batch on each of them.
//
// The cursor alone decides which shards a step asks, and each records its part under the request's ID. So any copy, at any
// gateway, adds up the same parts. It answers only once all of them are final. models/steps.pml checks this.

const (
	// ProgressMark starts a cursor that holds a command.Progress. That of an older requeue starts with a zero.
	ProgressMark = 0xff
	// progressBytes bounds the shards' cursors in a client's, each of which has a tuple's first field.
	progressBytes = 256 << 10
	// scoutPoll is how often a scout looks whether it waits only for silent shards.
	scoutPoll = 100 * time.Millisecond
)

// goesInSteps reports whether a request is a scouting or a step.
func goesInSteps(r *wire.Request, view *topology.View) bool {
	isCancel := r.Op == wire.OpInp && r.Area == wire.Delayed && r.OrWaiting
	if !r.Walk || r.Op != wire.OpMove && r.Op != wire.OpRequeue && !isCancel {
		return false
	}
	if len(r.Cursor) > 0 {
		return r.Cursor[0] == ProgressMark || r.Op != wire.OpRequeue
	}
	return view.ClusterVersion >= wire.Version6 && r.Attempt == nil
}

// OperationFor returns the operation of a move, cancel or requeue of many tuples, and nil for any other request.
func OperationFor(r *wire.Request, view *topology.View) kernel.Operation {
	switch inSteps := goesInSteps(r, view); {
	case inSteps && kernel.RecallsMove(r) && len(r.Cursor) == 0:
		return nil
	case inSteps && len(r.Cursor) == 0:
		return new(scouting)
	case inSteps:
		return new(step)
	case walksParked(r):
		return new(requeueStep)
	default:
		return nil
	}
}

// stepFrom returns the request's command for one shard.
func stepFrom(r *kernel.Request, place command.Place) command.Step {
	take := r.TakeCommand()
	if take.Area = areaAt(r, place); r.Op == wire.OpInp {
		take.Move = command.Discard()
	}
	return command.Step{Ship: command.Ship{Take: *take, StopsAtLoads: r.StopAtLoads}, From: place}
}

func areaAt(r *kernel.Request, place command.Place) wire.Area {
	if r.Op == wire.OpInp && !place.IsDelayed {
		return wire.Waiting
	}
	return r.TakenArea()
}

func firstPlace(r *kernel.Request, shard uint32) command.Place {
	return command.Place{Shard: shard, IsDelayed: r.Op == wire.OpInp}
}

// progress is the places of the shards that a request knows of, and how many tuples it has changed.
type progress struct {
	places map[uint32]command.Place
	count  uint64
	// target is the space that a move was begun for, or 0, and version the cluster's at the first request.
	// They follow the places in a cursor, where release 0.6 ignores them.
	target  uint64
	version uint32
}

func (p *progress) hear(shard uint32, a *command.Answer) {
	if a.Outcome.Status == command.Done {
		p.count += a.Outcome.Count
	}
	var next command.Place
	if _, err := next.UnmarshalMsg(a.Cursor); err == nil { // Otherwise the answer has none.
		p.places[shard] = next
	}
}

// unfinished returns, in order, the places of the shards that are not done.
func (p *progress) unfinished() []command.Place {
	places := slices.SortedFunc(maps.Values(p.places), func(a, b command.Place) int { return cmp.Compare(a.Shard, b.Shard) })
	return slices.DeleteFunc(places, func(place command.Place) bool { return place.IsDone })
}

// reply has the shards whose cursors do not fit begin their areas again. The first keeps its own, so the steps get on.
func (p *progress) reply() *wire.Reply {
	places, bytes := p.unfinished(), 0
	if len(places) == 0 {
		return &wire.Reply{Count: p.count, Walked: true}
	}
	for i := range places {
		if bytes > progressBytes {
			places[i].Cursor = nil
		}
		bytes += len(places[i].Cursor)
	}
	cursor := wire.Append([]byte{ProgressMark}, &command.Progress{Places: places})
	return &wire.Reply{Count: p.count, Cursor: binary.AppendUvarint(binary.AppendUvarint(cursor, p.target), uint64(p.version))}
}

// duePlaces returns those that the next step goes on from. Silent shards come last, so that they hold up no other.
// A cancel leaves waiting members of groups until the delayed matches have gone, so that it counts their last jobs,
// which would otherwise go with them. Before version 7 those would start instead, so it then waits even for a silent shard.
func (p *progress) duePlaces() []command.Place {
	due := p.unfinished()
	if p.version >= wire.Version7 {
		due = withoutSilent(due)
	}
	if slices.ContainsFunc(due, func(p command.Place) bool { return p.IsDelayed }) {
		due = slices.DeleteFunc(due, func(p command.Place) bool { return p.HasNotes && !p.IsDelayed })
	}
	return withoutSilent(due)
}

// withoutSilent returns all the places if all are silent.
func withoutSilent(places []command.Place) []command.Place {
	if slices.ContainsFunc(places, func(p command.Place) bool { return !p.IsSilent }) {
		return slices.DeleteFunc(places, func(p command.Place) bool { return p.IsSilent })
	}
	return places
}

// scouting is the first request, which finds the shards that have matches.
type scouting struct {
	kernel.ReadOnly
	// progress has a silent place for each shard that has been asked and has yet to answer.
	progress progress
	shards   kernel.Sweep
}

func (o *scouting) Start() {
	if o.Cancel {
		o.OnCancel()
		return
	}
	o.progress = progress{places: map[uint32]command.Place{}, target: o.ToSpace, version: o.Gateway.ClusterVersion()}
	o.shards = kernel.Sweep{Request: &o.Request, Span: o.KnownSpan(), IsSmall: true, Done: func() { o.Reply(o.progress.reply()) }}
	o.shards.Ask = func(shard uint32) {
		o.ask(shard, func(a *command.Answer) {
			o.shards.Hear(shard, a)
			o.shards.Advance()
		})
	}
	o.shards.Start()
	o.Later(scoutPoll, o.passOverSilent)
}

func (o *scouting) ask(shard uint32, next link.Handler) {
	place := firstPlace(&o.Request, shard)
	place.IsSilent = true
	o.progress.places[shard] = place
	o.Call(shard, &command.Scout{Step: stepFrom(&o.Request, place)}, func(a *command.Answer) {
		if a.Outcome.Status != command.Done {
			o.Conclude(shard, &a.Outcome)
			return
		}
		o.progress.hear(shard, a)
		next(a)
	})
}

// passOverSilent lets the steps begin while some shards are down. A silent home may know of further parts, so
// it first asks all the shards where those could be.
func (o *scouting) passOverSilent() {
	isStuck := o.Gateway.Links.IsStuck
	awaitsOnlySilent := func() bool {
		return o.CalledAny(isStuck) && !o.CalledAny(func(shard uint32) bool { return !isStuck(shard) })
	}
	if awaitsOnlySilent() {
		for shard := range o.Placement.Shards {
			if _, isAsked := o.progress.places[shard]; !isAsked && (o.Span.Has(shard) || len(o.Span.Homes()) > 0) {
				o.ask(shard, func(*command.Answer) {})
			}
		}
	}
	isLive := func(p command.Place) bool { return !p.IsSilent }
	if awaitsOnlySilent() && slices.ContainsFunc(o.progress.duePlaces(), isLive) {
		o.Reply(o.progress.reply())
	} else {
		o.Later(scoutPoll, o.passOverSilent)
	}
}

// step is a later request, which takes a batch on each shard that is due.
type step struct {
	kernel.Request
	progress progress
	// pending has the shards whose parts are not known yet.
	pending map[uint32]bool
	// failures has the parts that were cancelled or refused, and so changed nothing.
	failures map[uint32]command.Outcome
	fan      *kernel.FanOut
}

var errStepCursor = errcode.New(errcode.Invalid, "the cursor does not come from an earlier reply to this operation")

func (o *step) Validate(*kernel.Preparer) error {
	var cursor command.Progress
	rest, err := cursor.UnmarshalMsg(o.Cursor[1:])
	if err != nil || o.Cursor[0] != ProgressMark || len(cursor.Places) == 0 {
		return errStepCursor
	}
	target, size := binary.Uvarint(rest)
	version, _ := binary.Uvarint(rest[max(size, 0):])
	o.progress.target, o.progress.version = cmp.Or(target, o.ToSpace), uint32(version)
	o.progress.places, o.pending, o.failures = map[uint32]command.Place{}, map[uint32]bool{}, map[uint32]command.Outcome{}
	for _, place := range cursor.Places {
		if !o.mayReach(place) {
			return errStepCursor
		}
		o.progress.places[place.Shard] = place
	}
	due := o.progress.duePlaces()
	for _, place := range due[:min(len(due), int(max(o.Max, 1)))] {
		o.pending[place.Shard] = true
	}
	return nil
}

func (o *step) mayReach(place command.Place) bool {
	if place.Shard >= o.Placement.Shards || place.IsDone || place.IsDelayed && o.Op != wire.OpInp {
		return false
	}
	if len(place.Cursor) == 0 {
		return true
	}
	at, ok := command.ReadCursor(place.Cursor)
	area := areaAt(&o.Request, place)
	return ok && at.Area.Whole() == area.Whole() && !area.Excludes(at.Area.Priority()) && o.Parsed.Admits(at.Signature)
}

// Start may have to wait for news of the cluster version, since another node can have made the cursor.
func (o *step) Start() {
	switch {
	case o.hasLostTarget() && o.Name == "":
		o.Fail(errTargetGone)
	case o.Cancel:
		o.OnCancel()
	case o.Gateway.ClusterVersion() < wire.Version6:
		o.Later(scoutPoll, func() {
			if !o.Cancel {
				o.Start()
			}
		})
	case o.hasLostTarget():
		o.closeParts(&command.Close{Request: partOf(o.NamedIdentity()), Ending: command.Missed})
	default:
		shards := slices.Sorted(maps.Keys(o.pending))
		count := uint32(len(shards))
		o.fan = o.Gateway.FanOutWide(len(o.Pattern), len(shards), func(i int) {
			asked := stepFrom(&o.Request, o.progress.places[shards[i]])
			asked.Request, asked.Max, asked.Bytes = partOf(o.Identity()), max(o.Max, 1)/count, min(command.StepBytes/count, limits.BatchBytes)
			o.ask(shards[i], &asked)
		})
	}
}

var errTargetGone = errcode.New(errcode.NoSpace, "the space that this move was begun for has been emptied or dropped; start again with an empty cursor")

// hasLostTarget reports whether the name of a move's target no longer stands for the space that the move was begun for.
// The step then moves nothing, and only adds up what an earlier try under its name has moved.
func (o *step) hasLostTarget() bool {
	return kernel.RecallsMove(o.Request.Request) || o.progress.target != o.ToSpace
}

// partOf identifies a shard's part of a step. Attempt 0 would be turned away by the home of a wide bag.
func partOf(r command.Request) command.Request {
	r.Attempt = 1
	return r
}

func (o *step) Leave() {
	if o.fan != nil {
		o.fan.Stop()
	}
}

// OnCancel is logged on every shard whose part is not known.
func (o *step) OnCancel() {
	if o.IsUnsent() {
		o.TimeOut()
		return
	}
	o.Leave()
	o.WithdrawCalls()
	o.closeParts(&command.Close{Request: partOf(o.Identity()), Ending: command.Cancelled})
}

func (o *step) closeParts(ending *command.Close) {
	for _, shard := range slices.Sorted(maps.Keys(o.pending)) {
		o.ask(shard, ending)
	}
}

func (o *step) ask(shard uint32, c command.Command) {
	o.CallWrite(shard, c, func(a *command.Answer) {
		switch a.Outcome.Status {
		case command.Done, command.None, command.Missed:
			o.progress.hear(shard, a)
		default:
			o.failures[shard] = a.Outcome
		}
		if delete(o.pending, shard); len(o.pending) == 0 {
			o.sumUp()
		} else if o.fan != nil {
			o.fan.Advance()
		}
	})
}

// sumUp passes a failure on only if no shard has changed anything. Otherwise the failed parts keep their places,
// and the next step meets the failure again. A name must first be closed there, or a repeat would count more.
func (o *step) sumUp() {
	failed := slices.Sorted(maps.Keys(o.failures))
	for _, shard := range failed {
		switch failure := o.failures[shard]; {
		case failure.Code == string(errcode.OutcomeUnknown):
			o.Conclude(shard, &failure)
			return
		case o.progress.count == 0:
		case failure.Code == string(errcode.IDMismatch):
			o.Fail(errcode.New(errcode.OutcomeUnknown, "only some shards made this step: %s", failure.Message))
			return
		case o.Name != "" && failure.LeavesNameOpen(o.Gateway.ClusterVersion()):
			o.pending[shard] = true
			delete(o.failures, shard)
		}
	}
	switch {
	case len(o.pending) > 0:
		o.closeParts(&command.Close{Request: partOf(o.NamedIdentity()), Ending: command.Missed})
	case len(failed) > 0 && o.progress.count == 0:
		o.Conclude(failed[0], new(o.failures[failed[0]]))
	case o.progress.count == 0 && o.hasLostTarget():
		o.Fail(errTargetGone)
	default:
		o.Reply(o.progress.reply())
	}
}
