package take

import (
	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// blocking is a write that may wait for a match on its pattern's one shard.
type blocking struct {
	kernel.Request
	room *Room
}

func (o *blocking) send(c command.Command) {
	if o.Cancel {
		o.OnCancel()
	} else {
		o.CallWrite(o.Span.Home(), c, o.answered)
	}
}

// OnCancel is logged, unless no shard can have the command. If that is nearly done, its own answer may spare the entry.
func (o *blocking) OnCancel() {
	switch {
	case o.IsUnsent():
		o.TimeOut()
	case len(o.Calls()) > 0 && o.Calls()[0].NearlyDone():
		o.Later(0, o.OnCancel)
	default:
		o.WithdrawCalls()
		o.CallWrite(o.Span.Home(), &command.Close{Request: o.Identity(), Ending: command.Cancelled}, o.answered)
	}
}

func (o *blocking) answered(a *command.Answer) {
	if a.Outcome.Status == command.Wide {
		if u, isUpdate := o.Operation().(*update); isUpdate {
			u.awaitMatch()
		} else {
			o.runAsOpenTake()
		}
		return
	}
	if a.Outcome.Code == string(errcode.Overloaded) && (o.Op == wire.OpIn || o.Op == wire.OpUpdate) { // The shard's words are about claims.
		o.Fail(kernel.ErrCrowded)
		return
	}
	if o.Op == wire.OpIn || o.Op == wire.OpInp || o.Op == wire.OpUpdate {
		o.NoteHaul(o.Span.Home(), &a.Outcome)
		noteIfBehind(&o.Request, a)
	}
	o.Conclude(o.Span.Home(), &a.Outcome)
}

// directedTake is an in, inp, claim, requeue or move on one shard. If its bag is wide, it is attempt 0 of an openTake.
type directedTake struct {
	blocking
	// reserving is set once its patience is over; see offered.go.
	reserving *link.Call
	// isRecorded is set if the home has said that it has the outcome.
	isRecorded bool
	// hasLingered is set if it has waited for a round.
	hasLingered bool
	// isArriving is set once a move has found no match, and waits for the batches of earlier ones.
	isArriving bool
}

var (
	_ kernel.HomeWrite = (*directedTake)(nil)
	_ kernel.Shipper   = (*directedTake)(nil)
)

func (o *directedTake) Start() {
	later := func() kernel.Operation { return &directedTake{blocking: blocking{room: o.room}, hasLingered: true} }
	if !o.hasLingered && o.room.joinsRound(&o.Request, later) {
		return
	}
	if !o.isRecorded && o.PassesOverHome() {
		o.runAsOpenTake()
		return
	}
	o.startPatience()
	o.send(sendable(&o.Request, o.TakeCommand()))
}

func (o *directedTake) OnCancel() {
	if o.isArriving {
		o.TimeOut()
	} else {
		o.blocking.OnCancel()
	}
}

// runAsOpenTake is for a directed take whose bag is wide. It keeps what is left of its patience.
func (o *blocking) runAsOpenTake() {
	if o.PatienceMillis > 0 {
		o.PatienceMillis -= uint32(min((o.Gateway.Env.Now() - o.Began()).Milliseconds(), int64(o.PatienceMillis)-1))
	}
	o.RunAs(&openTake{room: o.room, hasHeardWide: true, hasLingered: true})
}

func (o *directedTake) IsClosable() bool { return o.isRecorded || !o.PassesOverHome() }

func (o *directedTake) RecordsAtHome() bool { return !o.IsWide() }
