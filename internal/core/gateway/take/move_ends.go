package take

import (
	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/gateway/span"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A move without Walk is one take. If it goes to another space, that is sent as a shipment (machine/moves/shipments.go),
// and its "none" waits for the batches that earlier requests have left on their way there.

// sendable returns the command that carries the request's take.
func sendable(r *kernel.Request, take *command.Take) command.Command {
	if r.Ships() {
		return &command.Ship{Take: *take, StopsAtLoads: r.StopAtLoads}
	}
	return take
}

func (o *directedTake) AwaitArrivals() {
	if o.EndWrites(); o.Cancel {
		o.TimeOut()
	} else {
		askAboutArrivals(&o.Request, o.Span)
	}
}

func (t *openTake) AwaitArrivals() {
	if t.EndWrites(); t.Cancel {
		t.TimeOut()
	} else {
		t.ConfirmSpan(0, nil, func() { askAboutArrivals(&t.Request, t.KnownSpan()) })
	}
}

// askAboutArrivals needs a span that has been right since the take's "none", as the answers have the target's epochs.
func askAboutArrivals(r *kernel.Request, sources span.Span) {
	shards := &kernel.Sweep{Request: r, Span: sources.Fixed(), IsSmall: true, Done: func() { r.Reply(&wire.Reply{}) }}
	shards.Ask = func(shard uint32) {
		r.Call(shard, &command.Arrivals{Space: r.Moving().Space}, func(a *command.Answer) {
			if a.Outcome.Status != command.Done {
				r.Conclude(0, &a.Outcome)
			} else {
				shards.Advance()
			}
		})
	}
	shards.Start()
}
