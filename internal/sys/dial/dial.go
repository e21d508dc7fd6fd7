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
	last := race(ctx, connect, slices.Concat(ips[first:], ips[:first]), port)
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.last == nil {
		d.last = map[string]netip.Addr{}
	}
	d.last[addr] = last.ip
	return last.conn, last.err
}

type outcome struct {
	ip   netip.Addr
	conn net.Conn
	err  error
}

// race returns the first connection. Without one, it returns the last address that it tried, and the last error.
func race(ctx context.Context, connect Connect, ips []netip.Addr, port string) (result outcome) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome)
	for begun, ended := 0, 0; ; {
		var next <-chan time.Time
		if begun == 0 || begun < len(ips) && ctx.Err() == nil {
			ip := ips[begun]
			go func() {
				conn, err := connect(ctx, "tcp", net.JoinHostPort(ip.String(), port))
				outcomes <- outcome{ip, conn, err}
			}()
			begun, result.ip, next = begun+1, ip, time.After(headStart)
		}
		if ended == begun {
			return result
		}
		select {
		case <-next:
		case o := <-outcomes:
			ended++
			switch {
			case o.err == nil && result.conn == nil:
				result = o
				cancel()
			case o.err == nil:
				_ = o.conn.Close() // Nothing was sent on it.
			case result.conn == nil:
				result.err = o.err
			}
		}
	}
}
