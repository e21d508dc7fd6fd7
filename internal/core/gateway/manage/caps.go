package manage

import (
	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A gateway checks a cap against what the bag's shards hold, and has the catalog record the intent. The leaders decide that
// (leader/caps/cap_intents.go). The gateway then waits for the space's policy to be in force, since the owner must know when the earlier cap has ended.

// askSpan sends a command to each shard of the request's bag.
func (o *catalogCommand) askSpan(c command.Command, hear func(*command.Answer), refused func(*command.Outcome), done func()) {
	shards := &kernel.Sweep{Request: &o.Request, Span: o.KnownSpan(), Done: done}
	shards.Ask = func(shard uint32) {
		o.Call(shard, c, func(a *command.Answer) {
			if a.Outcome.Status != command.Done {
				refused(&a.Outcome)
				return
			}
			hear(a)
			shards.Hear(shard, a)
			shards.Advance()
		})
	}
	shards.Start()
}

// checkCap goes on with next unless the bag has jobs, or tuples that its owner has not agreed to lose.
func (o *bagSet) checkCap(next func()) {
	var all command.Description
	o.askSpan(&command.Describe{Bag: bagOf(&o.Request)}, func(a *command.Answer) {
		part := a.Shown.Description
		all.Tuples, all.HasJobs = all.Tuples+part.Tuples, all.HasJobs || part.HasJobs
		if part.Cap.Serial > all.Cap.Serial {
			all.Cap = part.Cap
		}
	}, func(refusal *command.Outcome) { o.Conclude(0, refusal) }, func() {
		if err := judgeCap(o.cap, o.choice.Confirm, &all); err != nil {
			o.Fail(err)
			return
		}
		o.lastSerial = all.Cap.Serial
		next()
	})
}

// awaitCap answers once the intent that the catalog has now, or a later choice, has become the bag's cap on all shards.
func (o *bagSet) awaitCap() {
	intent := o.Gateway.Cluster.View().Intent(o.Space, o.Signature)
	var look func()
	look = func() {
		view := o.Gateway.Cluster.View()
		_, exists := view.SpaceByID(o.Space)
		switch {
		case !exists:
			o.Fail(wire.ErrDroppedMeanwhile)
		case o.cap.Keep > 0 && view.Cap(o.Space, o.Signature).Serial < intent.Cap.Serial:
			o.Later(0, look)
		case o.cap.Keep > 0 && view.Intent(o.Space, o.Signature).IsRefused:
			o.enforce(o.Space, o.Signature, func() { o.Fail(errBagOfJobs) }) // which ends the bars
		default:
			o.enforceAndReply()
		}
	}
	look()
}

// enforceAndReply reads the span while the shards log the policy, since the answer's cap is the catalog's.
func (o *bagSet) enforceAndReply() {
	var span admin.BagSpan
	pending := 2
	done := func() {
		if pending--; pending == 0 {
			replyBagSpan(&o.Request, span)
		}
	}
	o.enforce(o.Space, o.Signature, done)
	o.awaitHome(func(found admin.BagSpan) {
		span = found
		done()
	})
}

var errBagOfJobs = errcode.New(errcode.Invalid, "this is a bag of jobs, since workers have claimed from it, so it must keep all its tuples")

func judgeCap(asked admin.Cap, isConfirmed bool, bag *command.Description) error {
	isNoStricter := bag.Cap.Keep > 0 && asked.Keep >= bag.Cap.Keep && asked.Field == bag.Cap.Field && asked.Lowest == bag.Cap.Lowest
	switch {
	case asked.Keep == 0 || isNoStricter:
	case bag.HasJobs:
		return errBagOfJobs
	case bag.Tuples > uint64(asked.Keep) && !isConfirmed:
		return errcode.New(errcode.Invalid, "the bag has %d tuples, so keeping the best %d would delete up to %d for good; to agree, give --yes, or confirm in a library or over HTTP",
			bag.Tuples, asked.Keep, bag.Tuples-uint64(asked.Keep))
	}
	return nil
}
