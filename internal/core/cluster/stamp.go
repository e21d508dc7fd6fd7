package cluster

import (
	"encoding/binary"

	"github.com/shardline/shardline/internal/core/cluster/liveness"
	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A copy of a data folder has the original's NodeID, so an envelope does not say which process
// a message is from. From cluster version 2 on, a stamp goes before it, which names the sender's
// start (consensus/starts.go). A node hears only the latest start of each member. Every
// message passes that one test, whether it is for Raft, the catalog or a link.

// stamp is the first part of a message, after the byte that holds the cluster version.
type stamp struct {
	// present is false in a message of version 1.
	present bool
	// vouched is set if the sender's replicas have been vouched for since it started.
	vouched bool
	// from is the sender's start, and to is the receiver's latest that the sender knows of.
	from, to consensus.Start
}

const (
	stampBytes = 2 + 2*8
	// headroom is the space before the body of a message that is being built.
	headroom = stampBytes + envelopeBytes
)

// openStamp splits a message into its stamp, if it has one, and the rest.
func openStamp(msg []byte) (s stamp, rest []byte) {
	if len(msg) < stampBytes || msg[0] < wire.Version2 {
		return s, msg
	}
	return stamp{
		present: true, vouched: msg[1] != 0,
		from: consensus.Start(binary.BigEndian.Uint64(msg[2:])), to: consensus.Start(binary.BigEndian.Uint64(msg[10:])),
	}, msg[stampBytes:]
}

// stamps reports whether all members understand stamps, and must therefore send them. A
// node with an old copy of the catalog learns that from the first one that it gets.
func (c *Cluster) stamps() bool { return c.strangers.heardStamp || c.version() >= wire.Version2 }

// sendAt sends a sealed message to addr. It stamps it for the node to, which may be zero.
func (c *Cluster) sendAt(addr string, to NodeID, lane env.Lane, msg []byte) {
	if c.settler != nil {
		return
	}
	if !c.stamps() {
		c.env.Send(addr, lane, msg[stampBytes:])
		return
	}
	start, vouched := c.host.Start()
	msg[0], msg[1] = byte(max(c.version(), wire.Version2)), 0
	if vouched {
		msg[1] = 1
	}
	binary.BigEndian.PutUint64(msg[2:], uint64(start))
	binary.BigEndian.PutUint64(msg[10:], uint64(c.host.StartOf(to)))
	c.env.Send(addr, lane, msg)
}

// admit notes a message from a node of this cluster, and reports whether to act on it.
func (c *Cluster) admit(addr string, e envelope, s stamp) bool {
	// Starts come only with stamps, and the log may have kept one through a crash that cost the catalog its version.
	latest := c.host.StartOf(e.from)
	c.strangers.heardStamp = c.strangers.heardStamp || s.present || latest != 0
	if own, _ := c.host.Start(); e.to == c.me.ID && s.to > own {
		c.host.LearnStart(c.me.ID, s.to)
		return false
	}
	if s.from < latest || c.stamps() && !s.present {
		if e.kind != kindRefused {
			c.sendAt(addr, e.from, env.Fast, c.seal(kindRefused, e.from, 0))
		}
		return false
	}
	p := c.peers.Get(e.from)
	if c.keepsPlace(p, addr, s) {
		if s.from > latest && s.from != p.Rival {
			p.Rival = s.from
			c.warnOfCopy(p, addr)
		}
		return false
	}
	if s.from > latest && !s.vouched && addr != p.Listed && e.kind != kindRaft && !c.wouldMiss(p) {
		// Nodes that can tell whether the original runs decide. News helps the sender to find them.
		if e.kind == kindPull {
			c.sendAt(addr, e.from, env.Fast, wire.Append(c.seal(kindNews, e.from, 0), c.newsSince(0)))
		}
		return false
	}
	c.host.LearnStart(e.from, s.from)
	if e.kind != kindRaft && c.host.Shuns(e.from) {
		return false
	}
	p.Addr, p.Start, p.Vouched = addr, s.from, s.vouched
	p.Heard, p.Closed = max(c.awake, 1), false
	return true
}

func (c *Cluster) warnOfCopy(p *liveness.Peer, addr string) {
	c.log.Warn("ignoring a copy of a running node's data folder; stop one of the two", "node", p.Addr, "copy", addr)
}

// keepsPlace reports whether the process last heard as p goes before one at another address.
// While it is in use it does, so a stray copy disturbs nothing. If it has not been vouched for, it
// yields to a later start, or two copies could each hold on to some peers for ever.
func (c *Cluster) keepsPlace(p *liveness.Peer, addr string, s stamp) bool {
	return p.Addr != addr && c.peers.Lately(p) && p.Start == c.host.StartOf(p.ID) && (p.Vouched || s.from == p.Start)
}

// wouldMiss reports whether this node hears from p regularly while p runs, so that silence means something.
func (c *Cluster) wouldMiss(p *liveness.Peer) bool {
	catalogLeadership := c.catalogLeadership()
	return p.Watched || catalogLeadership != nil && !catalogLeadership.isUp(p.ID)
}
