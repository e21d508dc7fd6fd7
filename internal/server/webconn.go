package server

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// hangUpPoll is how often a connection is looked at while net/http does not read it.
const hangUpPoll = 250 * time.Millisecond

// webConn is an HTTP caller's connection.
type webConn struct {
	net.Conn
	// input puts back the bytes that the listener read.
	input   io.Reader
	visitor *visitor
	refusal *errcode.Error

	reading, hasHadRequest atomic.Bool
	// hasWriteDeadline is set while a handler's own deadline is in force.
	hasWriteDeadline atomic.Bool
}

func (c *webConn) Read(p []byte) (int, error) {
	c.reading.Store(true)
	defer c.reading.Store(false)
	return c.input.Read(p)
}

// Write never waits without a deadline, so that no reply holds its connection for good.
func (c *webConn) Write(p []byte) (int, error) {
	if !c.hasWriteDeadline.Load() {
		_ = c.Conn.SetWriteDeadline(time.Now().Add(limits.HTTPTransfer)) // a closed connection fails below
	}
	return c.Conn.Write(p)
}

func (c *webConn) SetWriteDeadline(deadline time.Time) error {
	c.hasWriteDeadline.Store(!deadline.IsZero())
	return c.Conn.SetWriteDeadline(deadline)
}

func (c *webConn) Close() error {
	defer c.visitor.leave()
	return c.Conn.Close()
}

// requestArrivedAfter returns the port's mark from before a request, and is called once for each.
func (c *webConn) requestArrivedAfter() uint64 {
	if c.hasHadRequest.Swap(true) {
		return c.visitor.ArrivedAfter()
	}
	return c.visitor.FirstArrivedAfter()
}

// watch returns a context that also ends when the caller hangs up after sending more than its
// request. net/http notices a hang-up only until one further byte has come.
func (c *webConn) watch(parent context.Context) (ctx context.Context, stop func()) {
	ctx, hangUp := context.WithCancel(parent)
	var look func()
	look = func() {
		switch {
		case ctx.Err() != nil:
		case !c.reading.Load() && c.visitor.HasLeft():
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
