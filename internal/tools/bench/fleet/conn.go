package fleet

import (
	"bytes"
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/sys/pace"
)

const (
	// Downloads take turns on a link with one packet each. A connection has at most windowPackets under way in each direction.
	packetBytes, windowPackets = 16 << 10, 256
	// timerSlack is how early a download queues its next packet, so that a late timer does not leave the link idle.
	timerSlack = 5 * time.Millisecond
)

type packet struct {
	data []byte
	// err ends the stream.
	err error
	due time.Time
}

// slowConn is a connection over a line.
type slowConn struct {
	net.Conn
	line *line
	// open ends with Close.
	open    context.Context
	close   context.CancelFunc
	in, out chan packet
	// unread is what Read has left of a packet.
	unread packet
}

func newSlowConn(socket *net.TCPConn, l *line) *slowConn {
	c := &slowConn{Conn: socket, line: l, in: make(chan packet, windowPackets), out: make(chan packet, windowPackets)}
	c.open, c.close = context.WithCancel(context.Background())
	context.AfterFunc(c.open, func() { l.hangUp(socket) })
	go c.readSocket()
	go c.writeSocket()
	return c
}

func (c *slowConn) Close() error {
	c.close()
	return nil
}

// SetDeadline is refused, so the library closes a connection that it would otherwise leave open.
func (*slowConn) SetDeadline(time.Time) error { return errors.ErrUnsupported }

func (c *slowConn) Read(p []byte) (int, error) {
	if len(c.unread.data) == 0 && c.unread.err == nil {
		c.unread = c.receive(c.in)
	}
	n := copy(p, c.unread.data)
	c.unread.data = c.unread.data[n:]
	return n, c.unread.err
}

func (c *slowConn) Write(p []byte) (int, error) {
	for data := range slices.Chunk(p, packetBytes) {
		if _, ok := c.send(c.out, &c.line.up, data, nil); !ok {
			return 0, net.ErrClosed
		}
	}
	return len(p), nil
}

func (c *slowConn) readSocket() {
	buffer := make([]byte, packetBytes)
	for {
		n, err := c.Conn.Read(buffer)
		if queued, ok := c.send(c.in, &c.line.down, buffer[:n], err); !ok || err != nil || !c.sleep(queued-timerSlack) {
			return
		}
	}
}

func (c *slowConn) writeSocket() {
	for p := c.receive(c.out); p.err == nil; p = c.receive(c.out) {
		_, _ = c.Conn.Write(p.data) // the reader meets the same error
	}
}

// send puts a copy of data on the link, and returns how long it has to queue there.
func (c *slowConn) send(way chan<- packet, neck *bottleneck, data []byte, err error) (queued time.Duration, ok bool) {
	now := time.Now()
	queued = neck.pass(now, len(data))
	select {
	case way <- packet{bytes.Clone(data), err, now.Add(queued + c.line.oneWay)}:
		return queued, c.open.Err() == nil
	case <-c.open.Done():
		return 0, false
	}
}

// receive returns the next packet once it has crossed the link.
func (c *slowConn) receive(way <-chan packet) packet {
	select {
	case p := <-way:
		if c.sleep(time.Until(p.due)) && c.line.await(c.open) {
			return p
		}
	case <-c.open.Done():
	}
	return packet{err: net.ErrClosed}
}

func (c *slowConn) sleep(d time.Duration) bool { return d <= 0 || pace.Sleep(c.open, d) }
