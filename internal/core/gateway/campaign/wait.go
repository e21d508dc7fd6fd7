// Package campaign serves the requests that wait for the end of a campaign, and gives its verdict.
package campaign

import (
	"container/list"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/gateway/probes"
	"github.com/shardline/shardline/internal/core/gateway/routing"
	"github.com/shardline/shardline/internal/core/gateway/span"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Room has the waits of one gateway.
type Room struct {
	*kernel.Gateway
	prober *probes.Room
	// lastWaitPoll is when the latest of the waits that are pausing will look again.
	lastWaitPoll time.Duration
	// earlyPollsUntil is how far ahead the allowance for the early looks of waits is spent.
	earlyPollsUntil time.Duration
	// pauses has the waits that have found work, by their stages.
	pauses map[kernel.QueryKey]*list.List
	// verdicts counts those that have started.
	verdicts uint64
}

// New returns the room of one gateway.
func New(g *kernel.Gateway, prober *probes.Room) *Room {
	return &Room{Gateway: g, prober: prober, pauses: map[kernel.QueryKey]*list.List{}}
}

// OperationFor returns the operation of a wait, or of a request that links stages.
func (g *Room) OperationFor(r *wire.Request) kernel.Operation {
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
	kernel.ReadOnly
	room  *Room
	scope probes.Scope
	seat  probes.Seat
	// pause is the last that it has asked for, and paused is nil unless that is still under way.
	pause  time.Duration
	paused *pause
	// judged is the verdict that it is part of, or nil.
	judged *verdict
}

func (o *wait) Validate(p *kernel.Preparer) error {
	if len(o.After) > limits.Stages {
		return errcode.New(errcode.TooLarge, "%d earlier stages are over the limit of %d", len(o.After), limits.Stages)
	}
	o.scope = probes.EmptyScope(o.Space, o.Area)
	o.awaitLoadsOf(admin.AnyName)
	for _, pattern := range append(slices.Clip(o.After), o.Pattern) {
		stage, err := p.RouteOf(pattern, &o.Placement)
		if err != nil {
			return err
		}
		o.include(stage)
	}
	return nil
}

// include has the next probes look for a stage's work and loads too.
func (o *wait) include(stage *routing.Route) {
	o.scope.Include(o.Area, stage.Text, kernel.SpanIn(o.Area, stage.Span))
	if first := &stage.Parsed.Fields[0]; first.Kind == tuple.String && !first.Wild {
		o.awaitLoadsOf(first.Value())
	} else {
		o.awaitLoadsOf(tuple.String)
	}
}

// awaitLoadsOf includes the tuples that stand for unfinished loads of a name, or of any if it is a wildcard.
// No load can have a marker if the name is too long to fit in one.
func (o *wait) awaitLoadsOf(name any) {
	if marker, err := tuple.Append(nil, "loading", name, tuple.String); err == nil {
		o.scope.Include(wire.Loading, string(marker), kernel.SpanIn(wire.Loading, span.Of(tuple.MustParsePattern(marker), &o.Placement)))
	}
}

func (o *wait) Leave() {
	o.seat.Leave()
	o.stopPausing()
}

func (o *wait) Needs(shards func(uint32) bool) bool { return o.seat.Needs(shards) }

func (o *wait) Start() {
	o.room.prober.Join(&o.seat, o.scope, probes.ForWork, func(outcome *command.Outcome) {
		switch outcome.Status {
		case command.None:
			o.wakeOthers()
			o.Reply(&wire.Reply{Lacks: o.lack()})
		case command.Done:
			o.pauseForWork(o.Start)
		default:
			o.Conclude(0, outcome)
		}
	})
}

// lack is what the client need not look for. Tuples with other kinds of numbers may be on any shard.
func (o *wait) lack() wire.Lack {
	lack := o.seat.Lack() &^ wire.LacksLinks
	if o.Span.Len() < int(o.Placement.Shards) {
		return lack &^ wire.LacksOtherNumbers
	}
	return lack
}
