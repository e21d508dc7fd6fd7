package gateway

import (
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// blocking is a write that may wait for a match on its pattern's one shard.
type blocking struct {
	Request
	room *takeRoom
}

func (o *blocking) send(c command.Command) {
	if o.Cancel {
		o.cancel()
	} else {
		o.callWrite(o.span.Home(), c, o.answered)
	}
}

// cancel is logged, unless no shard can have the command. If that is nearly done, its own answer may spare the entry.
func (o *blocking) cancel() {
	switch {
	case o.isUnsent():
		o.timeOut()
	case len(o.calls) > 0 && o.calls[0].NearlyDone():
		o.after(0, o.cancel)
	default:
		o.afterShipment(func() {
			o.withdrawCalls()
			o.callWrite(o.span.Home(), &command.Close{Request: o.identity(), Ending: command.Cancelled}, o.answered)
		})
	}
}

func (o *blocking) answered(a *command.Answer) {
	if a.Outcome.Status == command.Wide {
		if u, isUpdate := o.operation.(*update); isUpdate {
			u.awaitMatch()
		} else {
			o.runAsOpenTake()
		}
		return
	}
	if a.Outcome.Code == string(errcode.Overloaded) && (o.Op == wire.OpIn || o.Op == wire.OpUpdate) { // The shard's words are about claims.
		o.fail(errCrowded)
		return
	}
	if o.Op == wire.OpIn || o.Op == wire.OpInp || o.Op == wire.OpUpdate {
		o.noteHaul(o.span.Home(), &a.Outcome)
	}
	o.conclude(o.span.Home(), &a.Outcome)
}

// directedTake is an in, inp, claim, requeue or move on one shard. If its bag is wide, it is attempt 0 of an openTake.
type directedTake struct {
	blocking
	// reserving is set once its patience is over; see offered.go.
	reserving *link.Call
	// isRecorded is set if the home has said that it has the outcome.
	isRecorded bool
}

func (o *directedTake) start() {
	if !o.isRecorded && o.passesOverHome() {
		o.runAsOpenTake()
		return
	}
	o.startPatience()
	o.send(o.sendable(o.takeCommand()))
}

// runAsOpenTake is for a directed take whose bag is wide. It keeps what is left of its patience.
func (o *blocking) runAsOpenTake() {
	if o.PatienceMillis > 0 {
		o.PatienceMillis -= uint32(min((o.gateway.env.Now() - o.began).Milliseconds(), int64(o.PatienceMillis)-1))
	}
	o.runAs(&openTake{room: o.room, hasHeardWide: true})
}

func (o *directedTake) isClosable() bool { return o.isRecorded || !o.passesOverHome() }

func (o *directedTake) recordsAtHome() bool { return !o.isWide() }
