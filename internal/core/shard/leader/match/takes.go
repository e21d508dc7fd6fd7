package match

import (
	"math"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A taker is a Take, a Reserve, an Update that has yet to find its match, or a Settle that
// has yet to learn whether a next job is free. They share one queue per pattern.

// FindMatches serves a Take, with the match that it was offered if that still stands.
func (l *Leader) FindMatches(c *Call) {
	if c.IfNone == command.Wait {
		c.Ticket.Await(c)
	}
	if c.shipping != nil && c.IfNone == command.Once && l.awaitsFirstCopy(c) {
		return
	}
	held := l.collect(c)
	c.Token = 0
	if held == nil {
		l.Enqueue(c)
		return
	}
	// The token comes from a client, so it may be that of another pattern. Or its bag has been paused since the offer.
	c.group = l.groupFor(c)
	if c.group != held.group || c.group.Paused.Hides(held.bag) {
		l.release(held)
		l.Enqueue(c)
		return
	}
	budget := l.BeginSearch()
	defer l.EndSearch(&budget)
	if l.mayBeBehindFreeMatch(held) {
		l.release(held)
		if held = l.reserve(c.group, nil, 1, &budget); held == nil {
			c.Arrival = 0 // It has had its turn, so the search goes on for it first.
			l.Enqueue(c)
			return
		}
	}
	if c.group.takers.Len() == 0 {
		held = l.reserve(c.group, held, c.want, &budget)
		if l.searchesOn(c, held, budget) {
			l.Enqueue(c)
			return
		}
	}
	l.grant(c, held)
}

// ServeUpdate logs an update, after a search for its match if the replicas need one.
func (l *Leader) ServeUpdate(c *Call, asked *command.Update) {
	update := &asked.Update
	if len(update.Initial) == 0 && !l.Machine.Spans.IsWide(c.Space, c.Area, c.Pattern) {
		c.Ticket.Await(c)
	} else {
		c.IfNone = command.Probe
	}
	if l.Machine.Updates.NeedsPick(c.Space, update) {
		l.Enqueue(c)
	} else {
		l.Propose(&c.Call)
	}
}

// Enqueue serves a taker if it can be served at once, and queues it otherwise.
func (l *Leader) Enqueue(c *Call) {
	if c.Withdrawn {
		c.Answer(command.Outcome{Status: command.Cancelled})
		return
	}
	// A retry must neither wait for a tuple that it does not need, nor keep one from others.
	if outcome := l.Decided(c); outcome.Status != command.Undecided {
		l.answerRetry(c, outcome)
		return
	}
	g := l.groupFor(c)
	c.group = g
	budget := l.BeginSearch()
	defer l.EndSearch(&budget)
	if l.nobodyWaits(g) && c.Kind != command.KindUpdate && !c.isMove() && (!c.isLargeTake() || l.MayCopy()) {
		if held := l.reserve(g, nil, c.want, &budget); held != nil {
			l.grant(c, held)
			return
		}
	}
	if l.turnsAway(c) {
		return
	}
	c.parkAsTaker()
	l.rememberTwin(c)
	if c.IfNone != command.Wait || c.Kind == command.KindReserve {
		g.undecided = append(g.undecided, c)
	} else {
		c.blocked = true
	}
	l.wake(g)
}

// Decided returns the outcome that a taker has without being run, if any.
func (l *Leader) Decided(c *Call) command.Outcome {
	switch {
	case c.Kind != command.KindReserve:
		return l.Machine.Requests.Verdict(c.Command)
	case l.isOutgrown(c):
		return command.Outcome{Status: command.Wide}
	default:
		return l.Machine.Requests.Decided(&command.Request{Space: c.Space})
	}
}

// answerRetry gives a recorded outcome. Under a later leader, a named take's tuples may have been acknowledged,
// or its space emptied and its name used again. So what it has ended with is looked up again behind a read barrier.
func (l *Leader) answerRetry(c *Call, outcome command.Outcome) {
	c.Owner.Release()
	l.payAgain(c, &outcome)
	isEnding := outcome.Status != command.Missed && outcome.Status != command.Wide && !outcome.LeavesNameOpen(wire.Version6)
	if c.Kind == command.KindTake && c.IsNamed() && isEnding {
		l.needs.AfterBarrier(&c.Call)
	} else {
		l.AnswerRecorded(c, outcome)
	}
}

// AnswerRecorded gives a recorded outcome once its messages have arrived.
func (l *Leader) AnswerRecorded(c *Call, outcome command.Outcome) {
	if len(outcome.Receipts) > 0 {
		l.needs.AwaitDelivery(&c.Call, outcome)
	} else {
		c.Answer(outcome)
	}
}

// nobodyWaits reports whether a newcomer may take from g without passing anyone.
func (l *Leader) nobodyWaits(g *group) bool { return g.takers.Len() == 0 && !l.waiters.applying }

// serveTakers goes on to the end of the queue or of the matches, and then returns nil.
// If a search cannot get that far now, it returns that search's reader.
func (l *Leader) serveTakers(g *group, budget *int) (unfinished *store.Reader) {
	for g.takers.Len() > 0 {
		c := g.takers.Front().Value.(*Call)
		if c.Kind == command.KindUpdate {
			c.Decision, unfinished = l.pickForUpdate(c, g, budget)
			if c.Pick == nil {
				return unfinished
			}
			c.unpark()
			l.Propose(&c.Call)
			continue
		}
		if c.isLargeTake() && !g.free.Exhausted() && !l.MayCopy() {
			l.putOff(g, l.QueueCopy)
			return &g.free.Reader
		}
		want := l.allowance(c, g, budget)
		if want == 0 {
			c.unpark()
			l.Propose(&c.Call)
			continue
		}
		held := l.reserve(g, c.takeFound(), want, budget)
		switch {
		case l.searchesOn(c, held, *budget):
			return &g.free.Reader
		case held != nil:
			c.unpark()
			l.grant(c, held)
		case !g.free.Exhausted():
			return &g.free.Reader
		default:
			return nil
		}
	}
	return nil
}

// grant logs a take of reserved tuples, or offers them.
func (l *Leader) grant(c *Call, held *Reservation) {
	l.countWakeUp(c)
	if c.Kind == command.KindReserve {
		// An offer from a leader that has lost its majority would tie its taker to a
		// shard that cannot answer.
		c.Token = l.offer(c, held)
		if l.needs.HasJustCommitted() {
			l.ServeConfirmed(&c.Call)
		} else {
			l.needs.AfterBarrier(&c.Call)
		}
		return
	}
	if c.Kind == command.KindTake && (l.StopsAtLoad(c, held) || l.proposeBehindTwin(c, held)) {
		return
	}
	if !c.isAhead() { // urgent jobs are for workers that are free
		l.exchangeWithOffers(held)
	}
	l.pick(c, held)
	if c.Kind == command.KindSettle && !c.isAhead() {
		c.Deferred = unserved(c.settle(), held)
	}
	if c.Kind == command.KindTake {
		l.proposeTake(c)
	} else {
		l.Propose(&c.Call)
	}
}

func (l *Leader) proposeTake(c *Call) {
	count, bytes := l.gather(c)
	if c.isLargeTake() {
		c.pickedBytes = bytes
		l.countPicked(bytes)
		l.SpendOnCopy(count, bytes)
	}
	l.needs.LogTake(&c.Call, bytes)
}

// isLargeTake reports whether c is bulk work. Claims are not, since workers wait for them.
func (c *Call) isLargeTake() bool {
	return c.Kind == command.KindTake && c.want >= command.LargeBatch && c.Lease == nil
}

func (l *Leader) countPicked(bytes int) {
	l.pickedBytes += bytes
	l.Budget.AddPicked(bytes)
}

func (l *Leader) countWakeUp(c *Call) {
	if c.blocked {
		l.wakeUps++
		*l.needs.WakeUps++
	}
}

// standInTuples is how far from its bag's end the pick of a range may have a stand-in. Replicas have a fixed limit
// of their own, which small tests never reach. This one gives those tests the same outcome by way of the log.
var standInTuples = threshold.Of[uint64](math.MaxUint64, 2)

func (l *Leader) pick(c *Call, held *Reservation) {
	if c.held = held; c.Lease != nil {
		l.demand.note(held.count, l.Now())
		held.isPaced = l.isPaced(held.group)
	}
	if g := held.group; !held.bag.Is(g.Space, g.Area.At(held.bag.Priority()), g.signature) {
		g.signature = held.bag.Signature()
	}
	c.Pick = &held.pick
	*c.Pick = command.Pick{Signature: held.group.signature, Spans: held.spans, From: held.tail, Bytes: uint32(held.bytes), Secret: l.SecretFor(c)}
	c.Pick.Priority = held.bag.Priority()
	if len(held.spans) > 0 {
		// An update ahead in the log may replace these tuples. The next oldest then goes before its result.
		c.Pick.From = min(held.tail, held.fallback)
		if held.tail-c.Pick.From > standInTuples && len(held.group.Pattern.LaterRanges()) > 0 {
			c.Pick.From = math.MaxUint64
		}
	}
}

// SecretFor returns a new secret for a claim, a move's shipment, or else 0.
func (l *Leader) SecretFor(c *Call) uint64 {
	if c.shipping != nil {
		return c.shipping.shipment
	}
	if c.Lease == nil {
		return 0
	}
	return l.Env.Random()
}

// Stock guesses how many more takes like c would find a match. c was granted held, which may be nil.
func (l *Leader) Stock(c *Call, held *Reservation) uint64 {
	g := c.group
	if c.IfNone != command.Once || held == nil && !c.isAhead() || g == nil || g.takers.Len() > 0 || g.free.Exhausted() || c.Lease != nil && l.hidesJobs(g) {
		return 0
	}
	bag := g.Bag
	if held != nil {
		bag = held.bag
	}
	var free uint64
	if bag != "" {
		live := l.Machine.Live(bag)
		free = live - min(live, uint64(l.reservations.bags[bag].count()))
	}
	if g.Bag == "" {
		return max(free, 1) // other bags may match too
	}
	return free
}

// closeWith logs that a queued take ends without a tuple, since a late copy of it
// must not remove one that nobody will collect.
//
// A "none" needs no read barrier. The leader saw no match after the call came, and
// the entry can commit only if no later leader had acknowledged anything by then.
func (l *Leader) closeWith(c *Call, ending command.Status) {
	c.unpark()
	l.ProposeEnding(c, ending)
}

// ProposeEnding logs that a call's request ends without a tuple.
func (l *Leader) ProposeEnding(c *Call, ending command.Status) {
	c.Become(&command.Close{Request: *c.Request(), Ending: ending})
	l.Propose(&c.Call)
}

// DescribeTake sets what the call looks for.
func (c *Call) DescribeTake(asked *command.Take) {
	c.Area, c.Pattern, c.IfNone, c.Token = asked.Area, asked.Pattern, asked.IfNone, asked.Token
	c.want, c.Lease = max(1, int(asked.Max)), asked.Lease
}

// DescribeUpdate sets what the call looks for.
func (c *Call) DescribeUpdate(asked *command.Update) { c.Pattern = asked.Update.Pattern }

// PickedSize is how many tuples the call has picked in all its bags, or at most will, and their bytes. It must have a Pick.
func (c *Call) PickedSize() (count, bytes int) {
	if c.held == nil {
		return c.want, int(c.Pick.Bytes)
	}
	count, bytes = c.held.count, int(c.Pick.Bytes)
	for _, part := range c.held.more {
		count, bytes = count+part.count, bytes+part.bytes-part.bytesBefore
	}
	return count, bytes
}

// PickAgainLater frees the tuples of a call that is to wait, and then to pick at most so many.
func (l *Leader) PickAgainLater(c *Call, most int) {
	l.Abandon(c)
	c.Pick, c.pickedBytes, c.want = nil, 0, most
}

// DropPick frees the tuples of a call that is to be logged without them.
func (l *Leader) DropPick(c *Call) {
	l.release(c.held)
	c.held, c.Pick, c.Deferred = nil, nil, 0
}

// A pick of this many bytes outruns reading ahead, and one this far from its bag's end may be on disk.
var bulkBytes, farTuples = threshold.Of[uint32](16<<10, 64), threshold.Of[uint64](1<<15, 2)

// IsColdPick guesses whether the tuples that a call has picked in one bag are on disk.
func (l *Leader) IsColdPick(c *Call) bool {
	p := c.Pick
	if c.Kind == command.KindUpdate {
		// An update has a pick in a bag of few tuples only if those are large or on disk.
		bag := l.Store.Bag(c.group.Bag.At(p.Priority))
		return p.Spans[0].First+farTuples < bag.Tail || bag.Live <= farTuples
	}
	return min(p.Spans[0].First, p.Spans[len(p.Spans)-1].First)+farTuples < c.held.tail && (p.Bytes >= bulkBytes || c.held.group.Pattern.Selective())
}

// Abandon frees the tuples of a call that will not be logged after all.
func (l *Leader) Abandon(c *Call) {
	l.release(c.held)
	c.held = nil
	l.countPicked(-c.pickedBytes)
}

// EndPick follows each call that has been applied, and frees what is left of its tuples. held is the reservation
// that it had, or nil. If isWaiting is set, the call is a move that keeps its tuples, and must not be answered yet.
func (l *Leader) EndPick(c *Call, outcome *command.Outcome) (held *Reservation, isWaiting bool) {
	l.keepPromise(c)
	l.countPicked(-c.pickedBytes)
	c.pickedBytes = 0
	if c.shipping != nil && l.awaitsAnnouncements(c, outcome) {
		return nil, true
	}
	if held = c.held; held != nil && held.isPaced {
		l.payFor(held)
	}
	l.release(held)
	c.held = nil
	return held, false
}
