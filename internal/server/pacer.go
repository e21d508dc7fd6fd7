package server

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/protocol/wire"
)

const (
	// largeReply is the size of tuples from which a reply is paced, and its bytes are shared.
	largeReply = unreadWhenCrowded
	// pacedAhead is how much a small reply may find ahead of it on the way to the sockets.
	pacedAhead = 8 << 20
	pacerPoll  = time.Millisecond
	// A client that is owed much is hung up on once it has read nothing for stalledAfter, if it is in another's way.
	stalledAfter = time.Second
	// Requests whose replies were dropped are asked for again at this many bytes of replies a second.
	askAgainRate = 256 << 20
)

// pacer holds large replies back until their sockets have room. Clients take turns, and each gets
// its oldest first. One tuple that wakes thousands of readers is gigabytes of replies, but here it is held once.
// Small replies pass, so the node goes on answering pings and other work.
//
// If different replies fill its memory, it drops further ones, and later asks their clients to repeat
// those requests. A shard answers the repeat of a take from its record.
type pacer struct {
	// owed are the clients that have replies here, in the order in which they go next.
	owed []*client
	// isShort says that some of them wait only for room that all share.
	isShort bool
	// hasRefused says that a reply has found no room in this turn, and its client is not among those.
	hasRefused bool
	// sharers counts the queued replies that point at each run of tuples, and bytes is those runs' size.
	sharers    map[*byte]int
	bytes      int64
	askAgainAt time.Duration
	timer      *time.Timer
}

// debt is what the pacer has for one client.
type debt struct {
	replies []pacedReply
	// backlog is how much its socket had refused at progressAt, which is when that last changed.
	backlog    int64
	progressAt time.Duration
}

type pacedReply struct {
	reply wire.Reply
	// dropped is the size of the tuples, if the reply only asks for the request again.
	dropped int
}

// add reports false if r would make the pacer hold more than limit, and its client cannot repeat the request.
func (p *pacer) add(c *client, r *wire.Reply, limit int64) bool {
	size, run, paced := int64(len(r.Tuples)), &r.Tuples[0], pacedReply{reply: *r}
	switch {
	case p.sharers[run] > 0 || p.bytes+size <= limit:
		if p.sharers[run] == 0 {
			p.bytes += size
		}
		p.sharers[run]++
		c.paced += size
	case c.resends:
		paced = pacedReply{wire.Reply{Slot: r.Slot, Seq: r.Seq, ClusterVersion: r.ClusterVersion, Again: true}, len(r.Tuples)}
	default:
		p.hasRefused = true
		return false
	}
	if len(c.debt.replies) == 0 {
		p.owed, c.debt.progressAt = append(p.owed, c), c.clients.pacerTime()
	}
	c.debt.replies = append(c.debt.replies, paced)
	return true
}

func (p *pacer) next(c *client) pacedReply {
	first := c.debt.replies[0]
	c.debt.replies[0], c.debt.replies = pacedReply{}, c.debt.replies[1:]
	if tuples := first.reply.Tuples; first.dropped == 0 {
		c.paced -= int64(len(tuples))
		p.sharers[&tuples[0]]--
		if p.sharers[&tuples[0]] == 0 {
			delete(p.sharers, &tuples[0])
			p.bytes -= int64(len(tuples))
		}
	}
	return first
}

// pacerTime is the clock itself. The loop's time is that of the turn's start, and the disk may since have taken seconds.
func (cs *clients) pacerTime() time.Duration { return time.Since(cs.loop.started) }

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

// isReady reports whether the client has read enough to be sent a large reply. The sessions of HTTP
// read at once, so for them it is the callers who must have.
func (c *client) isReady() bool {
	cs := c.clients
	if !c.resends { // It loses what the pacer has for it at a hang-up, so only client.send limits its socket.
		return true
	}
	return c.conn.Unsent() < min(unreadToHold, cs.unsent.Limit/32) && (!c.conn.inProcess || cs.webReplies.HasRoom())
}

// sendLarge reports false if there is no room for r, even to wait.
func (cs *clients) sendLarge(c *client, r *wire.Reply) bool {
	if len(c.debt.replies) > 0 || cs.pacer.isShort || !c.isReady() || !cs.hasRoom() {
		return cs.pacer.add(c, r, cs.unsent.Limit/2)
	}
	c.stageLarge(r)
	return true
}

func (cs *clients) stagePaced() {
	p := &cs.pacer
	defer func() { p.hasRefused = false }()
	p.isShort = false
	if len(p.owed) == 0 {
		return
	}
	now := cs.pacerTime()
	for served := true; served && !p.isShort; {
		served = false
		for range len(p.owed) {
			c := p.owed[0]
			if !c.ended && !cs.hasRoom() {
				p.isShort = true
				break
			}
			served = cs.payOnce(c, now) || served
			p.owed[0], p.owed = nil, p.owed[1:]
			if len(c.debt.replies) > 0 {
				p.owed = append(p.owed, c)
			}
		}
	}
	if p.isShort {
		p.owed = slices.DeleteFunc(p.owed, func(c *client) bool { return cs.dropIfStalled(c, now) })
	}
	if len(p.owed) > 0 {
		p.timer.Reset(pacerPoll)
	}
}

// payOnce reports whether it has staged a reply.
func (cs *clients) payOnce(c *client, now time.Duration) bool {
	p := &cs.pacer
	if cs.dropIfStalled(c, now) || !c.isReady() || c.debt.replies[0].dropped > 0 && now < p.askAgainAt {
		return false
	}
	if next := p.next(c); next.dropped == 0 {
		c.stageLarge(&next.reply)
	} else {
		p.askAgainAt = max(p.askAgainAt, now-pacerPoll) + time.Duration(next.dropped)*time.Second/askAgainRate
		c.writer.Stage(c.conn.Conn, func(dst []byte) []byte { return wire.AppendFrame(dst, &next.reply) })
	}
	c.debt.progressAt = now
	return true
}

// dropIfStalled hangs up on a client that is owed much and reads nothing, while others need the room.
// Bytes that the node has yet to write are no sign of that. It drops the replies of any client that has ended.
func (cs *clients) dropIfStalled(c *client, now time.Duration) bool {
	d := &c.debt
	switch backlog := c.conn.Backlog(); {
	case backlog != d.backlog || backlog == 0:
		d.backlog, d.progressAt = backlog, now
	case len(cs.pacer.owed) == 1 && !cs.pacer.hasRefused:
	case now-d.progressAt >= stalledAfter && c.unread() > cs.unsent.Limit/4 && !c.ended && !c.conn.inProcess:
		cs.stats.slowReaders++
		c.hangUp()
	}
	for c.ended && len(d.replies) > 0 {
		cs.pacer.next(c)
	}
	return c.ended
}

func (c *client) stageLarge(r *wire.Reply) {
	c.writer.Stage(c.conn.Conn, r.AppendHead)
	c.writer.StageOwn(c.conn.Conn, r.Tuples)
}
