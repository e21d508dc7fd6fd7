package consensus

import (
	"slices"

	"github.com/shardline/shardline/internal/core/wal"
)

// Appends whose entries are no longer in memory queue here, by node, to be read from
// disk. Each read ends with a ping, and only a few pings may be unanswered, so a node
// that is far behind in many groups fills neither memory nor the connection.
const (
	catchupBytes = 2 << 20
	catchupPings = 3
	pongTicks    = 25
)

type catchup struct {
	node    NodeID
	queue   []queuedAppend
	reading bool
	// pings are unanswered, and have been for silent ticks.
	pings, silent int
}

type queuedAppend struct {
	r         *replica
	to        *follower
	m         message
	positions []wal.Position
}

func (h *Host) queueCatchup(r *replica, to *follower, m message) {
	positions, ok := r.log.locate(m.entries)
	if !ok || to.queued > 0 && (to.queuedIndex == m.index || len(m.entries) == 0) {
		return // Raft repeats whatever is dropped.
	}
	to.queued++
	to.queuedIndex = m.index
	c := h.catchupOf(to.Node)
	if c == nil {
		c = &catchup{node: to.Node}
		h.catchups = append(h.catchups, c)
	}
	c.queue = append(c.queue, queuedAppend{r, to, m, positions})
	h.readCatchup(c)
}

func (h *Host) catchupOf(node NodeID) *catchup {
	if i := slices.IndexFunc(h.catchups, func(c *catchup) bool { return c.node == node }); i >= 0 {
		return h.catchups[i]
	}
	return nil
}

func (h *Host) readCatchup(c *catchup) {
	if c.reading || c.pings >= catchupPings {
		return
	}
	var (
		appends   []queuedAppend
		positions []wal.Position
	)
	oldest, _ := h.log.Segments()
	for size := 0; len(c.queue) > 0 && size < catchupBytes; {
		next := c.queue[0]
		c.queue[0] = queuedAppend{}
		c.queue = c.queue[1:]
		if l := next.r.leadership; l == nil || l.term != next.m.term || len(next.positions) > 0 && next.positions[0].Segment < oldest {
			next.to.queued--
			continue
		}
		size += next.m.maxSize()
		appends, positions = append(appends, next), append(positions, next.positions...)
	}
	if len(appends) == 0 {
		return
	}
	c.reading = true
	h.log.Read(positions, func(data [][]byte, err error) {
		if err != nil {
			h.readFailed(err)
		}
		for _, a := range appends {
			a.to.queued--
			if err == nil {
				a.m.entries, data = fill(a.m.entries, data)
				h.send(c.node, a.m)
			}
		}
		h.send(c.node, message{kind: msgPing})
		c.reading = false
		c.pings++
		h.readCatchup(c)
	})
}

func (h *Host) ponged(node NodeID) {
	if c := h.catchupOf(node); c != nil {
		c.pings, c.silent = max(c.pings-1, 0), 0
		h.readCatchup(c)
	}
}

func (h *Host) tickCatchups() {
	for _, c := range h.catchups {
		c.silent++
		if c.silent >= pongTicks {
			h.ponged(c.node)
		}
	}
	h.catchups = slices.DeleteFunc(h.catchups, func(c *catchup) bool { return len(c.queue) == 0 && !c.reading })
}
