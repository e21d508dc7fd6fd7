package gateway

import (
	"github.com/shardline/shardline/internal/core/gateway/span"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A request on a wide bag runs as one with an open pattern does, over the bag's span. A gateway may hear late that a
// bag is wide. It then sends a directed request to the home, which answers Wide, and the request goes on as an open one.
// A route's span stays the one that the hash gives. journal/wide-bags.md has the design.

// isWide reports whether the request's pattern is directed, and its bag is known to be wide.
func (r *Request) isWide() bool {
	g := r.gateway
	return r.span.IsDirected() && r.Area != wire.Loading && (g.spans.IsWide(r.span) || g.cluster.View().IsListed(r.Space, r.signature))
}

// isNarrow reports whether all the request's matches are thought to be on one shard.
func (r *Request) isNarrow() bool { return r.route != nil && r.span.IsDirected() && !r.isWide() }

// knownSpan is where the request's matches may be, as far as the gateway has heard.
func (r *Request) knownSpan() span.Span { return r.gateway.spans.Current(spanIn(r.Area, r.span)) }

// spanIn returns a pattern's span in one area. The markers of loads stay on their homes.
func spanIn(area wire.Area, s span.Span) span.Span {
	if area == wire.Loading {
		return s.Fixed()
	}
	return s
}

// catchUp goes on with next once the known span is as new as a home's answer with this epoch.
func (r *Request) catchUp(home uint32, epoch uint64, next func()) {
	r.gateway.spans.Catch(r.Space, home, epoch, func(refusal *command.Outcome) {
		switch {
		case r.ended:
		case refusal != nil:
			r.conclude(home, refusal)
		default:
			next()
		}
	})
}

// confirmSpan goes on with next once the known span is as new as the request. last, unless it is nil, is an answer that this shard has given it.
func (r *Request) confirmSpan(shard uint32, last *command.Answer, next func()) {
	homes := spanIn(r.Area, r.span).Homes()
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
		r.call(home, &command.Count{Query: command.Query{Space: r.Space, Pattern: unlikelyPattern}}, func(a *command.Answer) {
			if a.Outcome.Status == command.Done {
				r.catchUp(home, a.Epoch, caughtUp)
			} else {
				r.conclude(home, &a.Outcome)
			}
		})
	}
	caughtUp()
}

// passesOverHome reports whether a directed take may go on without the answer to its attempt 0, which the home of a
// wide bag never runs. For a named take the home still has the last word. For any other, no copy may have been sent
// while the bag was narrow. models/wide_take.pml checks this.
func (r *Request) passesOverHome() bool {
	return r.isWide() && (r.Name != "" || r.isFirstCopy || r.gateway.cluster.View().ProvesWide(r.Space, r.signature, r.Token))
}

// runAs ends a request's operation, and has another take its place.
func (r *Request) runAs(o operation) {
	next := bind(o, r.Request)
	next.placement, next.route, next.move, next.askedArea = r.placement, r.route, r.move, r.askedArea
	next.digest, next.otherDigests, next.isFirstCopy = r.digest, r.otherDigests, r.isFirstCopy && len(r.calls) == 0
	r.handOver(next)
}

// tokenFor returns the token that a reply should bring, or 0 if the client has been told it.
func (c *Client) tokenFor(r *wire.Request, reply *wire.Reply) uint64 {
	space := r.Space
	if r.Op == wire.OpSpace {
		space = reply.Space
	}
	token := c.gateway.cluster.View().LatestToken(space)
	if token == 0 || token == r.Token || token == c.toldToken && r.Op != wire.OpSpace || !reply.Final() {
		return 0
	}
	c.toldToken = token
	return token
}
