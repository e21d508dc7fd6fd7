package kernel

import (
	"github.com/shardline/shardline/internal/core/gateway/span"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A request on a wide bag runs as one with an open pattern does, over the bag's span. A gateway may hear late that a
// bag is wide. It then sends a directed request to the home, which answers Wide, and the request goes on as an open one.
// A route's span stays the one that the hash gives. journal/wide/wide-bags.md has the design.

// IsWide reports whether the request's pattern is directed, and its bag is known to be wide.
func (r *Request) IsWide() bool {
	g := r.Gateway
	return r.Span.IsDirected() && r.Area != wire.Loading && (g.Spans.IsWide(r.Span) || g.Cluster.View().IsListed(r.Space, r.Signature))
}

// IsNarrow reports whether all the request's matches are thought to be on one shard.
func (r *Request) IsNarrow() bool { return r.Route != nil && r.Span.IsDirected() && !r.IsWide() }

// KnownSpan is where the request's matches may be, as far as the gateway has heard.
func (r *Request) KnownSpan() span.Span { return r.Gateway.Spans.Current(SpanIn(r.Area, r.Span)) }

// SpanIn returns a pattern's span in one area. The markers of loads stay on their homes.
func SpanIn(area wire.Area, s span.Span) span.Span {
	if area == wire.Loading {
		return s.Fixed()
	}
	return s
}

// catchUp goes on with next once the known span is as new as a home's answer with this epoch.
func (r *Request) catchUp(home uint32, epoch uint64, next func()) {
	r.Gateway.Spans.Catch(r.Space, home, epoch, func(refusal *command.Outcome) {
		switch {
		case r.ended:
		case refusal != nil:
			r.Conclude(home, refusal)
		default:
			next()
		}
	})
}

// ConfirmSpan goes on with next once the known span is as new as the request. last, unless it is nil, is an answer that this shard has given it.
func (r *Request) ConfirmSpan(shard uint32, last *command.Answer, next func()) {
	homes := SpanIn(r.Area, r.Span).Homes()
	pending := 1 + len(homes)
	caughtUp := func() {
		if pending--; pending == 0 {
			next()
		}
	}
	for _, home := range homes {
		if last != nil && home == shard {
			r.catchUp(home, last.Epoch, caughtUp)
			continue
		}
		// A count has the epoch too, and unlike Spans, a node of any release can answer it.
		r.Call(home, &command.Count{Query: command.Query{Space: r.Space, Pattern: UnlikelyPattern}}, func(a *command.Answer) {
			if a.Outcome.Status == command.Done {
				r.catchUp(home, a.Epoch, caughtUp)
			} else {
				r.Conclude(home, &a.Outcome)
			}
		})
	}
	caughtUp()
}

// PassesOverHome reports whether a directed take may go on without the answer to its attempt 0, which the home of a
// wide bag never runs. For a named take the home still has the last word. For any other, no copy may have been sent
// while the bag was narrow. models/wide_take.pml checks this.
func (r *Request) PassesOverHome() bool {
	return r.IsWide() && (r.Name != "" || r.isFirstCopy || r.Gateway.Cluster.View().ProvesWide(r.Space, r.Signature, r.Token))
}

// RunAs ends a request's operation, and has another take its place.
func (r *Request) RunAs(o Operation) {
	next := Bind(o, r.Request)
	next.Placement, next.Route, next.move, next.askedArea = r.Placement, r.Route, r.move, r.askedArea
	next.digest, next.otherDigests, next.isFirstCopy = r.digest, r.otherDigests, r.isFirstCopy && len(r.calls) == 0
	r.HandOver(next)
}

// tokenFor returns the token that a reply should bring, or 0 if the client has been told it.
func (c *Client) tokenFor(r *wire.Request, reply *wire.Reply) uint64 {
	space := r.Space
	if r.Op == wire.OpSpace {
		space = reply.Space
	}
	token := c.gateway.Cluster.View().LatestToken(space)
	if token == 0 || token == r.Token || token == c.toldToken && r.Op != wire.OpSpace || !reply.Final() {
		return 0
	}
	c.toldToken = token
	return token
}
