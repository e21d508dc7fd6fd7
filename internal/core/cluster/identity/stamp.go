package identity

import (
	"github.com/shardline/shardline/internal/core/cluster/envelope"
	"github.com/shardline/shardline/internal/core/cluster/liveness"
	"github.com/shardline/shardline/internal/core/env"
)

// A copy of a data folder has the original's NodeID, so an envelope does not say which process
// a message is from. A stamp goes before it, which names the sender's
// start (consensus/starts.go). A node hears only the latest start of each member. Every
// message passes that one test, whether it is for Raft, the catalog or a link.

// SendAt sends a sealed message to addr. It stamps it for the node to, which may be zero.
func (g *Gate) SendAt(addr string, to NodeID, lane env.Lane, msg []byte) {
	if g.settler != nil || g.Paused() || g.isLeftOut() {
		return
	}
	start, vouched := g.node.Host().Start()
	envelope.Stamp{Vouched: vouched, From: start, To: g.node.Host().StartOf(to)}.Put(msg, g.node.Version())
	g.env.Send(addr, lane, msg)
}

// admitStart notes a message from a node of this cluster, and reports whether to act on it.
func (g *Gate) admitStart(addr string, e envelope.Header, s envelope.Stamp) bool {
	latest := g.node.Host().StartOf(e.From)
	if own, _ := g.node.Host().Start(); e.To == g.me.ID && s.To > own {
		g.node.Host().LearnStart(g.me.ID, s.To)
		return false
	}
	if s.From < latest || !s.Present {
		if e.Kind != envelope.Refused {
			g.SendAt(addr, e.From, env.Fast, g.Seal(envelope.Refused, e.From, 0))
		}
		return false
	}
	p := g.peers.Get(e.From)
	if g.keepsPlace(p, addr, s) {
		if s.From > latest && s.From != p.Rival {
			p.Rival = s.From
			g.warnOfCopy(p, addr)
		}
		return false
	}
	if s.From > latest && !s.Vouched && addr != p.Listed && e.Kind != envelope.Raft && !g.wouldMiss(p) {
		// Nodes that can tell whether the original runs decide. News helps the sender to find them.
		if e.Kind == envelope.Pull {
			g.node.SendCatalog(addr, e.From)
		}
		return false
	}
	g.node.Host().LearnStart(e.From, s.From)
	if e.Kind != envelope.Raft && g.node.Host().Shuns(e.From) {
		return false
	}
	if s.Vouched {
		g.node.Host().HearVouched(e.From)
	}
	p.Addr, p.Start, p.Vouched = addr, s.From, s.Vouched
	p.Heard, p.Closed = max(g.node.Awake(), 1), false
	return true
}

func (g *Gate) warnOfCopy(p *liveness.Peer, addr string) {
	g.log.Warn("ignoring a copy of a running node's data folder; stop one of the two", "node", p.Addr, "copy", addr)
}

// keepsPlace reports whether the process last heard as p goes before one at another address.
// While it is in use it does, so a stray copy disturbs nothing. If it has not been vouched for, it
// yields to a later start, or two copies could each hold on to some peers for ever.
func (g *Gate) keepsPlace(p *liveness.Peer, addr string, s envelope.Stamp) bool {
	return p.Addr != addr && g.peers.Lately(p) && p.Start == g.node.Host().StartOf(p.ID) && (p.Vouched || s.From == p.Start)
}

// wouldMiss reports whether this node hears from p regularly while p runs, so that silence means something.
func (g *Gate) wouldMiss(p *liveness.Peer) bool {
	return p.Watched || g.node.MissesReports(p.ID)
}
