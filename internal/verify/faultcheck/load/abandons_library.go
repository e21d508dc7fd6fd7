package load

import (
	"context"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline"
)

// leaveLibrary lets takes time out. Only a fault keeps their outcome from it.
func (a *abandonment) leaveLibrary() departure {
	d := departure{carriesOn: true}
	c := a.clients[rand.IntN(a.run.Clients)]
	for range 1 + rand.IntN(3) {
		a.takeBriefly(c, &d)
	}
	return d
}

func (a *abandonment) takeBriefly(c *client, d *departure) {
	op, pattern := pick([]string{"in", "in", "inp"}), a.pattern()
	var tuples []shardline.Tuple
	_, err := c.try(briefly()/8, op, pattern, func(ctx context.Context) (_ any, err error) {
		tuples, err = c.door.match(ctx, op, pattern, rand.IntN(3), "")
		return tuples, err
	})
	d.note(tuples, err)
}

// deafness is longer than the library waits for the outcome of a take that has timed out.
const deafness = 2 * time.Second

// leaveDeafLibrary lets a take time out on a client that hears nothing for a while. That is closed at once, or carries on.
func (a *abandonment) leaveDeafLibrary() (d departure) {
	r, c := a.run, *a.clients[0]
	var hearsFrom atomic.Int64
	connecting, cancel := context.WithTimeout(r.ctx, time.Second)
	defer cancel()
	library, err := shardline.Connect(connecting, r.Addrs, shardline.WithCredentials(r.Credentials), shardline.WithSpace(c.space),
		shardline.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			connection, err := r.dial(ctx, c.number, addr)
			if err != nil {
				return nil, err
			}
			return deafConn{connection, func() { pause(r.ctx, time.Duration(hearsFrom.Load())-r.Now()) }}, nil
		}))
	if err != nil { // a fault is in the way
		return d
	}
	_, _, _ = library.Rdp(connecting, a.pattern()) // Its first request looks the space up, and the take need not.
	c.Client, c.door = library, libraryDoor{library}
	time.AfterFunc(briefly()/100, func() { hearsFrom.Store(int64(r.Now() + deafness)) })
	a.takeBriefly(&c, &d)
	if d.carriesOn = oneIn(2); d.carriesOn {
		d.open = library
	} else {
		d.note(nil, library.Close())
	}
	return d
}

// deafConn holds back what it has read until awaitHearing returns.
type deafConn struct {
	net.Conn
	awaitHearing func()
}

func (c deafConn) Read(p []byte) (int, error) {
	defer c.awaitHearing()
	return c.Conn.Read(p)
}

func (r *Run) dial(ctx context.Context, client int, addr string) (net.Conn, error) {
	if r.Dial != nil {
		return r.Dial(ctx, client, addr)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", addr)
}
