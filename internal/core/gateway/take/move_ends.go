package gateway

import (
	"github.com/shardline/shardline/internal/core/gateway/span"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A move without Walk is one take. If it goes to another space, that is sent as a shipment (machine/shipments.go),
// and its "none" waits for the batches that earlier requests have left on their way there.

// sendable returns the command that carries the request's take.
func (r *Request) sendable(take *command.Take) command.Command {
	if r.ships() {
		return &command.Ship{Take: *take, StopsAtLoads: r.StopAtLoads}
	}
	return take
}

func (o *directedTake) awaitArrivals() {
	if o.endWrites(); o.Cancel {
		o.timeOut()
	} else {
		o.askAboutArrivals(o.span)
	}
}

func (t *openTake) awaitArrivals() {
	if t.endWrites(); t.Cancel {
		t.timeOut()
	} else {
		t.confirmSpan(0, nil, func() { t.askAboutArrivals(t.knownSpan()) })
	}
}

// askAboutArrivals needs a span that has been right since the take's "none", as the answers have the target's epochs.
func (r *Request) askAboutArrivals(sources span.Span) {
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
