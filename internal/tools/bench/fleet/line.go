package fleet

import (
	"cmp"
	"context"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/sys/deaf"
	"github.com/shardline/shardline/internal/sys/pace"
)

// dialTimeout is that of the library's own dialer.
const dialTimeout = 3250 * time.Millisecond

// line is one machine's end of a link. While it is cut, nothing passes: no data, no acknowledgement and no hang-up.
type line struct {
	*link
	loopback net.Addr
	// mayBeCut is false if the machine can have plain sockets, which cost the load generator less.
	mayBeCut bool
	fail     func(error)

	mu sync.Mutex
	// mended is closed unless the line is cut. cuts counts the reasons for that.
	mended chan struct{}
	cuts   int
	// sockets says of each open one whether the machine has hung up.
	sockets map[*net.TCPConn]bool
}

func newLine(l *link, machine int, mayBeCut bool, fail func(error)) *line {
	// Each machine has an address of its own, so that a storm of connections does not use up one's ports.
	addr := &net.TCPAddr{IP: net.IPv4(127, byte(1+machine>>15), byte(machine>>7), byte(1+machine%128))}
	mended := make(chan struct{})
	close(mended)
	return &line{
		link: l, loopback: addr, mayBeCut: mayBeCut, fail: fail,
		mended: mended, sockets: map[*net.TCPConn]bool{},
	}
}

func (l *line) dial(ctx context.Context, addr string) (net.Conn, error) {
	// On a cut line the kernel tries again after one second and after three, and the library's own dialer gives up before the next try.
	staysCut := func(wait time.Duration) bool { return !pace.Sleep(ctx, wait) || l.isCut() }
	if l.isCut() && staysCut(time.Second) && staysCut(2*time.Second) {
		pace.Sleep(ctx, dialTimeout-3*time.Second)
		return nil, cmp.Or(ctx.Err(), context.DeadlineExceeded)
	}
	if l.oneWay > 0 && !pace.Sleep(ctx, 2*l.oneWay) {
		return nil, ctx.Err()
	}
	dialer := net.Dialer{KeepAlive: -1, Timeout: dialTimeout}
	if strings.HasPrefix(addr, "127.") {
		dialer.LocalAddr = l.loopback
	}
	conn, err := dialer.DialContext(ctx, "tcp4", addr)
	if err != nil || !l.mayBeCut && !l.isSlow() {
		return conn, err
	}
	socket := conn.(*net.TCPConn)
	l.change(func() { l.sockets[socket] = false })
	return newSlowConn(socket, l), nil
}

func (l *line) isCut() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.cuts > 0
}

func (l *line) hangUp(socket *net.TCPConn) {
	l.change(func() {
		if _, isOpen := l.sockets[socket]; isOpen {
			l.sockets[socket] = true
		}
	})
}

func (l *line) cut() {
	l.change(func() {
		if l.cuts++; l.cuts == 1 {
			l.mended = make(chan struct{})
		}
	})
}

// sever cuts the line for good, but lets the peers hear that its sockets are closed.
func (l *line) sever() {
	l.cut()
	l.change(func() {
		for socket := range l.sockets {
			_ = socket.Close() // nobody waits for what it may lose
		}
		clear(l.sockets)
	})
}

func (l *line) mend() {
	l.change(func() {
		if l.cuts--; l.cuts == 0 {
			close(l.mended)
		}
	})
}

// change applies an event, and makes the sockets follow it.
func (l *line) change(event func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	event()
	for socket, hasHungUp := range l.sockets {
		if err := deaf.Set(socket, l.cuts > 0); err != nil {
			l.fail(err)
		}
		if hasHungUp && l.cuts == 0 {
			_ = socket.Close() // nobody waits for what it may lose
			delete(l.sockets, socket)
		}
	}
}

// await waits while the line is cut. It reports false if ctx ends first.
func (l *line) await(ctx context.Context) bool {
	l.mu.Lock()
	mended := l.mended
	l.mu.Unlock()
	select {
	case <-mended:
		return true
	case <-ctx.Done():
		return false
	}
}
