// Package dial opens TCP connections to names. Unlike net.Dialer it suits short tries that are repeated:
// a lookup outlives the try that began it, and each of a name's addresses gets its turn.
package dial

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// headStart is how long one address is tried alone, before the next is tried beside it.
const headStart = 150 * time.Millisecond

// Dialer remembers which address of each name it tried last, and begins its next try with the one after that.
// So a machine that accepts connections but is frozen, or is the wrong one, does not hide the others.
// The zero value is ready, and is safe for concurrent use.
type Dialer struct {
	mu   sync.Mutex
	last map[string]netip.Addr
}

// Connect opens a connection to one address. net.Dialer.DialContext is one.
type Connect func(ctx context.Context, network, addr string) (net.Conn, error)

// Dial returns the first connection that an address of addr accepts.
func (d *Dialer) Dial(ctx context.Context, connect Connect, addr string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(addr)
	if err != nil {
		return nil, err
	}
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return connect(ctx, "tcp", addr)
	}
	ips, err := names.lookUp(ctx, host)
	if err != nil {
		return nil, err
	}
	d.mu.Lock()
	first := slices.Index(ips, d.last[addr]) + 1
	d.mu.Unlock()
	last := Race(ctx, slices.Concat(ips[first:], ips[:first]), func(ctx context.Context, ip netip.Addr) (net.Conn, error) {
		return connect(ctx, "tcp", net.JoinHostPort(ip.String(), port))
	})
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.last == nil {
		d.last = map[string]netip.Addr{}
	}
	d.last[addr] = last.Addr
	return last.Conn, last.Err
}

// Outcome is what came of a try at one address.
type Outcome[A any] struct {
	Addr A
	Conn net.Conn
	Err  error
}

// Race tries ever more of the addresses, and returns the first connection. Without one, it returns the last address that it tried, and the last error.
func Race[A any](ctx context.Context, addrs []A, connect func(context.Context, A) (net.Conn, error)) (result Outcome[A]) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan Outcome[A])
	for begun, ended := 0, 0; ; {
		var next <-chan time.Time
		if begun == 0 || begun < len(addrs) && ctx.Err() == nil {
			addr := addrs[begun]
			go func() {
				conn, err := connect(ctx, addr)
				outcomes <- Outcome[A]{addr, conn, err}
			}()
			begun, result.Addr, next = begun+1, addr, time.After(headStart)
		}
		if ended == begun {
			return result
		}
		select {
		case <-next:
		case o := <-outcomes:
			ended++
			switch {
			case o.Err == nil && result.Conn == nil:
				result = o
				cancel()
			case o.Err == nil:
				_ = o.Conn.Close() // Nothing was sent on it.
			case result.Conn == nil:
				result.Err = o.Err
			}
		}
	}
}
