package session

import (
	"bufio"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/protocol/wire"
)

const (
	// readBufferBytes is small because one process may hold 60,000 sessions. Larger
	// frames are read straight into their own memory.
	readBufferBytes = 1024
	// inlineBytes is the most that a caller writes itself. More might block it past
	// the end of its context.
	inlineBytes = 16 << 10
)

// sendBuffers are shared by all sessions, since each needs one only while it writes.
var sendBuffers = sync.Pool{New: func() any { return new([]byte) }}

// connection is one socket to one node. The session's lock guards all but the
// socket, the reader and heardAt.
type connection struct {
	// lostEarly are the claims whose loss the node has told of before the reply that brings them.
	lostEarly map[wire.ClaimID]bool

	addr   string
	socket net.Conn
	// raw is the socket beneath TLS. Closing it never waits for the peer.
	raw    net.Conn
	reader *bufio.Reader
	// queued holds frames that are not yet written, or is nil.
	queued  *[]byte
	writing bool
	// token is the hello's. Only the reader uses hasReread, which is set once the node has refused that token.
	token     string
	hasReread bool
	// isLeftOpen is explained in left_open.go.
	isLeftOpen bool
	// adoptedAt is when the session began to use the connection.
	adoptedAt time.Duration
	// quickestReply is the least time that a request has taken, or 0 before the first.
	quickestReply time.Duration
	// heardAt is when the node last sent anything.
	heardAt atomic.Int64
	lists   claimLists
	watchdog
}

func (c *connection) Read(p []byte) (int, error) {
	n, err := c.socket.Read(p)
	if n > 0 {
		c.heardAt.Store(int64(now()))
	}
	return n, err
}

func (c *connection) queue(request *wire.Request) {
	if c.queued == nil {
		c.queued = sendBuffers.Get().(*[]byte)
	}
	before := len(*c.queued)
	*c.queued = wire.AppendFrame(*c.queued, request)
	c.unansweredBytes += len(*c.queued) - before
}

// startWriting takes the queued frames, unless somebody else is writing and will.
func (c *connection) startWriting() *[]byte {
	if c == nil || c.writing || c.queued == nil {
		return nil
	}
	frames := c.queued
	c.queued, c.writing = nil, true
	return frames
}

// unlockAndFlush writes what is queued on the calling goroutine, which saves a
// hand-off. Concurrent callers' requests share the next write.
func (s *Session) unlockAndFlush() {
	conn := s.conn
	frames := conn.startWriting()
	s.mu.Unlock()
	switch {
	case frames == nil:
	case len(*frames) > inlineBytes:
		go s.writeAll(conn, frames)
	default:
		if more := s.write(conn, frames); more != nil {
			go s.writeAll(conn, more)
		}
	}
}

// unlockAndFlushLater is unlockAndFlush for goroutines that must not block.
func (s *Session) unlockAndFlushLater() {
	conn := s.conn
	frames := conn.startWriting()
	s.mu.Unlock()
	if frames != nil {
		go s.writeAll(conn, frames)
	}
}

func (s *Session) writeAll(conn *connection, frames *[]byte) {
	for frames != nil {
		frames = s.write(conn, frames)
	}
}

// write sends frames and returns those queued meanwhile, which the caller must write.
func (s *Session) write(conn *connection, frames *[]byte) (more *[]byte) {
	_, err := conn.socket.Write(*frames)
	*frames = (*frames)[:0]
	sendBuffers.Put(frames)
	if err != nil {
		s.drop(conn, err)
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	conn.writing = false
	return conn.startWriting()
}

// drop closes conn, unless it is left open. Its reader then fails and reconnects.
func (s *Session) drop(conn *connection, why error) {
	s.mu.Lock()
	if s.conn == conn {
		s.conn, s.unreachable = nil, why
		s.hint.attempt = nil
		conn.timer.Stop()
		conn.isLeftOpen = errors.Is(why, errSilent) && len(s.claims) > 0 && s.leaveOpen(conn.raw)
	}
	isLeftOpen := conn.isLeftOpen
	s.mu.Unlock()
	if !isLeftOpen {
		_ = conn.raw.Close() // it may be closed already
	}
}

var epoch = time.Now()

// now reads the monotonic clock.
func now() time.Duration { return time.Since(epoch) }
