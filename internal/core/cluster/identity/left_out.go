package identity

import (
	"fmt"
	"time"

	"github.com/shardline/shardline/internal/core/cluster/envelope"
	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// The nodes that a recovery has left out may come back with a majority of some shard, and clients know their addresses.
// So a node stops serving once another branch answers at a member's address, with a later generation of the catalog.
// Only a recovery begins one, and every node of its branch has it, whenever that node joined.
//
// That node may instead be a clone from a rehearsal. So nothing of this is saved, and it
// ends when the member answers from the node's own branch again.

const leftOutInquiryGap = time.Second

type leftOut struct {
	// by is the member at whose address the cluster has gone on without this node, or zero.
	by          NodeID
	addr        string
	nextInquiry time.Duration
}

// LeftOutBy returns the address of a member that has gone on without this node, if there is one.
func (g *Gate) LeftOutBy() string { return g.leftOut.addr }

// peerAt returns the other member that is listed at addr, or zero.
func (g *Gate) peerAt(addr string) NodeID {
	if member := g.node.Catalog().MemberAt(addr); member != nil && NodeID(member.ID) != g.me.ID {
		return NodeID(member.ID)
	}
	return 0
}

func (g *Gate) noteLaterBranch(addr string, m *testimony) {
	by := g.peerAt(addr)
	if g.leftOut.by != 0 || by == 0 || catalog.Base(m.Version) <= g.node.Catalog().Version {
		return
	}
	g.log.Warn("a recovery has gone on without this node, so it serves nothing; its data folder is left as it is", "recovered_node", addr)
	g.leftOut = leftOut{by: by, addr: addr}
	g.node.StopServing()
}

// hearWhileLeftOut takes any message.
func (g *Gate) hearWhileLeftOut(e envelope.Header) {
	if e.From == g.leftOut.by && e.Branch == g.me.BranchID() {
		g.node.Stop(fmt.Errorf("%w to serve again, since %s is back on its own disk", ErrRestart, g.leftOut.addr))
	}
}

func (g *Gate) tickLeftOut() {
	if l := &g.leftOut; l.by != 0 && g.node.Awake() >= l.nextInquiry {
		l.nextInquiry = g.node.Awake() + leftOutInquiryGap
		g.askForBranch(l.addr)
	}
}

// A node of release 0.3 knows nothing of this. So a recovered node that it calls as its member tells it, in its
// own branch, that it has been superseded. It restarts with its data, and its replicas wait to be vouched
// for, which no recovered node does. That is done once, or a node without replicas would restart for ever.

func (g *Gate) noteOldCaller(addr string, e envelope.Header, s envelope.Stamp, version uint32) {
	state := g.node.Catalog()
	if version != wire.Version3 || e.To == 0 || state == nil || state.ClusterVersion <= version || catalog.Base(state.Version) == 0 {
		return
	}
	if first, known := g.oldCallers[e.From]; !known || first == s.From {
		g.oldCallers[e.From] = s.From
		g.askForBranch(addr) // Only a node of this cluster answers, and that shows its release.
	}
}

func (g *Gate) supersedeOldCaller(addr string, e envelope.Header) {
	if start, called := g.oldCallers[e.From]; called {
		msg := envelope.Header{Kind: envelope.Refused, Branch: e.Branch, From: g.me.ID, To: e.From}.AppendTo(nil)
		envelope.Stamp{To: start + 1}.Put(msg, wire.Version3)
		g.env.Send(addr, env.Fast, msg)
	}
}
