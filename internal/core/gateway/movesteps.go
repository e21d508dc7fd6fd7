package gateway

import (
	"github.com/shardline/shardline/internal/core/gateway/span"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// From cluster version 3 on, a move's take stands between further steps:
//
//  1. It waits for its turn among rival moves. See moveturns.go.
//  2. If it goes to another space, the take is sent as a shipment. See machine/shipments.go.
//  3. After the take, "none" waits for the batches that earlier requests have left on their way to that space.

// moveSteps stands in for its request's operation until the take starts, and from when that has found none.
type moveSteps struct {
	operation
	// targets are the shards that the tuples may go to, if they change their space.
	targets span.Span
	// Rivals meet at the first of the cluster's shards that answers. turnShard is the last one asked.
	shardCount, turnShard uint32
	// isTaking is set once the take has started, and foundNone once it has ended without a match.
	isTaking, foundNone bool
	// turnKey is the move's among the gateway's turns. hasAskedOnce is set while a new move asks for the second time.
	turnKey      string
	hasAskedOnce bool
	// hasMetRival is set once it has had to step back.
	hasMetRival bool
}

// addMoveSteps is for a request whose move, if it has one, has been checked.
func (p *preparer) addMoveSteps(r *Request) {
	if r.move == nil {
		return
	}
	r.steps = &moveSteps{operation: r.operation, shardCount: p.view.Shards}
	r.operation = r.steps
	if to, _ := p.view.SpaceByID(r.move.Space); to.ID != r.Space {
		placement := p.view.Placement(to)
		r.steps.targets = span.Of(r.pattern, &placement)
	}
}

func (s *moveSteps) start() {
	if s.request().Cancel {
		s.take()
		return
	}
	s.awaitTurn()
	if t, ok := s.operation.(*openTake); ok && s.isWaiting() {
		t.probeEarly()
	}
}

func (s *moveSteps) cancel() {
	if s.foundNone {
		s.request().timeOut()
	} else {
		s.take()
	}
}

func (s *moveSteps) needs(func(uint32) bool) bool { return false }

func (s *moveSteps) isWaiting() bool { return !s.isTaking && !s.request().ended }

// ships reports whether the request's take is sent as a shipment.
func (r *Request) ships() bool { return r.steps != nil && r.steps.targets.Len() > 0 }

// sendable returns the command that carries the request's take.
func (r *Request) sendable(take *command.Take) command.Command {
	if r.ships() {
		return &command.Ship{Take: *take, StopsAtLoads: r.StopAtLoads}
	}
	return take
}

// awaitArrivals ends the request once its shards have delivered all that they have moved to its target.
func (s *moveSteps) awaitArrivals() {
	r := s.request()
	if _, wasNarrow := s.operation.(*directedTake); wasNarrow {
		s.askAboutArrivals(r.span)
	} else {
		r.confirmSpan(0, nil, func() { s.askAboutArrivals(r.knownSpan()) })
	}
}

// askAboutArrivals needs a span that has been right since the take's "none", as the answers have the target's epochs.
func (s *moveSteps) askAboutArrivals(sources span.Span) {
	r := s.request()
	shards := &sweep{request: r, span: sources.Fixed(), isSmall: true, done: func() { r.reply(&wire.Reply{}) }}
	shards.ask = func(shard uint32) {
		r.call(shard, &command.Arrivals{Space: r.move.Space}, func(a *command.Answer) {
			if a.Outcome.Status != command.Done {
				r.conclude(0, &a.Outcome)
			} else {
				shards.advance()
			}
		})
	}
	shards.start()
}

func (s *moveSteps) take() {
	r := s.request()
	r.withdrawCalls()
	s.isTaking, r.operation = true, s.operation
	r.operation.start()
}

// holdsBack sees the request's reply, which it may change, and reports whether it will reply itself later.
func (s *moveSteps) holdsBack(reply *wire.Reply) bool {
	r := s.request()
	if s.foundNone || reply.Count > 0 || reply.FromLoad {
		return false
	}
	s.endTurn()
	switch {
	case reply.Code != "" || s.targets.Len() == 0:
		return false
	case r.Cancel:
		*reply = wire.Reply{Code: string(errcode.Timeout), Message: timedOut}
		return false
	}
	r.withdrawCalls()
	s.foundNone, r.operation = true, s
	s.awaitArrivals()
	return true
}
