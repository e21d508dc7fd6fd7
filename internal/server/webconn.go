package server

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
	"github.com/shardline/shardline/internal/server/socket"
	"github.com/shardline/shardline/internal/sys/pace"
)

const (
	// hangUpPoll is how often a connection is looked at while net/http does not read it.
	hangUpPoll = 250 * time.Millisecond
	// A caller that has sent nothing for doubtAfter must show that it is there before it is sent what it took.
	doubtAfter = 20 * time.Millisecond
	// The wait for an acknowledgement looks at once, and then ever more seldom.
	firstAckPoll, lastAckPoll = 50 * time.Microsecond, 10 * time.Millisecond
)

// replyStart is how every reply begins. It is in two pieces, since Linux acknowledges
// a second small segment at once, and may put off the first for 40 ms.
var replyStart = [...]string{"HTTP", "/1."}

// webConn is an HTTP caller's connection.
type webConn struct {
	net.Conn
	// input puts back the bytes that the listener read.
	input   io.Reader
	visitor *visitor
	refusal *errcode.Error

	reading atomic.Bool
	readAt  atomic.Pointer[time.Time]
	// hasWriteDeadline is set while a handler's own deadline is in force.
	hasWriteDeadline atomic.Bool
	// sentAhead is how much of the next reply isThere has sent.
	sentAhead int
}

func (c *webConn) Read(p []byte) (int, error) {
	c.reading.Store(true)
	defer c.reading.Store(false)
	n, err := c.input.Read(p)
	if n > 0 {
		c.readAt.Store(new(time.Now()))
	}
	return n, err
}

// Write never waits without a deadline, so that no reply holds its connection for good.
func (c *webConn) Write(p []byte) (int, error) {
	if !c.hasWriteDeadline.Load() {
		_ = c.Conn.SetWriteDeadline(time.Now().Add(limits.HTTPTransfer)) // a closed connection fails below
	}
	skipped := min(c.sentAhead, len(p))
	c.sentAhead -= skipped
	n, err := c.Conn.Write(p[skipped:])
	return skipped + n, err
}

func (c *webConn) SetWriteDeadline(deadline time.Time) error {
	c.hasWriteDeadline.Store(!deadline.IsZero())
	return c.Conn.SetWriteDeadline(deadline)
}

func (c *webConn) Close() error {
	defer c.visitor.leave()
	return c.Conn.Close()
}

// watch returns a context that also ends when the caller hangs up after sending more than its
// request. net/http notices a hang-up only until one further byte has come.
func (c *webConn) watch(parent context.Context) (ctx context.Context, stop func()) {
	ctx, hangUp := context.WithCancel(parent)
	var look func()
	look = func() {
		switch {
		case ctx.Err() != nil:
		case !c.reading.Load() && c.visitor.Remote().Left:
			hangUp()
		default:
			time.AfterFunc(hangUpPoll, look)
		}
	}
	first := time.AfterFunc(hangUpPoll, look)
	return ctx, func() {
		first.Stop()
		hangUp()
	}
}

// isThere reports whether the caller is still there to get a reply, of which nothing has been written.
//
// A machine that has died says nothing, and a write to it succeeds. So a caller that has been silent is first
// sent the bytes with which any reply starts, and its machine must acknowledge them. If it does not, it has
// surely not got the tuples, and they can go back with no risk of doubling them.
func (c *webConn) isThere(ctx context.Context) bool {
	silence := max(time.Since(*c.readAt.Load()), c.visitor.Silence())
	if remote := c.visitor.Remote(); remote.Left || silence < doubtAfter {
		return !remote.Left
	}
	deadline := time.Now().Add(socket.VanishedAfter)
	_ = c.Conn.SetWriteDeadline(deadline) // a closed connection fails below
	for _, piece := range replyStart {
		if _, err := io.WriteString(c.Conn, piece); err != nil {
			c.visitor.Close()
			return false
		}
		c.sentAhead += len(piece)
	}
	for pause := firstAckPoll; time.Now().Before(deadline); pause = min(2*pause, lastAckPoll) {
		if remote := c.visitor.Remote(); remote.Left || !remote.Behind {
			return !remote.Left
		}
		if !pace.Sleep(ctx, pause) {
			return false
		}
	}
	c.visitor.Close()
	return false
}
