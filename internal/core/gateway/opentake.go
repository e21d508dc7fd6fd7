package gateway

import (
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// An open take never removes two tuples because it has at most one undecided attempt,
// and an attempt is decided in one place: the log of the shard that it names. The
// next attempt, "none" and "cancelled" all wait until that log says Missed.
//
// Someone must therefore remember the last attempt. For a library request it is the
// client, which accepts an offer by repeating the request with it. For a named
// request, which any process may retry, it is the name's home shard, where each attempt
// is entered by compare-and-set before it is made. models/ checks both protocols.

// homePollEvery is how often a waiting named take looks whether a twin has won.
const homePollEvery = 500 * time.Millisecond

func (t *task) startOpenTake() {
	if t.Op == wire.OpRequeue {
		t.Area = wire.Parked
	}
	switch t.supply = t.gateway.supplyFor(t); {
	case t.Name != "":
		t.callHome(&command.Home{Request: t.name()}, nil)
	case t.supply != nil && !t.Cancel && (t.Attempt == nil || t.Fresh):
		t.startClaim()
	case t.Attempt != nil:
		t.commit(*t.Attempt)
	default:
		t.awaitOffer()
	}
}

// startClaim makes a claim's first attempt. That of a fresh request may be passed over,
// because no other gateway has been asked to make it, or will be once the client has
// accepted an offer from this one.
func (t *task) startClaim() {
	scout := t.supply.scouts()
	if t.Attempt != nil {
		if !scout && t.supply.spend(t.Attempt.Shard, t.Max) {
			t.commit(*t.Attempt)
			return
		}
		t.attempt = t.Attempt.Number
	}
	if k := t.supply.choose(); k != nil && !scout && t.supply.spend(k.shard, t.Max) {
		t.onCancel = (*task).timeOut
		t.accept(k.shard, 0)
		return
	}
	t.awaitOffer()
}

// awaitOffer is the one state with no undecided attempt.
func (t *task) awaitOffer() {
	if t.onCancel = (*task).timeOut; t.Cancel {
		t.timeOut()
		return
	}
	t.gateway.huntFor(t).join(t)
	if t.Name != "" && t.hunt != nil {
		t.pollHome(t.attempt)
	}
}

// stopWaiting leaves the hunt and the probe.
func (t *task) stopWaiting() {
	if t.hunt != nil {
		t.hunt.leave(t)
	}
	if t.probe != nil {
		t.probe.leave(t)
	}
}

// accept is given a reservation on a shard, by the hunt.
func (t *task) accept(shard uint32, reservation uint64) {
	t.stopWaiting()
	next := &wire.Attempt{Number: t.attempt + 1, Shard: shard, Reservation: reservation}
	if t.Name == "" {
		t.offered = next
		t.client.send(t.Request, &wire.Reply{Offer: next})
		return
	}
	advance := &command.Advance{Request: t.name(), Shard: shard}
	advance.Attempt = t.attempt
	t.callHome(advance, next)
}

// foundNone is told by a probe that there was no match at some instant.
func (t *task) foundNone() {
	t.stopWaiting()
	if t.Name == "" {
		t.reply(&wire.Reply{})
		return
	}
	advance := &command.Advance{Request: t.name(), Ending: command.None}
	advance.Attempt = t.attempt
	t.callHome(advance, nil)
}

// commit makes an attempt, or learns how it ended.
func (t *task) commit(attempt wire.Attempt) {
	t.attempt, t.onCancel = attempt.Number, nil
	take := t.takeCommand()
	take.Patience, take.Attempt, take.Token = command.Once, attempt.Number, attempt.Reservation
	if t.Name != "" {
		take.Client = 0
	}
	t.call(attempt.Shard, take, func(a *command.Answer) {
		if t.supply != nil {
			t.supply.hear(attempt.Shard, a.Stock)
		}
		if a.Outcome.Status == command.Missed {
			t.awaitOffer()
			return
		}
		reply := t.replyFor(attempt.Shard, &a.Outcome, &wire.Reply{})
		reply.Hint = t.hint(attempt.Shard, a.Stock)
		t.reply(reply)
	})
}

// hint suggests the first attempt of the client's next take, after one on this shard.
func (t *task) hint(shard uint32, stock uint64) *wire.Attempt {
	if t.supply != nil {
		if k := t.supply.after(shard); k != nil {
			return &wire.Attempt{Number: 1, Shard: k.shard}
		}
	}
	if stock == 0 || t.Name != "" {
		return nil
	}
	return &wire.Attempt{Number: 1, Shard: shard}
}

// name identifies the request without its library ID.
func (t *task) name() command.Request {
	return command.Request{Space: t.Space, Name: t.Name, Digest: t.digest}
}

func (t *task) homeShard() uint32 { return t.placement.Home([]byte(t.Name)) }

// callHome reads or advances the name's record, and follows it wherever it then
// points. wanted is the attempt that an Advance asks for.
func (t *task) callHome(c command.Command, wanted *wire.Attempt) {
	t.withdrawCalls()
	t.onCancel = nil
	t.call(t.homeShard(), c, func(a *command.Answer) {
		home := &a.Outcome
		if wanted != nil && home.Status == command.Done && home.Attempt == wanted.Number && home.Shard == wanted.Shard {
			t.commit(*wanted)
			return
		}
		if wanted != nil {
			t.gateway.decline(*wanted)
		}
		t.follow(home)
	})
}

func (t *task) follow(home *command.Outcome) {
	switch {
	case home.Status != command.Done:
		t.conclude(0, home)
	case home.Attempt > t.attempt:
		t.commit(wire.Attempt{Number: home.Attempt, Shard: home.Shard})
	default:
		t.awaitOffer()
	}
}

// pollHome watches the name's record for as long as the task waits after that attempt.
func (t *task) pollHome(attempt uint32) {
	t.after(homePollEvery, func() {
		if t.hunt == nil || t.attempt != attempt {
			return
		}
		t.call(t.homeShard(), &command.Home{Request: t.name()}, func(a *command.Answer) {
			if a.Outcome.Status == command.Done && a.Outcome.Attempt <= attempt {
				t.pollHome(attempt)
				return
			}
			t.stopWaiting()
			t.follow(&a.Outcome)
		})
	})
}

func (g *Gateway) decline(offer wire.Attempt) {
	g.links.Call(offer.Shard, &command.Decline{Token: offer.Reservation}, nil)
}
