package values

import (
	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// These are the requests that meet the queue of states (queue.go).

func keyOf(r *kernel.Request) stateKey {
	return stateKey{r.Client.ID(), r.ForClaim.Secret, r.ForClaim.Shard}
}

// turnRequest asks for a turn before any of the state is sent.
type turnRequest struct {
	kernel.ReadOnly
	queue *queue
	turn  *turn
}

func (o *turnRequest) Validate(*kernel.Preparer) error {
	switch {
	case o.ForClaim == nil || o.ForClaim.Shard >= o.Placement.Shards:
		return kernel.ErrNoSuchClaim
	case o.Name != "":
		return errNamed
	case o.Value == nil:
		return errcode.New(errcode.Invalid, "the request describes no state")
	case o.Value.Size > limits.ValueBytes:
		return wire.ErrValueTooLarge
	}
	return nil
}

func (o *turnRequest) Start() {
	o.turn = o.queue.join(keyOf(&o.Request), o.Space, int(o.Value.Size))
	o.queue.setDeadline(o.turn, o.HasDeadline)
	o.queue.await(o.turn, o)
}

func (o *turnRequest) proceed() { o.Reply(&wire.Reply{Changed: true}) }

func (o *turnRequest) report(ahead int) {
	o.queue.leave(o.turn, o, true)
	o.Reply(&wire.Reply{Count: uint64(ahead)})
}

func (o *turnRequest) Leave() {
	if o.turn != nil {
		o.queue.leave(o.turn, o, false)
	}
}

// earlyPiece stands in for the first piece of a state whose turn has not come, as in a library that does not ask.
type earlyPiece struct {
	kernel.Request
	queue *queue
	turn  *turn
	// kept is nil if the client can send the piece again, so that it need take no memory here.
	kept *wire.Request
}

// awaitTurn reports whether the first piece of a state must wait. Another request has then taken its slot.
func (o *valueRequest) awaitTurn() bool {
	size := 0
	if len(o.Body) < limits.PieceBytes {
		size = len(o.Body)
	}
	t := o.queue.join(keyOf(&o.Request), o.Space, size)
	if o.queue.beginAtOnce(t) {
		return false
	}
	early := &earlyPiece{queue: o.queue, turn: t}
	if !o.Client.Resends() {
		early.kept = o.Request.Request
	}
	o.HandOver(kernel.Bind(early, &wire.Request{Op: o.Op, Slot: o.Slot, Seq: o.Seq, Space: o.Space}))
	return true
}

func (o *earlyPiece) Start() { o.queue.await(o.turn, o) }

func (o *earlyPiece) proceed() {
	if o.kept == nil {
		o.Reply(&wire.Reply{Again: true})
	} else {
		o.HandOver(o.Gateway.Prepare(o.kept, o.Gateway.Cluster.View()))
	}
}

func (o *earlyPiece) report(int) {}

func (o *earlyPiece) Leave() { o.queue.leave(o.turn, o, false) }

// countPiece tells the queue of a request of a state's put that leaves for its shard.
func (o *valueRequest) countPiece() {
	switch t := o.queue.turnUnderWay(keyOf(&o.Request)); {
	case t == nil:
	case o.Op == wire.OpSealPut || o.Op == wire.OpDeleteValue:
		o.queue.forget(t)
	case len(o.Body) > 0 || o.Op == wire.OpBeginPut:
		o.turn, o.sentAt = t, o.queue.runTime()
		o.queue.sent(t, o.shard, len(o.Body))
	}
}

// countAnswer tells the queue what has become of the piece.
func (o *valueRequest) countAnswer(isStored bool) {
	t := o.turn
	if t == nil {
		return
	}
	o.turn = nil
	if o.queue.unsend(t, o.shard, len(o.Body)); isStored {
		o.queue.stored(t, len(o.Body), o.queue.runTime()-o.sentAt)
	} else {
		o.queue.forget(t)
	}
}

func (o *valueRequest) Leave() { o.countAnswer(false) }
