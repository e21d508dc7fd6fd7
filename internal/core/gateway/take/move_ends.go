package take

import (
	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A move without Walk is one take. If it goes to another space, that is sent as a shipment (machine/moves/shipments.go),
// and its "none" waits for the batches that earlier requests have left on their way there.

// sendable returns the command that carries the request's take.
func sendable(r *kernel.Request, take *command.Take) command.Command {
	if r.Ships() {
		return &command.Ship{Take: *take, StopsAtLoads: r.StopAtLoads}
	}
	return take
}

func (o *directedTake) AwaitArrivals() {
	if o.Cancel {
		o.TimeOut()
		return
	}
	o.isArriving = true
	check := &arrivalCheck{request: &o.Request, room: o.room}
	if !o.room.trailOf(&o.Request).HasArrived {
		check.ask(o.Span.Shards())
	}
	check.await()
}

func (t *openTake) AwaitArrivals() {
	if t.Cancel {
		t.TimeOut()
		return
	}
	if t.state = arriving; t.room.trailOf(&t.Request).HasArrived {
		t.arrivals = &arrivalCheck{request: &t.Request, room: t.room}
	}
	t.checkArrivals()
	t.arrivals.await()
}

// checkArrivals may come at any time after an instant without a match, so it need not wait for the name's record.
// Its span must have been right since that instant. The answers cannot show that, as they have the target's epochs.
func (t *openTake) checkArrivals() {
	if !t.Ships() || t.arrivals != nil {
		return
	}
	check, known := &arrivalCheck{request: &t.Request, room: t.room, pending: 1}, t.KnownSpan()
	t.arrivals = check
	check.ask(known.Shards())
	t.ConfirmSpan(0, nil, func() {
		check.ask(t.KnownSpan().Without(known))
		check.countDown()
	})
}

// arrivalCheck asks a move's sources whether their batches have arrived.
type arrivalCheck struct {
	request *kernel.Request
	room    *Room
	pending int
	refusal *command.Outcome
	// isAwaited is set once the request has nothing else left to do.
	isAwaited bool
}

func (c *arrivalCheck) ask(shards []uint32) {
	r := c.request
	c.pending += len(shards)
	var fan *kernel.FanOut
	fan = r.Gateway.FanOutWide(0, len(shards), func(i int) {
		if !r.Ended() {
			r.Call(shards[i], &command.Arrivals{Space: r.Moving().Space}, func(a *command.Answer) {
				fan.Advance()
				c.hear(a)
			})
		}
	})
}

func (c *arrivalCheck) hear(a *command.Answer) {
	if a.Outcome.Status != command.Done {
		c.refusal = new(a.Outcome)
	}
	c.countDown()
}

func (c *arrivalCheck) countDown() {
	c.pending--
	c.answerIfDue()
}

func (c *arrivalCheck) await() {
	c.isAwaited = true
	c.answerIfDue()
}

func (c *arrivalCheck) answerIfDue() {
	switch {
	case !c.isAwaited:
	case c.refusal != nil:
		c.request.Conclude(0, c.refusal)
	case c.pending == 0:
		c.room.leaveTrail(c.request, trail{HasArrived: true})
		c.request.EndWrites()
		c.request.Reply(&wire.Reply{})
	}
}
