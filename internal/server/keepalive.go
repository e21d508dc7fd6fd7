package server

import (
	"time"

	"github.com/shardline/shardline/internal/protocol/wire"
)

// A balancer closes a connection that is quiet for long. A client with something at stake pings, but
// cannot while it is stopped, or while native code holds Python's lock. The node then speaks unasked.

const (
	// keepAliveGap is longer than the gap between a working client's pings, so such a client gets no keep-alives.
	keepAliveGap   = 4500 * time.Millisecond
	keepAliveSweep = 500 * time.Millisecond
	// readerWatchGap is well under the shortest time in which the kernel gives up on a full socket.
	readerWatchGap = 1500 * time.Millisecond
	// maxKeepAlives in a row fit the socket of a client that does not read.
	maxKeepAlives = 1000
)

// sendKeepAlives sends a frame with seq 0 to each quiet client that holds a claim or awaits a reply.
func (cs *clients) sendKeepAlives() {
	now := cs.loop.Now()
	if now-cs.sweptAt < keepAliveSweep {
		return
	}
	cs.sweptAt = now
	for c := range cs.all {
		c.awaitReader(now)
		if now-c.sentAt < keepAliveGap || c.ended {
			continue
		}
		if c.keepAlives < maxKeepAlives && (c.unanswered > 0 || c.gateway.HoldsClaims()) {
			c.keepAlive(now)
		} else {
			c.allowForSilence(0)
		}
	}
}

// awaitReader keeps a client that holds a claim connected while it reads nothing, as in native code.
func (c *client) awaitReader(now time.Duration) {
	if now-c.watchedAt >= readerWatchGap {
		c.watchedAt = now
		c.conn.AwaitReader(!c.ended && c.gateway.HoldsClaims())
	}
}

func (c *client) keepAlive(now time.Duration) {
	c.allowForSilence(keepAliveGap)
	c.sentAt = now
	c.keepAlives++
	c.writer.Stage(c.conn.Conn, func(dst []byte) []byte { return wire.AppendFrame(dst, &wire.Reply{}) })
}

// noteReply ends a run of keep-alives.
func (c *client) noteReply() {
	c.sentAt, c.keepAlives = c.clients.loop.Now(), 0
	c.allowForSilence(0)
}

// allowForSilence shortens the wait for an acknowledgement by the silence that comes before each frame.
// The kernel starts that wait at the frame, so keep-alives would otherwise delay finding a machine gone.
func (c *client) allowForSilence(silence time.Duration) {
	if c.silence != silence {
		c.silence = silence
		c.conn.LimitRetransmissionAfter(silence)
	}
}
