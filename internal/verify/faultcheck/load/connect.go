package load

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/client/session"
)

// httpNumbers is added to a client's number to give that of its twin over HTTP.
const httpNumbers = 1000

// connect makes a client that lasts as long as the run. With pinnedTo, it never
// leaves that node.
func (r *Run) connect(ctx context.Context, number int, pinnedTo string) (*client, error) {
	addrs, options := r.Addrs, []shardline.ConnectOption{shardline.WithCredentials(r.Credentials)}
	if pinnedTo != "" {
		addrs, options = []string{pinnedTo}, append(options, shardline.WithFixedAddrs())
	}
	if r.Dial != nil {
		options = append(options, shardline.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) { return r.Dial(ctx, number, addr) }))
	}
	c, err := shardline.Connect(ctx, addrs, options...)
	if err != nil {
		return nil, err
	}
	nodes := r.newHTTPNodes(number, addrs)
	context.AfterFunc(r.ctx, nodes.client.CloseIdleConnections)
	context.AfterFunc(r.ctx, func() { _ = c.Close() })
	return &client{Client: c, http: nodes, run: r, number: number, pinned: pinnedTo != ""}, nil
}

// openSession connects below the library.
func (r *Run) openSession(ctx context.Context) (err error) {
	config := r.access
	config.Addrs = r.Addrs
	if r.Dial != nil {
		config.Dial = func(ctx context.Context, addr string) (net.Conn, error) { return r.Dial(ctx, 0, addr) }
	}
	if r.session, err = session.Dial(ctx, config); err == nil {
		context.AfterFunc(r.ctx, func() { _ = r.session.Close() })
	}
	return err
}

// in returns a library client of the space, on c's connection.
func (c client) in(space string) *client {
	c.Client, c.space = c.Space(space), space
	c.door = libraryDoor{c.Client}
	return &c
}

// overHTTP returns the twin of a library client.
func (c client) overHTTP() *client {
	c.door, c.number = httpDoor{c.http, c.space}, c.number+httpNumbers
	return &c
}

// withHTTP returns library clients, followed by twins for a third of them.
func withHTTP(clients []*client) []*client {
	mixed := slices.Clone(clients)
	for _, c := range clients[:(len(clients)+2)/3] {
		mixed = append(mixed, c.overHTTP())
	}
	return mixed
}

// pinClients gives each node a client that cannot leave it, and so meets deposed leaders
// and whatever an isolated gateway remembers.
func (r *Run) pinClients() {
	r.pinned = make([]atomic.Pointer[client], len(r.Addrs))
	for i, addr := range r.Addrs {
		r.running.Go(func() {
			for ; r.loading.Err() == nil; pause(r.loading, time.Second) { // a node may come later
				if c, err := r.connect(r.loading, r.Clients+i, addr); err == nil {
					r.pinned[i].Store(c)
					return
				}
			}
		})
	}
}

// anyGateway returns a reader for the clients' space. It is mostly pinned to some node.
func (r *Run) anyGateway(clients []*client) *client {
	c := r.pinned[rand.IntN(len(r.pinned))].Load()
	if c == nil || oneIn(5) {
		return pick(clients)
	}
	c = c.in(clients[0].space)
	if oneIn(5) {
		return c.overHTTP()
	}
	return c
}
