package socket

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Arrivals orders input against a series of marks, without a clock. Input is after a mark if its socket was
// found empty when that mark had been set. Input that has waited there since before keeps an earlier mark.
// A busy port may never be empty, so there a mark also takes its place behind the connections that wait.
type Arrivals struct {
	latest atomic.Uint64
	queues sync.Map // of *queue
}

// Mark sets the latest mark, and returns when each empty socket has it. The others get it once they have been read.
func (p *Port) Mark(mark uint64) {
	if p.latest.Swap(mark) == mark {
		return
	}
	_ = p.queue.raw.Control(func(fd uintptr) { p.queue.markBacklog(fd, mark) }) // A closed socket needs no mark.
	for key := range p.queues.Range {
		q := key.(*queue)
		_ = q.raw.Control(func(fd uintptr) { q.look(fd) })
	}
}

// queue is the input that the kernel holds for one reader: a connection's bytes, or a port's connections.
type queue struct {
	arrivals *Arrivals
	raw      syscall.RawConn

	// placing keeps the reader from taking more while a mark is placed.
	placing sync.Mutex

	mu sync.Mutex
	// mark is before all the input that has not been taken.
	mark uint64
	// isTaking is set while the reader may have input that has left the kernel.
	isTaking bool
	// taken is the mark of the input that was taken last.
	taken atomic.Uint64
	// takings counts the times that input was taken, and placed are the marks among a port's connections, in order.
	takings uint64
	placed  []placedMark
}

// placedMark is before all the connections that are accepted after this many.
type placedMark struct{ mark, after uint64 }

// markBacklog places a mark behind the connections that have come so far. The count would not show whether it includes
// one that is being accepted, so it waits for that. An accept cannot block while there are connections.
func (q *queue) markBacklog(fd uintptr, mark uint64) {
	q.placing.Lock()
	defer q.placing.Unlock()
	for !q.placeMark(fd, mark) {
		time.Sleep(acceptTime)
	}
}

// acceptTime is about how long an accept takes.
const acceptTime = 20 * time.Microsecond

func (q *queue) placeMark(fd uintptr, mark uint64) (isDone bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch count, isKnown := backlog(fd); {
	case !isKnown:
	case !q.isTaking:
		q.placed = append(q.placed, placedMark{mark, q.takings + count})
	case count == 0:
		q.placed = append(q.placed, placedMark{mark, q.takings + 1})
	default:
		return false
	}
	q.passMarks()
	return true
}

func (q *queue) passMarks() {
	for len(q.placed) > 0 && q.placed[0].after <= q.takings {
		q.mark, q.placed = q.placed[0].mark, q.placed[1:]
	}
}

func (a *Arrivals) follow(raw syscall.RawConn, mark uint64) *queue {
	q := &queue{arrivals: a, raw: raw, mark: mark}
	q.taken.Store(mark)
	a.queues.Store(q, nil)
	return q
}

func (q *queue) look(fd uintptr) (hasInput bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	latest := q.arrivals.latest.Load() // before the poll, or input could slip in between
	ready, err := 0, error(unix.EINTR)
	for errors.Is(err, unix.EINTR) {
		ready, err = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
	}
	if hasInput = ready != 0; !hasInput && !q.isTaking {
		q.mark, q.placed = latest, nil
	}
	return hasInput
}

// await returns when there is input, or the taking of it will fail at once. The reader then takes some, and calls took.
func (q *queue) await() {
	_ = q.raw.Read(q.look) // The reader meets the same failure.
	q.placing.Lock()
	defer q.placing.Unlock()
	q.mu.Lock()
	defer q.mu.Unlock()
	q.isTaking = true
}

func (q *queue) took(hasSome bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.isTaking = false; hasSome {
		q.taken.Store(q.mark)
		q.takings++
	}
	q.passMarks()
}

// Port is a listener whose connections know the marks that their input came after.
type Port struct {
	*net.TCPListener
	Arrivals
	// file is a second descriptor, since a listener's own cannot be waited on without accepting.
	file  *os.File
	queue *queue
}

// NewPort takes a listener over. Whatever arrives there is after the first mark.
func NewPort(listener *net.TCPListener, first uint64) (*Port, error) {
	file, err := listener.File()
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	raw, _ := file.SyscallConn() // The file is not nil.
	p := &Port{TCPListener: listener, file: file}
	p.latest.Store(first)
	p.queue = p.follow(raw, first)
	return p, nil
}

// MarkFromStart sets a mark that is known to be older than the port. It must come before any Accept.
func (p *Port) MarkFromStart(mark uint64) {
	p.Mark(mark)
	p.queue.mu.Lock()
	defer p.queue.mu.Unlock()
	p.queue.mark, p.queue.placed = mark, nil
}

// Accept returns the next connection. Two calls may not overlap.
func (p *Port) Accept() (net.Conn, error) {
	p.queue.await()
	conn, err := p.TCPListener.Accept()
	p.queue.took(err == nil)
	return conn, err
}

// Follow keeps track of the marks of the connection that was accepted last, until it calls ForgetArrivals.
func (p *Port) Follow(c *Conn) {
	c.transport.openedAfter = p.queue.taken.Load()
	c.transport.queue.Store(p.follow(c.transport.raw, c.transport.openedAfter))
}

// SetDeadline bounds Accept.
func (p *Port) SetDeadline(deadline time.Time) error {
	return errors.Join(p.TCPListener.SetDeadline(deadline), p.file.SetDeadline(deadline))
}

// Close stops listening.
func (p *Port) Close() error { return errors.Join(p.TCPListener.Close(), p.file.Close()) }

// ArrivedAfter returns a mark that was set before the last bytes that were read had come. If the other side has hung up,
// its system may have gone on sending them since, so they only count as later than the connection's start.
func (c *Conn) ArrivedAfter() uint64 {
	t := &c.transport
	if q := t.queue.Load(); q != nil {
		if mark := q.taken.Load(); mark == t.openedAfter || !c.HungUp() {
			return mark
		}
	}
	return t.openedAfter
}

// FirstArrivedAfter is ArrivedAfter for a connection's first request. With TLS, that may have waited at its sender for the handshake.
func (c *Conn) FirstArrivedAfter() uint64 {
	if c.secure != nil {
		return c.transport.openedAfter
	}
	return c.ArrivedAfter()
}

// ForgetArrivals ends Follow.
func (c *Conn) ForgetArrivals() {
	if q := c.transport.queue.Swap(nil); q != nil {
		q.arrivals.queues.Delete(q)
	}
}

// readMarked reads the socket itself.
func (t *transport) readMarked(p []byte) (int, error) {
	q := t.queue.Load()
	if q == nil {
		return t.Conn.Read(p)
	}
	q.await()
	n, err := t.Conn.Read(p)
	q.took(n > 0)
	return n, err
}
