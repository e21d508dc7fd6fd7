package wide

import (
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
)

// A wide bag's home adds and removes parts in steps (machine/spans/spans.go). Each step waits until the one before is applied:
// Widen, the catalog's listing, Enlist, and the order to the part. Every leader repeats the listing and the orders, so
// nothing depends on its memory.

type spans struct {
	// watchers are the Spans calls that wait for another epoch, and unlisted the Enlists that wait for their bag's listing.
	watchers, unlisted []*kernel.Call
	// orders has the last that this leader has sent to each part.
	orders map[partID]sentOrder
	// listAt is when the catalog may next be asked to list each bag.
	listAt map[store.BagKey]time.Duration
}

type partID struct {
	bag   store.BagKey
	shard uint32
}

type sentOrder struct {
	epoch uint64
	call  *link.Call
}

// listAgain is how soon the catalog is asked again for a listing that has not appeared.
const listAgain = time.Second

// Start repeats the orders to all parts, since an earlier leader's may not have arrived.
func (l *Leader) Start() {
	for _, space := range l.Machine.Spans.WideSpaces() {
		l.SendOrders(space)
	}
}

// Stop withdraws the calls to parts and homes.
func (l *Leader) Stop() {
	for _, space := range l.Machine.Spans.WideSpaces() {
		l.eachListed(space, func(id partID, _ command.Listed) { l.withdrawOrder(id) })
	}
	for _, u := range l.parts.undos {
		l.stopAsking(u)
	}
}

// ForgetSpans is for a space that has been dropped. Its parts answer the orders that still wait when they drop it too.
func (l *Leader) ForgetSpans(space uint64) {
	maps.DeleteFunc(l.spans.orders, func(id partID, _ sentOrder) bool { return id.bag.Space() == space })
	maps.DeleteFunc(l.spans.listAt, func(bag store.BagKey, _ time.Duration) bool { return bag.Space() == space })
}

func (l *Leader) eachListed(space uint64, visit func(partID, command.Listed)) {
	for _, span := range l.Machine.Spans.WideBags(space) {
		bag := kernel.KeyOf(command.Bag{Space: space, Signature: span.Signature})
		for _, part := range span.Parts {
			visit(partID{bag, part.Shard}, part)
		}
	}
}

func (l *Leader) withdrawOrder(id partID) {
	if sent, ok := l.spans.orders[id]; ok {
		l.Links.Withdraw(sent.call, nil)
		delete(l.spans.orders, id)
	}
}

// SendOrders tells each part of a space's spans the order that this leader has not sent it yet.
// An order to drain waits for a Try that may need the part, which might otherwise close before each one.
func (l *Leader) SendOrders(space uint64) {
	l.eachListed(space, func(id partID, part command.Listed) {
		if l.spans.orders[id].epoch == part.Epoch || part.Order == command.Drain && l.Machine.Updates.MayEnter(id.bag, id.shard) {
			return
		}
		l.withdrawOrder(id)
		bag := kernel.BagOf(id.bag)
		call := l.Links.Call(id.shard, l.Machine.Spans.Order(bag, part), func(a *command.Answer) {
			if part.Order == command.Drain && a.Outcome.Status == command.Done && !l.Deposed {
				l.ProposeOwn(&command.Unlist{Bag: bag, Shard: id.shard, Epoch: part.Epoch})
			}
		})
		l.spans.orders[id] = sentOrder{part.Epoch, call}
	})
}

// spansChanged follows every entry that may raise the epoch of c's space.
func (l *Leader) spansChanged(c *kernel.Call, outcome command.Outcome) {
	l.AnnounceEpoch(c.Space)
	c.Answer(outcome)
}

// Widened follows an entry that may have made a bag wide, and answers its call.
func (l *Leader) Widened(c *kernel.Call, outcome command.Outcome) {
	l.needs.TurnAwayDirected(c.Space)
	l.askForListings()
	l.spansChanged(c, outcome)
}

func (l *Leader) serveEnlist(c *kernel.Call) {
	c.Ticket.Await(c)
	if !l.enlists(c) {
		l.spans.unlisted = append(l.spans.unlisted, c)
	}
}

// enlists logs or ends an Enlist unless that must wait for its bag's listing, and reports whether it did.
func (l *Leader) enlists(c *kernel.Call) bool {
	asked, view := c.Command.(*command.Enlist), l.Links.View()
	switch {
	case c.Withdrawn:
		c.Answer(command.Outcome{Status: command.Cancelled})
	case l.Machine.Dropped(c.Space):
		c.Answer(command.SpaceDropped())
	case asked.Order == command.Drain:
		l.Propose(c)
	case view != nil && view.Width(asked.Space, asked.Signature) == admin.Ordered:
		c.Answer(command.Refuse(errcode.New(errcode.Invalid, "the bag is to keep its one order")))
	case l.isListed(asked.Bag):
		l.Propose(c)
	default:
		return false
	}
	return true
}

// isListed reports whether gateways can learn that the bag is wide while its home is down.
func (l *Leader) isListed(bag command.Bag) bool {
	view := l.Links.View()
	return view == nil || view.IsListed(bag.Space, bag.Signature)
}

func (l *Leader) askForListings() {
	for _, space := range l.Machine.Spans.WideSpaces() {
		for _, span := range l.Machine.Spans.WideBags(space) {
			bag := command.Bag{Space: space, Signature: span.Signature}
			if !l.isListed(bag) && l.Now() >= l.spans.listAt[kernel.KeyOf(bag)] && l.Links.View().Width(space, span.Signature) != admin.Ordered {
				l.spans.listAt[kernel.KeyOf(bag)] = l.Now() + listAgain
				l.needs.ListBag(space, span.Signature, func(error) {})
			}
		}
	}
}

func (l *Leader) tickSpans() {
	l.followChoices()
	l.askForListings()
	l.spans.unlisted = slices.DeleteFunc(l.spans.unlisted, l.enlists)
	l.answerWatchers()
}

func (l *Leader) acceptSpans(c *kernel.Call, asked *command.Spans) {
	if asked.Wait {
		c.Ticket.Await(c)
	}
	l.Confirm(c)
}

func (l *Leader) serveSpans(c *kernel.Call) {
	if !l.answersWatcher(c) {
		l.spans.watchers = append(l.spans.watchers, c)
	}
}

func (l *Leader) answerWatchers() {
	l.spans.watchers = slices.DeleteFunc(l.spans.watchers, l.answersWatcher)
}

// answersWatcher answers a Spans call unless that is to wait, and reports whether it did.
func (l *Leader) answersWatcher(c *kernel.Call) bool {
	switch asked := c.Command.(*command.Spans); {
	case c.Withdrawn:
		c.Answer(command.Outcome{Status: command.Cancelled})
	case l.Machine.Dropped(c.Space):
		c.Answer(command.SpaceDropped())
	case asked.Wait && asked.Epoch == l.Machine.Spans.Epoch(c.Space):
		return false
	default:
		c.Reply(&command.Answer{Outcome: command.Outcome{Status: command.Done}, Wide: &command.WideAnswer{Bags: l.Machine.Spans.WideBags(c.Space)}})
	}
	return true
}

// AnnounceEpoch tells a space's parts and watchers what has changed.
func (l *Leader) AnnounceEpoch(space uint64) {
	l.SendOrders(space)
	l.answerWatchers()
}
