package load

import (
	"context"
	"errors"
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

// repeatHTTP fetches what a take without an answer has won. No match is left by now, so a time-out says that it won nothing.
func (a *abandonment) repeatHTTP(id string) {
	c, pattern := pick(a.clients).overHTTP(), a.pattern()
	door := c.door.(httpDoor)
	var f found
	s := c.insist("in id="+id, pattern, func(ctx context.Context) (any, error) {
		for node := rand.IntN(len(door.addrs)); ; node = (node + 1) % len(door.addrs) {
			reply, err := door.post(context.WithoutCancel(ctx), node, firstTry, "in", object{"pattern": fields(pattern), "id": id})
			if errors.Is(err, shardline.ErrTimeout) {
				err = nil
			}
			// A node may be down or cut off. The answer stays owed while the next is asked.
			if !unknown(err) && !errors.Is(err, shardline.ErrUnavailable) || ctx.Err() != nil {
				return f.waited(shardline.Tuple(reply.Tuple), err)
			}
			pause(ctx, 10*time.Millisecond)
		}
	})
	if f.Tuple != nil {
		a.receive(f.Int(3), s)
	}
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
