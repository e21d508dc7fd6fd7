package gateway

import (
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A bag gets a cap in four steps. Its shards say what they hold, all shards bar its claims, the catalog records the cap, and
// its shards are told. They would hear of it anyway (leader/caps.go), but the owner must know when the earlier cap has ended.

// askSpan sends a command to each shard of the request's bag.
func (r *Request) askSpan(c command.Command, hear func(*command.Answer), refused func(*command.Outcome), done func()) {
	shards := &sweep{request: r, span: r.knownSpan(), done: done}
	shards.ask = func(shard uint32) {
		r.call(shard, c, func(a *command.Answer) {
			if a.Outcome.Status != command.Done {
				refused(&a.Outcome)
				return
			}
			hear(a)
			shards.hear(shard, a)
			shards.advance()
		})
	}
	shards.start()
}

// checkCap goes on with next unless the bag has jobs, or tuples that its owner has not agreed to lose.
func (o *bagSet) checkCap(next func()) {
	var all command.Description
	o.askSpan(&command.Describe{Bag: o.bag()}, func(a *command.Answer) {
		part := a.Shown.Description
		all.Tuples, all.HasJobs = all.Tuples+part.Tuples, all.HasJobs || part.HasJobs
		if part.Cap.Serial > all.Cap.Serial {
			all.Cap = part.Cap
		}
	}, func(refusal *command.Outcome) { o.conclude(0, refusal) }, func() {
		if err := judgeCap(o.cap, o.choice.Confirm, &all); err != nil {
			o.fail(err)
			return
		}
		if o.lastSerial = all.Cap.Serial; o.cap.Keep > 0 && o.gateway.clusterVersion() >= wire.Version5 {
			o.barClaims(next)
		} else {
			next()
		}
	})
}

// barClaims asks every shard, since any may have had a part of the bag, or may get one before it hears of the cap.
func (o *bagSet) barClaims(next func()) {
	g := o.gateway
	o.lastSerial = max(o.lastSerial, g.cluster.View().Cap(o.Space, o.signature).Serial)
	o.bar = &command.BarClaims{Bag: o.bag(), After: o.lastSerial, Attempt: g.env.Random()}
	g.callAllShards(o.bar, func(shard uint32, bar command.Command, agreed link.Handler) {
		o.call(shard, bar, func(a *command.Answer) {
			switch a.Outcome.Status {
			case command.Done:
				agreed(a)
			case command.Missed:
				o.fail(errBagOfJobs)
			default:
				o.conclude(0, &a.Outcome)
			}
		})
	}, next)
}

// leave lifts the bar of a cap that will not come.
func (o *bagSet) leave() {
	if o.bar != nil && !o.mayBeRecorded {
		lift := &command.BarClaims{Bag: o.bar.Bag, Attempt: o.bar.Attempt, Lifts: true}
		for shard := range o.gateway.cluster.View().Shards {
			o.gateway.call(shard, lift, func(*command.Answer) {})
		}
	}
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

// spreadCap tells the home first, so that a part which joins the span later opens under this cap.
func (o *bagSet) spreadCap(next func()) {
	set := &command.SetCap{Bag: o.bag(), Cap: command.Cap(o.gateway.cluster.View().Cap(o.Space, o.signature))}
	o.call(o.span.Home(), set, func(*command.Answer) {
		o.askSpan(set, func(*command.Answer) {}, func(*command.Outcome) { o.fail(wire.ErrDroppedMeanwhile) }, next)
	})
}
