package leader

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// This is a target's part in a shipment (machine/shipments.go). A probe that has no match waits for the shipments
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
	// walks wait to begin. See steps.go.
	walks []*call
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
func (l *leader) awaitsShipment(c *call) bool {
	awaits := len(l.machine.ExpectedShipments()) > 0 && l.expectsShipment(c, c.group.Space, c.group.Pattern)
	if awaits {
		l.listExpecting(c.group)
	}
	return awaits
}

func (l *leader) expectsShipment(c *call, space uint64, pattern *tuple.Pattern) bool {
	expected := l.machine.ExpectedShipments()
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
func (c *call) mayAwaitMatch() bool {
	return c.Kind != command.KindUpdate && c.Area.Whole() == wire.Waiting
}

func (l *leader) listExpecting(g *group) {
	if x := &l.expecting; !x.isListed[g] {
		if len(x.groups) == 0 {
			x.isListed, x.inserts = map[*group]bool{}, l.inserts
		}
		x.isListed[g], x.groups = true, append(x.groups, g)
	}
}

func (l *leader) tellOfOverdue(c *call, source uint32) {
	if t := (telling{c.Ticket.Caller(), source}); !l.expecting.told[t] {
		l.expecting.told[t] = true
		c.Ticket.AnswerOverdue(source)
	}
}

// expectsMatch reports whether a shipment or a round of updates may bring a match.
func (l *leader) expectsMatch(space uint64, pattern []byte) bool {
	if !l.rounds.IsIdle() && l.rounds.MayCreate(space, tuple.MustParsePattern(pattern), l.rounds.Instant()) {
		return true
	}
	return slices.ContainsFunc(l.machine.ExpectedShipments(), func(e machine.Expected) bool {
		return e.Space == space && e.MayBring(space, tuple.MustParsePattern(pattern))
	})
}

// wakeExpecting follows each delivery, which may have ended a shipment.
func (l *leader) wakeExpecting() {
	for _, g := range l.expecting.groups {
		l.wake(g)
	}
	walks := l.expecting.walks
	l.expecting.groups, l.expecting.isListed, l.expecting.walks = nil, nil, nil
	for _, c := range walks {
		l.startWalk(c)
	}
}

// wakeExpectingIfStored lets the probes find a match that has come in another way.
func (l *leader) wakeExpectingIfStored() {
	if l.expecting.inserts != l.inserts {
		l.wakeExpecting()
	}
}

func (l *leader) tickExpecting() {
	x := &l.expecting
	if l.now() >= x.tellAt {
		x.tellAt, x.late, x.told = l.now()+tellEvery, x.lateNext, map[telling]bool{}
		if expected := l.machine.ExpectedShipments(); len(expected) > 0 {
			x.lateNext = expected[len(expected)-1].Serial
		}
		l.wakeExpecting() // which also forgets the groups whose probes have left
	}
	if l.now() < x.remindAt {
		return
	}
	l.withdrawReminders()
	overdue := x.overdue
	for _, e := range l.machine.ExpectedShipments() {
		if x.overdue = e.Serial; e.Serial <= overdue {
			x.reminders = append(x.reminders, l.term.Links.Call(e.From, &command.Abandon{Shipment: e.Shipment, Expecter: &l.shard, Space: e.Space}, func(*command.Answer) {}))
		}
	}
	x.remindAt = l.now() + remindEvery
}

func (l *leader) withdrawReminders() {
	for _, reminder := range l.expecting.reminders {
		l.term.Links.Withdraw(reminder, nil)
	}
	l.expecting.reminders = nil
}

// awaitsCreation is rounds.Leader.DefersRecheck for a call without a match whose bags have no parts, so that no second round follows.
// An update with Numbers may create its tuple in such a bag.
func (l *leader) awaitsCreation(c *call) bool {
	if l.rounds.IsIdle() || c.isSeek || !c.mayAwaitMatch() {
		return false
	}
	if c.lastInstant == 0 {
		c.lastInstant = l.rounds.Instant()
	}
	pattern := c.group.Pattern
	hasParts := func(span command.WideBag) bool { return len(span.Parts) > 0 && pattern.Admits(span.Signature) }
	if !l.rounds.MayCreate(c.Space, pattern, c.lastInstant) || slices.ContainsFunc(l.machine.WideBags(c.Space), hasParts) {
		return false
	}
	l.rounds.NoteWaiters()
	l.listExpecting(c.group)
	return true
}
