package socket

import (
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shardline/shardline/internal/sys/tcpio"
)

// A backlog must shrink by chunkBytes every stallTime, or every crowdedStallTime
// while half of the Budget is used.
const (
	chunkBytes       = 64 << 10
	stallTime        = 10 * time.Second
	crowdedStallTime = time.Second
)

// Budget counts the unsent bytes of a set of connections.
type Budget struct {
	Limit int64
	used  atomic.Int64
}

// Used is how many bytes have been released and not yet taken by the kernel.
func (b *Budget) Used() int64 { return b.used.Load() }

// transport is the bytes on the wire, beneath TLS.
//
// A Poller takes the descriptor away from Go's runtime. Only that Poller closes it,
// holding mu, so no goroutine can use a number that the kernel has given out again.
// Close merely shuts the socket down, which the Poller then sees.
type transport struct {
	net.Conn
	inbound     []byte // read from the socket and not yet by TLS
	beforeWrite func()
	budget      *Budget // nil while writes block
	// writtenEarly is how many bytes of the next write have been sent.
	writtenEarly int
	// These serve arrivals.go.
	queue       atomic.Pointer[queue]
	openedAfter uint64

	closed       atomic.Bool
	endedBy      atomic.Uint32 // see ending.go
	isPaused     atomic.Bool
	backlogBytes atomic.Int64
	awaitsReader atomic.Bool // see Conn.AwaitReader

	mu       sync.Mutex
	resumed  sync.Cond
	polled   *polled         // set once a Poller has the descriptor
	raw      syscall.RawConn // nil for a pipe
	pauses   int
	backlog  [][]byte
	draining bool
	ending   bool
	// gathered is what has been written since gatherIn, if gathering is set.
	gathering bool
	gathered  []byte
}

func (t *transport) init(conn net.Conn) {
	t.Conn, t.resumed.L = tcpio.Wrap(conn), &t.mu
	if socket, ok := conn.(syscall.Conn); ok {
		t.raw, _ = socket.SyscallConn() // without it, every write takes the slow path
	}
}

// control calls f with the descriptor, whoever has it, unless the connection is closed or has none.
func (t *transport) control(f func(fd uintptr)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case t.closed.Load():
	case t.polled != nil:
		t.polled.control(f)
	case t.raw != nil:
		_ = t.raw.Control(f) // It fails only on a closed connection.
	}
}

// Read reports a temporary error, which TLS survives, when a Poller has given it
// nothing more.
func (t *transport) Read(p []byte) (int, error) {
	if len(t.inbound) > 0 {
		n := copy(p, t.inbound)
		t.inbound = t.inbound[n:]
		return n, nil
	}
	if t.polled != nil {
		return 0, syscall.EAGAIN
	}
	return t.readMarked(p)
}

func (t *transport) Write(p []byte) (int, error) {
	if t.budget == nil {
		if f := t.beforeWrite; f != nil {
			t.beforeWrite = nil
			f()
		}
		early := min(t.writtenEarly, len(p))
		t.writtenEarly -= early
		n, err := t.Conn.Write(p[early:])
		return early + n, err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.closed.Load() || t.ending {
		return 0, net.ErrClosed
	}
	if t.gathering {
		t.gathered = append(t.gathered, p...)
	} else {
		t.writeOrKeep(p)
	}
	return len(p), nil
}

// gatherIn has writes appended to buffer until writeGathered. It must come after Conn.Buffer.
func (t *transport) gatherIn(buffer []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.gathering, t.gathered = true, buffer
}

// writeGathered makes one write of those since gatherIn, and gives the buffer back.
func (t *transport) writeGathered() (buffer []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	buffer, t.gathering, t.gathered = t.gathered, false, nil
	if len(buffer) > 0 && !t.closed.Load() {
		t.writeOrKeep(buffer)
	}
	return buffer
}

// writeOrKeep copies to the backlog what the kernel does not take at once. It needs mu.
func (t *transport) writeOrKeep(p []byte) {
	rest := p
	if !t.draining {
		rest = p[t.writeNow(p):]
		if len(rest) == 0 {
			return
		}
		t.draining = true
		go t.drain()
	}
	t.countBacklog(len(rest))
	for chunk := range slices.Chunk(rest, chunkBytes) {
		if last := len(t.backlog) - 1; last >= 0 && len(t.backlog[last])+len(chunk) <= chunkBytes {
			t.backlog[last] = append(t.backlog[last], chunk...)
		} else {
			t.backlog = append(t.backlog, slices.Clone(chunk))
		}
	}
}

// writeNow returns how much of p the kernel took without waiting. Errors are left
// for drain to meet.
func (t *transport) writeNow(p []byte) (n int) {
	var errno syscall.Errno
	if t.polled != nil {
		n, errno = t.polled.write(p)
	} else if t.raw != nil {
		_ = t.raw.Control(func(fd uintptr) { n, errno = tcpio.Send(fd, p) })
	}
	if errno != 0 {
		t.noteError(errno)
	}
	return n
}

func (t *transport) countBacklog(bytes int) {
	t.backlogBytes.Add(int64(bytes))
	t.budget.used.Add(int64(bytes))
}

type deadlineWriter interface {
	io.Writer
	SetWriteDeadline(time.Time) error
}

// drain writes the backlog and ends when it is empty.
func (t *transport) drain() {
	var out deadlineWriter = t.Conn
	if file := t.borrowPolled(); file != nil {
		defer func() { _ = file.Close() }()
		out = file
	}
	for chunk := t.nextChunk(); chunk != nil; chunk = t.nextChunk() {
		if !t.writeChunk(out, chunk) {
			_ = t.Close()
		}
		t.countBacklog(-len(chunk))
	}
}

// borrowPolled returns a copy of a Poller's descriptor that the runtime can wait on.
func (t *transport) borrowPolled() *os.File {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.polled == nil || t.closed.Load() {
		return nil
	}
	return t.polled.duplicate()
}

func (t *transport) writeChunk(out deadlineWriter, chunk []byte) bool {
	for stalled := crowdedStallTime; !t.closed.Load(); stalled += crowdedStallTime {
		_ = out.SetWriteDeadline(time.Now().Add(crowdedStallTime)) // Write reports the same failures
		n, err := out.Write(chunk)
		if t.noteError(err); !os.IsTimeout(err) {
			return err == nil
		}
		chunk = chunk[n:]
		if stalled >= stallTime && !t.awaitsReader.Load() || t.budget.Used() > t.budget.Limit/2 {
			break
		}
	}
	return false
}

func (t *transport) nextChunk() []byte {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.backlog) == 0 {
		t.backlog, t.draining = nil, false
		if t.ending {
			t.linger()
		}
		return nil
	}
	chunk := t.backlog[0]
	t.backlog[0], t.backlog = nil, t.backlog[1:]
	return chunk
}

// end closes the connection once the other side has had its backlog.
func (t *transport) end() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.ending && !t.draining {
		t.linger()
	}
	t.ending = true
}

// linger closes the sending half first. Closing both while input is unread would
// reset the connection, and the other side could lose what it was last sent.
func (t *transport) linger() {
	half, canHalfClose := t.Conn.(interface{ CloseWrite() error })
	switch {
	case t.closed.Load():
		return
	case t.polled != nil:
		t.polled.shutdown(syscall.SHUT_WR)
	case canHalfClose:
		_ = half.CloseWrite()
	default:
		_ = t.Conn.Close()
	}
	time.AfterFunc(lingerTime, func() { _ = t.Close() })
}

func (t *transport) Close() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.closed.Swap(true) {
		return nil
	}
	t.endedBy.CompareAndSwap(stillOpen, givenUp)
	t.resumed.Broadcast()
	if t.polled == nil {
		return t.Conn.Close()
	}
	t.polled.shutdown(syscall.SHUT_RDWR)
	t.polled.watch(true)
	return nil
}

func (t *transport) addPauses(n int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.pauses += n
	t.isPaused.Store(t.pauses > 0)
	t.resumed.Broadcast()
	if t.polled != nil && !t.closed.Load() {
		t.polled.watch(t.pauses == 0)
	}
}

// awaitResume reports whether the connection is still open.
func (t *transport) awaitResume() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	for t.pauses > 0 && !t.closed.Load() {
		t.resumed.Wait()
	}
	return !t.closed.Load()
}
