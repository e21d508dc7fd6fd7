package leader

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/leader/walks"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A Step, Scout or Requeue goes on as a Take whose tuples a walk picks (walks/steps.go).

// bulkStep is the state of such a call.
type bulkStep struct {
	walks.Step
	// isScout is set for a Scout, and isRequeue for a Requeue, whose answer has only its place's cursor.
	isScout, isRequeue bool
}

// walks reports whether a call picks its tuples by a walk. s may be nil.
func (s *bulkStep) walks() bool { return s != nil && !s.Place.IsDraining }

// serveStep goes on as the Take or Ship that the step holds, so that quotas and settings apply as to any other.
func (l *leader) serveStep(c *call, asked *command.Step) {
	var inner command.Command = &asked.Take
	if asked.Ships() {
		inner = &asked.Ship
	}
	if asked.IfNone = command.Once; asked.From.IsDraining {
		asked.IfNone = command.Probe
	}
	take := l.newCall(inner)
	take.Ticket, take.Arrival = c.Ticket, c.Arrival
	take.step = &bulkStep{Step: walks.NewStep(&asked.Take, asked.From, int(asked.Bytes))}
	if asked.From.IsDraining && l.walks.IsOpposed(&take.step.Step, tuple.MustParsePattern(asked.Pattern)) {
		l.match.ProposeEnding(&take.matching, command.None)
		return
	}
	l.serveCall(take)
}

func (l *leader) scout(c *call, asked *command.Scout) {
	c.step = &bulkStep{Step: walks.NewStep(&asked.Take, asked.From, 1), isScout: true}
	l.startWalk(c)
}

// serveRequeue is for a requeue that began before cluster version 6, and visits one shard after another.
func (l *leader) serveRequeue(c *call, asked *command.Requeue) {
	take := &command.Take{Request: asked.Request, Area: wire.Parked, Pattern: asked.Pattern, Max: asked.Max, IfNone: command.Once, Requeue: true}
	c.Become(take)
	c.step = &bulkStep{Step: walks.NewStep(take, command.Place{Cursor: asked.Cursor}, limits.BatchBytes), isRequeue: true}
	l.startWalk(c)
}

// startWalk first waits for the tuples that had left another space for this one when the walk was to begin.
func (l *leader) startWalk(c *call) {
	s := c.step
	c.Area, c.Pattern = s.Take.Area, s.Take.Pattern
	if len(s.Place.Cursor) == 0 && l.match.AwaitsArrivals(&c.matching, func() { l.startWalk(c) }) {
		return
	}
	l.walks.PickBatch(&c.Call, &s.Step, func() {
		switch {
		case s.isScout:
			l.endScouting(c)
		case s.IsEmpty(): // An earlier copy of the request may have taken a batch, which only the log can tell.
			l.match.ProposeEnding(&c.matching, command.None)
		case !l.match.StopsAtLoad(&c.matching, nil):
			c.Pick = s.AsPick(l.match.SecretFor(&c.matching))
			l.propose(c)
		}
	})
}

// endScouting goes on from a cancel's delayed matches to the waiting ones. Its count is that of an
// earlier copy of the request, which a node may have run as one batch just before cluster version 6.
func (l *leader) endScouting(c *call) {
	s := c.step
	if s.IsEmpty() && s.Place.IsDelayed {
		s.Place.IsDelayed, s.Take.Area = false, wire.Waiting
		l.startWalk(c)
		return
	}
	outcome := l.machine.Requests.Decided(&s.Take.Request)
	if outcome.Status != command.Done {
		outcome = command.Outcome{}
	}
	l.answerStep(c, &command.Outcome{Status: command.Done, Count: outcome.Count})
}

// answerStep waits until the batch has arrived. A shard's last answer also waits for those of earlier moves.
func (l *leader) answerStep(c *call, outcome *command.Outcome) {
	s := c.step
	next := l.walks.NextPlace(&s.Step, outcome)
	finish := &kernel.Finish{Call: &c.Call, Answer: command.Answer{Outcome: *outcome, Cursor: next.Cursor}, Receipts: outcome.Receipts}
	if finish.Answer.Outcome.Receipts = nil; !s.isRequeue {
		finish.Answer.Cursor = wire.Append(nil, &next)
	}
	if next.IsDone && s.Take.Ships() {
		finish.Receipts = slices.Concat(finish.Receipts, l.machine.Moves.MovedTo(s.Take.Move.Space))
	}
	l.outbox.AnswerOnReceipts(finish)
}

func (l *leader) awaitArrivals(c *call) {
	l.awaitDelivery(c, &command.Outcome{Status: command.Done, Receipts: l.machine.Moves.MovedTo(c.Space)}, nil, 0)
}

func (l *leader) grantTurn(c *call) { c.Answer(command.Outcome{Status: command.Done}) }

// serveShip leaves the name of a request open if its target has been dropped, since its sender may only have had an old ID.
func (l *leader) serveShip(c *call, asked *command.Ship) {
	if c.step == nil && l.machine.Dropped(asked.Move.Space) {
		if status := l.machine.Requests.Verdict(&asked.Take).Status; status == command.Undecided {
			c.Answer(command.SpaceDropped())
			return
		}
	}
	take := l.newCall(&asked.Take)
	take.Ticket, take.Arrival, take.step = c.Ticket, c.Arrival, c.step
	if a := l.quotas.Of(asked.Move.Space); a != nil && take.step != nil { // The batches of all its shards should fit together.
		take.step.Narrow(a.Headroom())
	}
	take.BeginShipping(asked, c.refusal, take.step.walks())
	take.Ticket.Await(take)
	l.serveTake(take)
}

func (l *leader) findNotes(c *call) {
	if l.machine.HasNotesIn(c.Space) {
		c.Answer(command.Outcome{Status: command.Done})
	} else {
		c.Answer(command.Outcome{Status: command.None})
	}
}
