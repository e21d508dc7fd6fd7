package match

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine/moves"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A move between spaces announces each batch, its shipment, to the shards that will get it. This is their part
// (machine/moves/shipments.go). A probe that has no match waits for the shipments
// that may bring one. It waits only for those that were announced when it first found none, or a long move would starve it.
// The tuples of later ones had not left their space when the probe began.

// remindEvery is how often the sources of overdue shipments are asked whether they still know of them.
const remindEvery = 5 * time.Second

// tellEvery is how often a waiting probe's gateway is told of the shipments that have lasted as long. Their sources may be
// unable to deliver, so it tries that itself (gateway/carry/carriers.go).
const tellEvery = 500 * time.Millisecond

// telling is a notice to one gateway of one source.
type telling struct {
	caller topology.NodeID
	source uint32
}

type expecting struct {
	// groups have probes that wait, and were listed when the leader had counted this many inserts.
	groups   []*group
	isListed map[*group]bool
	inserts  uint64
	// walks start the steps of moves that wait.
	walks []func()
	// At remindAt, the shipments up to the serial `overdue` get reminders.
	remindAt  time.Duration
	overdue   uint64
	reminders []*link.Call
	// A round of tellings lasts until tellAt, and is of the shipments up to the serial `late`. The next is of those up to lateNext.
	tellAt         time.Duration
	late, lateNext uint64
	told           map[telling]bool
}

// awaitsShipment reports whether a call that has no match must not be told so yet.
func (l *Leader) awaitsShipment(c *Call) bool {
	awaits := len(l.Machine.Moves.ExpectedShipments()) > 0 && l.expectsShipment(c, c.group.Space, c.group.Pattern)
	if awaits {
		l.listExpecting(c.group)
	}
	return awaits
}

// AwaitsArrivals reports whether a walk must wait for a shipment. If so, retry is called once that may have ended.
func (l *Leader) AwaitsArrivals(c *Call, retry func()) bool {
	awaits := !c.Withdrawn && l.expectsShipment(c, c.Space, tuple.MustParsePattern(c.Pattern))
	if awaits {
		c.Ticket.Await(c)
		l.expecting.walks = append(l.expecting.walks, retry)
	}
	return awaits
}

func (l *Leader) expectsShipment(c *Call, space uint64, pattern *tuple.Pattern) bool {
	expected := l.Machine.Moves.ExpectedShipments()
	if len(expected) == 0 || !c.mayAwaitMatch() {
		return false
	}
	if c.lastAwaited == 0 {
		c.lastAwaited = expected[len(expected)-1].Serial
	}
	awaits := false
	for _, e := range expected {
		if e.Serial <= c.lastAwaited && e.MayBring(space, pattern) {
			awaits = true
			if e.Serial > l.expecting.late {
				break
			}
			l.tellOfOverdue(c, e.From)
		}
	}
	return awaits
}

// mayAwaitMatch reports whether a call must see a tuple that is on its way. An update does so by a round's Seek.
func (c *Call) mayAwaitMatch() bool {
	return c.Kind != command.KindUpdate && c.Area.Whole() == wire.Waiting
}

func (l *Leader) listExpecting(g *group) {
	if x := &l.expecting; !x.isListed[g] {
		if len(x.groups) == 0 {
			x.isListed, x.inserts = map[*group]bool{}, l.inserts
		}
		x.isListed[g], x.groups = true, append(x.groups, g)
	}
}

func (l *Leader) tellOfOverdue(c *Call, source uint32) {
	if t := (telling{c.Ticket.Caller(), source}); !l.expecting.told[t] {
		l.expecting.told[t] = true
		c.Ticket.AnswerOverdue(source)
	}
}

// expectsMatch reports whether a shipment or a round of updates may bring a match.
func (l *Leader) expectsMatch(space uint64, pattern []byte) bool {
	if !l.needs.Rounds.IsIdle() && l.needs.Rounds.MayCreate(space, tuple.MustParsePattern(pattern), l.needs.Rounds.Instant()) {
		return true
	}
	return slices.ContainsFunc(l.Machine.Moves.ExpectedShipments(), func(e moves.Expected) bool {
		return e.Space == space && e.MayBring(space, tuple.MustParsePattern(pattern))
	})
}

// WakeExpecting follows each delivery, which may have ended a shipment.
func (l *Leader) WakeExpecting() {
	for _, g := range l.expecting.groups {
		l.wake(g)
	}
	walks := l.expecting.walks
	l.expecting.groups, l.expecting.isListed, l.expecting.walks = nil, nil, nil
	for _, start := range walks {
		start()
	}
}

// wakeExpectingIfStored lets the probes find a match that has come in another way.
func (l *Leader) wakeExpectingIfStored() {
	if l.expecting.inserts != l.inserts {
		l.WakeExpecting()
	}
}

func (l *Leader) tickExpecting() {
	x := &l.expecting
	if l.Now() >= x.tellAt {
		x.tellAt, x.late, x.told = l.Now()+tellEvery, x.lateNext, map[telling]bool{}
		if expected := l.Machine.Moves.ExpectedShipments(); len(expected) > 0 {
			x.lateNext = expected[len(expected)-1].Serial
		}
		l.WakeExpecting() // which also forgets the groups whose probes have left
	}
	if l.Now() < x.remindAt {
		return
	}
	l.withdrawReminders()
	overdue := x.overdue
	for _, e := range l.Machine.Moves.ExpectedShipments() {
		if x.overdue = e.Serial; e.Serial <= overdue {
			x.reminders = append(x.reminders, l.Links.Call(e.From, &command.Abandon{Shipment: e.Shipment, Expecter: &l.Shard, Space: e.Space}, func(*command.Answer) {}))
		}
	}
	x.remindAt = l.Now() + remindEvery
}

func (l *Leader) withdrawReminders() {
	for _, reminder := range l.expecting.reminders {
		l.Links.Withdraw(reminder, nil)
	}
	l.expecting.reminders = nil
}

// awaitsCreation is rounds.Leader.DefersRecheck for a call without a match whose bags have no parts, so that no second round follows.
// An update with Numbers may create its tuple in such a bag.
func (l *Leader) awaitsCreation(c *Call) bool {
	if l.needs.Rounds.IsIdle() || c.isSeek || !c.mayAwaitMatch() {
		return false
	}
	if c.lastInstant == 0 {
		c.lastInstant = l.needs.Rounds.Instant()
	}
	pattern := c.group.Pattern
	hasParts := func(span command.WideBag) bool { return len(span.Parts) > 0 && pattern.Admits(span.Signature) }
	if !l.needs.Rounds.MayCreate(c.Space, pattern, c.lastInstant) || slices.ContainsFunc(l.Machine.Spans.WideBags(c.Space), hasParts) {
		return false
	}
	l.needs.Rounds.NoteWaiters()
	l.listExpecting(c.group)
	return true
}
