package cluster

import (
	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Disks that are cloned block by block and keep their addresses never know that they are copies, and found no
// branch. But a cluster that starts from its disks, or raises its version, logs a random era in its catalog.
// Once the clones and the originals have both run, their eras contradict each other.
//
// Two histories can only meet through a start that one of them has not seen. So before a node
// believes in a later start, the sender's or its own, the two compare their eras. Other messages pay nothing.

// isKin reports whether a message that tells of a later start is known to come from this node's history.
// If not, it asks, and the message is dropped.
func (c *Cluster) isKin(addr string, from NodeID, s stamp) bool {
	p := c.peer(from)
	if uint32(s.version) < wire.Version3 || !c.keepsEras() || p.isKin && p.kinStart == s.from {
		return true
	}
	if c.awake >= p.nextComparison {
		p.nextComparison = c.awake + inquiryGap
		c.sendEras(addr, from, false)
	}
	return false
}

// keepsEras is false for clusters so small that one old disk can take the catalog back.
func (c *Cluster) keepsEras() bool { return c.state.Replicas >= defaultReplicas }

// sendEras stamps its message even at version 1, where a stamp from a clone must not make this node use stamps with others.
func (c *Cluster) sendEras(addr string, to NodeID, reply bool) {
	m := &eras{Version: c.state.Version, Eras: c.state.Eras(), Reply: reply}
	c.sendStamped(addr, to, env.Fast, wire.Append(c.seal(kindEras, to, m.Msgsize()), m))
}

func (c *Cluster) onEras(addr string, from NodeID, s stamp, m *eras) {
	if !m.Reply {
		c.sendEras(addr, from, true)
	}
	switch own := c.state.Eras(); {
	case catalog.Base(m.Version) != catalog.Base(c.state.Version): // A rebuilt catalog may have lost an era.
	case own.Contradict(m.Eras):
		c.noteStranger(addr, "it has gone on from a clone or snapshot of this cluster's disks, or this node from one of its own")
		return
	case m.Eras.Count > own.Count && !c.outOfTouch():
		// Either the catalog's leader will bring that era, or it is a clone's, which the next era here will show.
		if o := c.catalogLeadership(); o != nil {
			o.owesEra = true
		}
		return
	}
	p := c.peer(from)
	p.isKin, p.kinStart = true, s.from
}

// tickEras logs the era that this leader owes.
func (o *catalogLeadership) tickEras() {
	if c := o.c; o.owesEra && c.keepsEras() && !o.changesSettings() {
		o.owesEra = !o.enqueue(pendingChange{change: c.state.BeginEra(c.env.Random())})
	}
}
