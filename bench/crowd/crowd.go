package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"runtime/debug"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline"
	"github.com/shardline/shardline/internal/server/socket"
)

// member is one client of the crowd.
type member struct {
	client *shardline.Client
	conn   atomic.Pointer[net.Conn]
}

// beTheCrowd runs in a process of its own, as its handshakes would delay the others. It prints a line when
// all have connected, when all have gathered on the first node, and when all have been served after that node's death.
func beTheCrowd(ctx context.Context) error {
	debug.SetGCPercent(400)
	addrs, members := flag.Args(), make([]member, *clients)
	var isGathering atomic.Bool
	err := serveAll(ctx, members, func(ctx context.Context, m *member) (err error) {
		m.client, err = connect(ctx, *crowdFile, addrs, shardline.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			if isGathering.Load() && addr != addrs[0] {
				return nil, errors.New("the crowd is gathering")
			}
			// One source address would run short of ports.
			dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, 1+rand.N[byte](250))}, Control: socket.SharePorts, KeepAlive: -1}
			conn, err := dialer.DialContext(ctx, "tcp", addr)
			if err == nil {
				m.conn.Store(&conn)
			}
			return conn, err
		}))
		return err
	})
	if err != nil {
		return err
	}
	time.Sleep(calmTime + time.Second)
	isGathering.Store(true)
	err = serveAll(ctx, members, func(_ context.Context, m *member) error {
		if m.client.Addr() == addrs[0] {
			return nil
		}
		return (*m.conn.Load()).Close()
	})
	if err != nil {
		return err
	}
	isGathering.Store(false)
	for members[0].client.Addr() == addrs[0] {
		time.Sleep(10 * time.Millisecond)
	}
	if err := serveAll(ctx, members, func(context.Context, *member) error { return nil }); err != nil {
		return err
	}
	time.Sleep(maxWait)
	return nil
}

// serveAll has every member do something and then write a tuple, all at once.
func serveAll(ctx context.Context, members []member, first func(context.Context, *member) error) error {
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	var all errgroup.Group
	for i := range members {
		all.Go(func() error {
			if err := first(ctx, &members[i]); err != nil {
				return err
			}
			return members[i].client.Out(ctx, shardline.Tuple{"served", i})
		})
	}
	err := all.Wait()
	if err == nil {
		fmt.Println("served")
	}
	return err
}
