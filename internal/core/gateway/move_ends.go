package gateway

import (
	"github.com/shardline/shardline/internal/core/gateway/span"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A move without Walk is one take. If it goes to another space, that is sent as a shipment (machine/shipments.go),
// and its "none" waits for the batches that earlier requests have left on their way there.

// ships reports whether the request moves tuples to another space.
func (r *Request) ships() bool { return r.move != nil && r.move.Space != r.Space }

// sendable returns the command that carries the request's take.
func (r *Request) sendable(take *command.Take) command.Command {
	if r.ships() {
		return &command.Ship{Take: *take, StopsAtLoads: r.StopAtLoads}
	}
	return take
}

// moveEnd stands in for the take of a move that has found no match.
type moveEnd struct{ operation }

func (e moveEnd) cancel() { e.request().timeOut() }

func (moveEnd) needs(func(uint32) bool) bool { return false }

// awaitsArrivals sees a request's reply, and reports whether that is a move's "none", which it will send later.
func (r *Request) awaitsArrivals(reply *wire.Reply) bool {
	_, isDirected := r.operation.(*directedTake)
	_, isOpen := r.operation.(*openTake)
	if !isDirected && !isOpen || !r.ships() || reply.Count > 0 || reply.FromLoad || reply.Code != "" {
		return false
	}
	r.withdrawCalls()
	switch r.operation = (moveEnd{r.operation}); {
	case r.Cancel:
		r.timeOut()
	case isDirected:
		r.askAboutArrivals(r.span)
	default:
		r.confirmSpan(0, nil, func() { r.askAboutArrivals(r.knownSpan()) })
	}
	return true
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
