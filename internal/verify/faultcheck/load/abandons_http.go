package load

import (
	"context"
	"math/rand/v2"
	"net/http/httptrace"
	"time"

	"github.com/shardline/shardline"
)

// leaveHTTP lets takes time out, or hangs up on them. It shuts only its sending side, which a node
// cannot tell from a caller that has gone. So it still learns whether the node had sent it a tuple.
func (a *abandonment) leaveHTTP() (d departure) {
	c, pattern := a.clients[rand.IntN(a.run.Clients)].overHTTP(), a.pattern()
	for range 1 + rand.IntN(3) {
		// A connection that has been shut must not be used again.
		door := httpDoor{a.run.newHTTPNodes(c.number, a.run.Addrs), c.space}
		var f found
		id := newHTTPID()
		_, err := c.try(time.Minute, "in", pattern, func(ctx context.Context) (any, error) {
			maxWait := briefly() / 8
			if !oneIn(4) {
				ctx, maxWait = hangingUpAfter(ctx, maxWait), firstTry
			}
			reply, err := door.post(context.WithoutCancel(ctx), rand.IntN(len(door.addrs)), maxWait, "in", object{"pattern": fields(pattern), "id": id})
			return f.waited(shardline.Tuple(reply.Tuple), err)
		})
		door.client.CloseIdleConnections()
		if f.Tuple != nil {
			d.received = append(d.received, f.Int(3))
		}
		d.note(nil, err)
		if unknown(err) {
			d.unanswered = append(d.unanswered, id)
		}
	}
	return d
}

// repeatHTTP fetches what the takes without an answer have won. A repeat's time-out would say nothing
// of an earlier try, so each take gets a spare match, and is repeated until it returns a tuple.
func (a *abandonment) repeatHTTP(ids []string) {
	for key := range int64(len(ids)) {
		pick(a.clients).outScheduled([]shardline.Tuple{a.newTuple(key)}, schedule{})
	}
	for _, id := range ids {
		a.take(pick(a.clients).overHTTP(), "in", id)
	}
	a.Add("abandoned takes that were repeated over HTTP", len(ids))
}

// hangingUpAfter has a request shut its connection's sending side some time after it is written.
func hangingUpAfter(ctx context.Context, delay time.Duration) context.Context {
	connections := make(chan interface{ CloseWrite() error }, 1)
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(info httptrace.GotConnInfo) { connections <- info.Conn.(interface{ CloseWrite() error }) },
		WroteRequest: func(httptrace.WroteRequestInfo) {
			connection := <-connections
			time.AfterFunc(delay, func() { _ = connection.CloseWrite() }) // it may be closed by then
		},
	})
}
