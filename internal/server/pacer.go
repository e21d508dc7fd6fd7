package server

import (
	"time"

	"github.com/shardline/shardline/internal/protocol/wire"
)

const (
	// largeReply is the size of tuples from which a reply is paced, and its bytes are shared.
	largeReply = unreadWhenCrowded
	// pacedAhead is how much a small reply may find ahead of it on the way to the sockets.
	pacedAhead = 8 << 20
	pacerPoll  = time.Millisecond
)

// pacer holds large replies back until the sockets have room, oldest first. One tuple that
// wakes thousands of readers is gigabytes of replies, but here it is held once.
// Small replies pass, so the node goes on answering pings and other work.
type pacer struct {
	queue []pacedReply
	// sharers counts the queued replies that point at each run of tuples, and bytes is those runs' size.
	sharers map[*byte]int
	bytes   int64
	timer   *time.Timer
}

type pacedReply struct {
	client *client
	reply  wire.Reply
}

// add reports false if r would make the pacer hold more than limit.
func (p *pacer) add(c *client, r *wire.Reply, limit int64) bool {
	size := int64(len(r.Tuples))
	if p.sharers[&r.Tuples[0]] == 0 {
		if p.bytes+size > limit {
			return false
		}
		p.bytes += size
	}
	p.sharers[&r.Tuples[0]]++
	p.queue, c.paced = append(p.queue, pacedReply{c, *r}), c.paced+size
	return true
}

func (p *pacer) next() pacedReply {
	first := p.queue[0]
	p.queue[0], p.queue = pacedReply{}, p.queue[1:]
	tuples := first.reply.Tuples
	first.client.paced -= int64(len(tuples))
	p.sharers[&tuples[0]]--
	if p.sharers[&tuples[0]] == 0 {
		delete(p.sharers, &tuples[0])
		p.bytes -= int64(len(tuples))
	}
	return first
}

// hasRoom reports whether a large reply may be staged. It lets over half of the budget
// fill, because only then are clients that have stopped reading closed quickly.
func (cs *clients) hasRoom() bool {
	var staged, unwritten int64
	for _, w := range cs.writers {
		_, bytes := w.Staged()
		staged, unwritten = staged+int64(bytes), unwritten+w.Unwritten()
	}
	return staged+unwritten < pacedAhead && staged+cs.unsent.Used() < cs.unsent.Limit/4*3
}

// sendLarge reports false if there is no room for r, even to wait.
func (cs *clients) sendLarge(c *client, r *wire.Reply) bool {
	if len(cs.pacer.queue) > 0 || !cs.hasRoom() {
		return cs.pacer.add(c, r, cs.unsent.Limit/2)
	}
	c.stageLarge(r)
	return true
}

func (cs *clients) stagePaced() {
	p := &cs.pacer
	for len(p.queue) > 0 && (p.queue[0].client.ended || cs.hasRoom()) {
		if next := p.next(); !next.client.ended {
			next.client.stageLarge(&next.reply)
		}
	}
	if len(p.queue) > 0 {
		p.timer.Reset(pacerPoll)
	}
}

func (c *client) stageLarge(r *wire.Reply) {
	c.writer.Stage(c.conn.Conn, r.AppendHead)
	c.writer.StageOwn(c.conn.Conn, r.Tuples)
}
