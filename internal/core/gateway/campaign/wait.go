package gateway

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/gateway/span"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A wait looks again after waitPollEvery while there is work, or more slowly if this node has so many
// that they would look more often than once in waitPollGap.
const waitPollEvery, waitPollGap = 100 * time.Millisecond, 500 * time.Microsecond

// A short campaign should not take a whole waitPollEvery. So a wait's first pauses double from firstWaitPause,
// as long as this node averages no more than one such early look in earlyPollGap.
const firstWaitPause, earlyPollGap = 4 * time.Millisecond, 4 * time.Millisecond

// waitRoom has the waits of one gateway.
type waitRoom struct {
	*Gateway
	prober *prober
	// lastWaitPoll is when the latest of the waits that are pausing will look again.
	lastWaitPoll time.Duration
	// earlyPollsUntil is how far ahead the allowance for the early looks of waits is spent.
	earlyPollsUntil time.Duration
}

func newWaitRoom(g *Gateway, prober *prober) *waitRoom { return &waitRoom{Gateway: g, prober: prober} }

// operationFor returns the operation of a wait, or of a request that links stages.
func (g *waitRoom) operationFor(r *wire.Request) operation {
	switch {
	case r.Op == wire.OpLinkStage:
		return &linkStage{wait{room: g}}
	case r.Judging != nil:
		return &verdict{wait: wait{room: g}}
	default:
		return &wait{room: g}
	}
}

// wait ends when, at one instant, no stage has a match that is waiting or in progress, and no load
// of a stage's tuples is unfinished. The stages are the request's
// pattern and those of its After.
type wait struct {
	readOnly
	room  *waitRoom
	scope probeScope
	seat  probeSeat
	// pause is the last that it has asked for.
	pause time.Duration
}

func (o *wait) check(p *preparer) error {
	if len(o.After) > limits.Stages {
		return errcode.New(errcode.TooLarge, "%d earlier stages are over the limit of %d", len(o.After), limits.Stages)
	}
	o.scope = emptyScope(o.Space, o.Area)
	o.awaitLoadsOf(admin.AnyName)
	for _, pattern := range append(slices.Clip(o.After), o.Pattern) {
		stage, err := p.routeOf(pattern, &o.placement)
		if err != nil {
			return err
		}
		o.include(stage)
	}
	return nil
}

// include has the next probes look for a stage's work and loads too.
func (o *wait) include(stage *route) {
	o.scope.include(o.Area, stage.text, spanIn(o.Area, stage.span))
	if first := &stage.pattern.Fields[0]; first.Kind == tuple.String && !first.Wild {
		o.awaitLoadsOf(first.Value())
	} else {
		o.awaitLoadsOf(tuple.String)
	}
}

// awaitLoadsOf includes the tuples that stand for unfinished loads of a name, or of any if it is a wildcard.
// No load can have a marker if the name is too long to fit in one.
func (o *wait) awaitLoadsOf(name any) {
	if marker, err := tuple.Append(nil, "loading", name, tuple.String); err == nil {
		o.scope.include(wire.Loading, string(marker), spanIn(wire.Loading, span.Of(tuple.MustParsePattern(marker), &o.placement)))
	}
}

func (o *wait) leave() { o.seat.leave() }

func (o *wait) needs(shards func(uint32) bool) bool { return o.seat.needs(shards) }

func (o *wait) start() {
	o.room.prober.probeFor(&o.seat, o.scope, probeWork, func(outcome *command.Outcome) {
		switch outcome.Status {
		case command.None:
			o.reply(&wire.Reply{Lacks: o.lack()})
		case command.Done:
			o.lookAgain(o.start)
		default:
			o.conclude(0, outcome)
		}
	})
}

// lack is what the client need not look for. Tuples with other kinds of numbers may be on any shard.
func (o *wait) lack() wire.Lack {
	if o.span.Len() < int(o.placement.Shards) {
		return o.seat.lack &^ wire.LacksOtherNumbers
	}
	return o.seat.lack
}

func (o *wait) lookAgain(look func()) {
	g, now := o.room, o.gateway.env.Now()
	o.pause = min(max(2*o.pause, firstWaitPause), waitPollEvery)
	if o.pause < waitPollEvery && g.earlyPollsUntil <= now+waitPollEvery {
		g.earlyPollsUntil = max(g.earlyPollsUntil, now) + earlyPollGap
		o.after(o.pause, look)
		return
	}
	g.lastWaitPoll = max(g.lastWaitPoll+waitPollGap, now+waitPollEvery)
	o.after(g.lastWaitPoll-now, look)
}
