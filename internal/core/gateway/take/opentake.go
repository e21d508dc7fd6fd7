package take

import (
	"cmp"
	"container/list"
	"time"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/gateway/probes"
	"github.com/shardline/shardline/internal/core/gateway/scout"
	"github.com/shardline/shardline/internal/core/gateway/stock"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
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
//
// On a wide bag, that home shard is the bag's own. It also has the record of attempt 0, which is the directed take.
//
// A named take needs no word from its client, so a copy at a gateway that the client has left could
// still win. Before it ends without a tuple, its home shard is told to enter no more attempts for it.

// takeState is where an open take stands, in the terms of take_library.pml and take_named.pml.
//
//	listening ─▶ offered ─▶ undecided ─▶ listening, or the client is told      (library ID)
//	listening ─▶ casSent ─▶ undecided ─▶ listening, or the client is told      (named)
//
// A named take starts in readingHome, and from there or casSent follows the record to
// whichever state it shows. A retry or a hint starts a library take in undecided.
type takeState uint8

const (
	// listening has no undecided attempt, and waits in the reservation pool.
	listening takeState = iota
	// offered waits for the client to accept the next attempt.
	offered
	// readingHome waits to learn the last attempt from the name's home shard.
	readingHome
	// casSent waits for the home shard to enter the next attempt, or an ending.
	casSent
	// undecided waits for the log of the last attempt's shard.
	undecided
	// arriving is a move that has found no match, and waits for the batches of earlier ones.
	arriving
)

// homePollEvery is how often a waiting named take looks whether a twin has won.
const homePollEvery = 500 * time.Millisecond

// openTake is an in, inp, claim, requeue or move whose pattern is open or whose bag is wide. For the exception, see offered.go.
type openTake struct {
	kernel.Request
	room  *Room
	state takeState
	// attempt is the number of the last attempt, and next is the one that is offered.
	attempt uint32
	next    wire.Attempt
	// shard is that of the last attempt.
	shard uint32
	// offeredAt is when it was last offered a reservation.
	offeredAt time.Duration
	// awaitsHome is set on a named take that has left its pool until its home shard answers again.
	awaitsHome bool
	// sawMatchAt is when its probe first found a match since it joined its pool, or zero.
	sawMatchAt time.Duration
	// While it is listening, it has a place in a pool, and perhaps a seat in a probe.
	pool  *reservationPool
	place *list.Element
	seat  probes.Seat
	// reserving takes their place if it waits alone.
	reserving *link.Call
	// isDry says that its shard has no free match, and isOverdue that the take's patience is over.
	isDry, isOverdue bool
	// hasProbedEarly is set once a named take has begun a probe beside its first call, and sawNone if that found no match.
	hasProbedEarly, sawNone bool
	// isProbingEarly is set while its seat is in that probe.
	isProbingEarly bool
	// followsTrail is set while it knows of its last attempt only by a trail.
	followsTrail bool
	// earlyOffer is a reservation that it has got while readingHome, or nil.
	earlyOffer *wire.Attempt
	// hasHeardWide is set if its bag is wide, which the gateway may have yet to learn.
	hasHeardWide bool
	// hasLingered is set if it has had its chance to wait for a round.
	hasLingered bool
	// isInOtherArea is set while a take with OrWaiting looks for waiting matches. keepsArea stops its turns.
	isInOtherArea, keepsArea bool
	// stock is the table by which an unnamed claim chooses its shard. Any other take may have it as urgency, to try urgent tuples first.
	stock, urgency *stock.Table
	// askingUrgent is its Reserve at the shard that urgency has named.
	askingUrgent *link.Call
	// arrivals is set once a move to another space has seen no match, and has asked about the batches that are on their way.
	arrivals *arrivalCheck
	// See second_copies.go.
	copySeat    scout.Seat
	offeredCopy *scout.Offer
}

var (
	_ kernel.Offerer     = (*openTake)(nil)
	_ kernel.OpenRequest = (*openTake)(nil)
	_ kernel.Shipper     = (*openTake)(nil)
	_ kernel.Runner      = (*openTake)(nil)
)

func (t *openTake) Start() {
	if !t.hasLingered && t.room.joinsRound(&t.Request, func() kernel.Operation { return &openTake{room: t.room, hasLingered: true} }) {
		return
	}
	t.Area = t.TakenArea()
	t.startPatience()
	if t.takesEitherArea() {
		t.changeAreaAfter(firstAreaTurn)
	}
	if t.Op == wire.OpClaim {
		t.stock = t.room.tables.TableFor(&t.Request)
	}
	if t.stock == nil {
		t.urgency = t.room.tables.UrgencyTableFor(&t.Request)
	}
	switch {
	case t.Name != "":
		t.startNamed()
	case t.stock != nil && !t.Cancel && (t.Attempt == nil || t.Fresh):
		t.startClaim()
	case t.Attempt != nil && t.Fresh && !t.Cancel && t.urgency != nil && t.urgency.HasMoreUrgentThan(t.Attempt.Shard):
		t.attempt = t.Attempt.Number // See startClaim.
		t.listen()
	case t.Attempt != nil && t.OrWaiting: // Another gateway may have reserved in the other area.
		t.commit(wire.Attempt{Number: t.Attempt.Number, Shard: t.Attempt.Shard})
	case t.Attempt != nil:
		t.commit(*t.Attempt)
	default:
		t.listen()
	}
}

// OnCancel ends a take that has no undecided attempt, or one that no shard knows. Any other ends when it would listen
// again, but a shipment may wait for another shard until then.
func (t *openTake) OnCancel() {
	switch {
	case t.state == listening || t.state == offered:
		t.giveUp(command.Cancelled)
	case t.state == arriving, t.state == undecided && t.IsUnsent():
		t.TimeOut()
	case t.state == undecided && t.Ships():
		t.WithdrawCalls()
		t.commit(wire.Attempt{Number: t.attempt, Shard: t.shard})
	}
}

// endsOtherCopies reports whether an ending must go through the name's home shard. A fresh request has no other copy.
func (t *openTake) endsOtherCopies() bool {
	return t.Name != "" && !t.Fresh
}

// giveUp ends a take that has no undecided attempt, with a time-out or its refusal.
func (t *openTake) giveUp(ending command.Status) {
	switch {
	case t.endsOtherCopies():
		t.stopListening()
		t.callHome(casSent, &command.Advance{Request: t.lastAttempt(), Ending: ending}, nil)
	case ending == command.Cancelled:
		t.TimeOut()
	default:
		t.Fail(t.Unwelcome)
	}
}

func (t *openTake) Leave() {
	t.stopListening()
	if t.state == offered {
		t.room.decline(t.next)
	}
	t.declineEarlyOffer()
}

func (t *openTake) Needs(shards func(uint32) bool) bool {
	return t.state == listening && t.KnownSpan().Any(shards)
}

// startClaim makes a claim's first attempt without a reservation, if some shard has plenty. The
// attempt that a fresh request names may be passed over. No other gateway has been asked to make
// it, and none will be once the client has accepted an offer from this one.
func (t *openTake) startClaim() {
	tours := t.stock.ClaimTours()
	if t.Attempt != nil {
		if !tours && t.stock.IsWorthTrying(t.Attempt.Shard) {
			t.stock.Spend(t.Attempt.Shard, t.Max)
			t.commit(*t.Attempt)
			return
		}
		t.attempt = t.Attempt.Number
	}
	if k := t.stock.ChooseUrgent(stock.ClaimantOf(&t.Request)); k != nil && !tours {
		t.stock.Spend(k.Shard(), t.Max)
		t.offer(k.Shard(), 0)
	} else {
		t.listen()
	}
}

func (t *openTake) listen() {
	t.state, t.awaitsHome = listening, false
	if t.Cancel || t.isOverdue && (!t.Span.IsDirected() || t.PassesOverPaused()) {
		t.giveUp(command.Cancelled)
		return
	}
	if t.Unwelcome != nil {
		t.giveUp(command.Refused)
		return
	}
	if t.sawNone {
		t.foundNone()
		return
	}
	if early := t.earlyOffer; early != nil {
		t.earlyOffer = nil
		t.offer(early.Shard, early.Reservation)
		return
	}
	if t.pool != nil { // It has joined early.
		t.pollHome(t.attempt)
		return
	}
	if t.triesUrgent() {
		return
	}
	if t.seekCopy(); t.waitsAlone() {
		t.reserveAlone()
		return
	}
	t.isDry = false
	t.room.poolFor(t).join(t)
	if t.Name != "" {
		t.pollHome(t.attempt)
	}
}

// triesUrgent makes a take's first attempt on the shard with the highest priority, if any is known to have one.
func (t *openTake) triesUrgent() bool {
	table := t.urgency
	if t.urgency = nil; table == nil {
		return false
	}
	k := table.MoreUrgent(nil)
	if k == nil || t.Gateway.Links.IsStuck(k.Shard()) {
		return false
	}
	table.Spend(k.Shard(), t.Max)
	var reserve command.Command = &command.Reserve{Query: t.Query()}
	if t.PassesOverPaused() {
		reserve = &command.ReserveJob{Query: t.Query()}
	}
	// The shard must answer first, since an attempt on a dead one would keep the take from the others' matches.
	asked := t.Gateway.Call(k.Shard(), reserve, func(a *command.Answer) {
		if a.Outcome.Status == command.Done {
			t.offer(k.Shard(), a.Token)
		} else {
			t.passOverUrgent()
		}
	})
	t.askingUrgent = asked
	t.Later(UrgentWait*t.Gateway.Cluster.View().TimeoutScale(), func() {
		if t.askingUrgent == asked {
			t.passOverUrgent()
		}
	})
	return true
}

// UrgentWait is how long a take waits for the shard with the most urgent matches.
const UrgentWait = time.Second

func (t *openTake) passOverUrgent() {
	t.stopListening()
	t.listen()
}

func (t *openTake) stopListening() {
	if t.pool != nil {
		t.pool.leave(t)
	}
	if t.reserving != nil {
		t.room.stopReserving(t.reserving)
		t.reserving = nil
	}
	if t.askingUrgent != nil {
		t.room.stopReserving(t.askingUrgent)
		t.askingUrgent = nil
	}
	t.seat.Leave()
	t.isProbingEarly = false
	t.copySeat.Leave()
}

// offer proposes the next attempt, on a shard that has a reservation for it or plenty of matches.
func (t *openTake) offer(shard uint32, reservation uint64) {
	t.stopListening()
	next := wire.Attempt{Number: t.attempt + 1, Shard: shard, Reservation: reservation}
	if t.state == readingHome {
		t.earlyOffer = &next
		return
	}
	if t.Name != "" {
		t.callHome(casSent, &command.Advance{Request: t.lastAttempt(), Shard: shard}, &next)
		return
	}
	if t.isInOtherArea {
		t.offerUnlessMembers(next)
		return
	}
	t.sendOffer(next)
}

func (t *openTake) sendOffer(next wire.Attempt) {
	t.state, t.next = offered, next
	t.Notify(&wire.Reply{Offer: &next})
}

func (t *openTake) Accepts(repeated *wire.Request) bool {
	isAccepted := t.state == offered && repeated.Attempt != nil && *repeated.Attempt == t.next
	if isAccepted {
		t.accept(repeated)
	}
	return isAccepted
}

func (*openTake) IsOpenRequest() {}

// foundNone is told by a probe that there was no match at some instant.
func (t *openTake) foundNone() {
	t.stopListening()
	switch t.sawNone = t.state == readingHome; {
	case t.sawNone:
	case t.isInOtherArea:
		t.changeArea()
	case t.isOverdue:
		t.giveUp(command.Cancelled)
	case t.Name == "":
		t.Reply(&wire.Reply{})
	default:
		t.callHome(casSent, &command.Advance{Request: t.lastAttempt(), Ending: command.None}, nil)
		t.checkArrivals()
	}
}

// commit makes an attempt, or learns how it ended.
func (t *openTake) commit(attempt wire.Attempt) {
	t.state, t.attempt, t.shard, t.arrivals = undecided, attempt.Number, attempt.Shard, nil
	t.OnRunOn()
	take := t.TakeCommand()
	take.IfNone, take.Attempt, take.Token = command.Once, attempt.Number, attempt.Reservation
	if t.Name != "" {
		if take.Lease != nil {
			take.Lease.Holder = take.Client
		}
		take.Client = 0
	}
	asked := sendable(&t.Request, take)
	if t.offeredCopy != nil {
		asked = t.claimCopy(take)
	}
	if t.Cancel && (t.Ships() || t.WasAnswered()) {
		asked = &command.Close{Request: take.Request, Ending: command.Missed}
	}
	t.decide(attempt, asked)
}

// holdsBack reports whether an outcome is a refusal that may leave the name open to other copies. It then keeps that
// until they have ended. It goes by the older rule, since a shard's log may be behind the cluster's version.
func (t *openTake) holdsBack(outcome *command.Outcome) bool {
	if outcome.Status != command.Refused || !outcome.LeavesNameOpen(wire.Version6) || !t.endsOtherCopies() {
		return false
	}
	t.Unwelcome = errcode.New(errcode.Code(outcome.Code), "%s", outcome.Message)
	return true
}

// refuse ends a take that is listening, with the refusal that its search has met.
func (t *openTake) refuse(shard uint32, refusal *command.Outcome) {
	switch {
	case t.state == readingHome: // An earlier copy may have won. Otherwise it meets the refusal again.
		t.stopListening()
	case t.holdsBack(refusal):
		t.giveUp(command.Refused)
	default:
		t.Conclude(shard, refusal)
	}
}

// decide asks the attempt's shard to make or close it. After a refusal that may have left the attempt
// open to other copies, it is closed as missed before the take gives up.
func (t *openTake) decide(attempt wire.Attempt, asked command.Command) {
	t.CallWrite(attempt.Shard, asked, func(a *command.Answer) {
		if asked.Kind() != command.KindClose && t.holdsBack(&a.Outcome) {
			t.decide(attempt, &command.Close{Request: *command.RequestOf(asked), Ending: command.Missed})
			return
		}
		if errcode.Is(t.Unwelcome, errcode.WrongTag) && a.Outcome.Code == string(errcode.WrongTag) { // The record does not name the tags.
			t.Fail(t.Unwelcome)
			return
		}
		if t.stock != nil {
			t.stock.Hear(attempt.Shard, a.Stock)
		}
		if a.Outcome.Status == command.Missed && t.followsTrail {
			t.readHome()
			return
		}
		if a.Outcome.Status == command.Missed {
			t.listen()
			return
		}
		t.NoteHaul(attempt.Shard, &a.Outcome)
		noteIfBehind(&t.Request, a)
		t.noteYield(attempt.Shard, a.Outcome.Count, a.Stock)
		reply := t.ReplyFor(attempt.Shard, &a.Outcome, &wire.Reply{})
		reply.Hint = t.hint(attempt.Shard, a)
		t.Reply(reply)
	})
}

// hint suggests the first attempt of the client's next take, after one on this shard.
// A batch that was not filled has emptied the shard, unless it leaves a backlog. Its taker would stay there for the few tuples
// that arrive meanwhile, while the other shards fill up.
func (t *openTake) hint(shard uint32, a *command.Answer) *wire.Attempt {
	if t.stock != nil {
		if k := t.stock.After(stock.ClaimantOf(&t.Request), shard); k != nil {
			return &wire.Attempt{Number: 1, Shard: k.Shard()}
		}
	}
	if a.Stock == 0 || !isFull(&t.Request, a) || t.Name != "" {
		return nil
	}
	return &wire.Attempt{Number: 1, Shard: shard}
}

// lastAttempt is what the home shard's compare-and-set expects.
func (t *openTake) lastAttempt() command.Request {
	r := t.Identity()
	r.Attempt = t.attempt
	return r
}

// callHome reads or advances the name's record, and follows it wherever it then
// points. wanted is the attempt that an Advance asks for.
func (t *openTake) callHome(state takeState, c command.Command, wanted *wire.Attempt) {
	t.WithdrawCalls()
	t.state, t.arrivals = state, nil
	t.Call(t.HomeShard(), c, func(a *command.Answer) {
		home := &a.Outcome
		if wanted != nil && home.Status == command.Done && home.Attempt == wanted.Number && home.Shard == wanted.Shard {
			t.commit(*wanted)
			return
		}
		if wanted != nil {
			t.room.decline(*wanted)
		}
		t.follow(home)
	})
}

func (t *openTake) follow(home *command.Outcome) {
	if home.Status != command.Done || home.Attempt > t.attempt {
		t.endHeadStart()
	}
	switch {
	case home.Directed && t.Span.IsDirected():
		t.RunAs(&directedTake{blocking: blocking{room: t.room}, isRecorded: true})
	case home.Directed: // An open pattern has no attempt 0. The name was used for another request, or its home record is forgotten.
		t.Conclude(t.HomeShard(), home)
	case home.Code == string(errcode.Overloaded): // The shard's words are about claims.
		t.Fail(cmp.Or[error](t.Unwelcome, kernel.ErrCrowded))
	case home.Status != command.Done:
		t.Conclude(0, home)
	case home.Attempt > t.attempt:
		t.commit(wire.Attempt{Number: home.Attempt, Shard: home.Shard})
	default:
		t.listen()
	}
}

// pollHome watches the name's record for as long as the take listens after that attempt.
func (t *openTake) pollHome(attempt uint32) {
	t.Later(homePollEvery, func() {
		if t.state != listening || t.attempt != attempt {
			return
		}
		t.Call(t.HomeShard(), &command.Home{Request: t.NamedIdentity()}, func(a *command.Answer) {
			if a.Outcome.Status == command.Done && a.Outcome.Attempt <= attempt && !a.Outcome.Directed && !t.awaitsHome {
				t.pollHome(attempt)
				return
			}
			t.stopListening()
			t.follow(&a.Outcome)
		})
	})
}

func (g *Room) decline(offer wire.Attempt) {
	g.Links.Call(offer.Shard, &command.Decline{Token: offer.Reservation}, nil)
}
