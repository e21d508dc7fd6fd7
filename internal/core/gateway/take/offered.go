package take

import (
	"time"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A directed take usually waits at its leader, which logs it as soon as there is a match. If its node has died, the
// client fetches the tuple through another. A client that dies with its node cannot, so it asks for offers, and its
// take runs as an open one on a single shard. The leader then only reserves a match, which a dead node never collects.

// usesAttempts reports whether a directed request runs as an openTake, even if its bag seems narrow here.
func usesAttempts(r *wire.Request) bool {
	return waitsByOffer(r) || r.Attempt != nil && r.Name == "" && r.Op != wire.OpRd && r.Op != wire.OpRdp
}

func waitsByOffer(r *wire.Request) bool {
	return r.Offers && r.Name == "" && (r.Op == wire.OpIn || r.Op == wire.OpClaim)
}

// waitsAlone reports whether the take is one of those, on a narrow bag.
func (t *openTake) waitsAlone() bool {
	return waitsByOffer(t.Request.Request) && !t.hasHeardWide && t.IsNarrow()
}

// reserveAlone stands in for a pool. With a Reserve each, the takers keep their order among all that wait at the leader.
func (t *openTake) reserveAlone() {
	shard := t.Span.Home()
	t.isDry = false
	var queue command.Command = &command.Queue{Query: t.Query()}
	if t.PassesOverPaused() {
		queue = &command.ReserveJob{Query: t.Query(), IsQueue: true}
	}
	t.reserving = t.Gateway.Call(shard, queue, func(a *command.Answer) {
		switch a.Outcome.Status {
		case command.Dry:
			t.isDry = true
			t.timeOutIfOverdue()
		case command.Done:
			t.offer(shard, a.Token)
		case command.Wide:
			t.reserving, t.hasHeardWide = nil, true
			t.listen()
		default:
			t.Conclude(shard, &a.Outcome)
		}
	})
}

// stopReserving gives back at once a match whose offer crosses the withdrawal.
func (g *Room) stopReserving(reserving *link.Call) {
	shard := reserving.Shard()
	g.Links.Withdraw(reserving, func(a *command.Answer) { g.declineIfOffered(shard, a) })
}

func (g *Room) declineIfOffered(shard uint32, a *command.Answer) {
	if a.Outcome.Status == command.Done {
		g.decline(wire.Attempt{Shard: shard, Reservation: a.Token})
	}
}

// startPatience times the wait of a take that has asked for that. A cancel from its client could overtake
// the first offer, so that a take with a short time-out would miss a match that was there all along.
func (t *openTake) startPatience() {
	afterPatience(&t.Request, func() {
		t.isOverdue = true
		t.timeOutIfOverdue()
	})
}

func afterPatience(r *kernel.Request, f func()) {
	if r.PatienceMillis > 0 && r.Offers && (r.Op == wire.OpIn || r.Op == wire.OpClaim) {
		r.Later(time.Duration(r.PatienceMillis)*time.Millisecond, f)
	}
}

// startPatience is for a named take, which waits at its leader. A cancel could overtake the search for its
// match. A Reserve cannot, as it joins the same queue, so the cancel waits for the first word of one.
func (o *directedTake) startPatience() {
	afterPatience(&o.Request, o.endPatience)
}

func (o *directedTake) endPatience() {
	switch {
	case o.Cancel:
	case len(o.Calls()) > 0 && (o.Calls()[0].HeldBack() || o.Calls()[0].Unsent()): // The Reserve could pass it here.
		o.Later(0, o.endPatience)
	default:
		o.reserving = o.Gateway.Call(o.Span.Home(), &command.Reserve{Query: o.Query()}, func(a *command.Answer) {
			o.room.declineIfOffered(o.Span.Home(), a)
			o.Leave()
			o.OnCancel()
		})
	}
}

func (o *directedTake) Leave() {
	if o.reserving != nil {
		o.room.stopReserving(o.reserving)
		o.reserving = nil
	}
}

func (t *openTake) timeOutIfOverdue() {
	switch {
	case !t.isOverdue || t.state != listening:
	case t.isDry || !t.Span.IsDirected() || t.PassesOverPaused():
		t.giveUp(command.Cancelled)
	case t.pool != nil: // Its bag is wide, so it takes a probe to say that there is no match.
		t.pool.addProber(t)
	}
}
