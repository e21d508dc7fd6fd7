package identity

import (
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/cluster/envelope"
)

// The nodes that a recovery has left out may come back with a majority of some shard, and clients know their addresses.
// So a node stops serving once one of its members answers from a later branch, at its usual address.
//
// That member may instead be a clone from a rehearsal. So nothing of this is saved, and it
// ends when the member answers from the node's own branch again.

const leftOutInquiryGap = time.Second

type leftOut struct {
	// by is the member that has gone on without this node, or zero.
	by          NodeID
	addr        string
	nextInquiry time.Duration
}

// LeftOutBy returns the address of a member that has gone on without this node, if there is one.
func (g *Gate) LeftOutBy() string { return g.leftOut.addr }

func (g *Gate) listsAt(id NodeID, addr string) bool {
	member := g.node.Catalog().Member(uint64(id))
	return member != nil && member.Addr == addr && id != g.me.ID
}

func (g *Gate) noteLaterBranch(addr string, from NodeID, m *testimony) {
	b := m.Branch
	if g.leftOut.by != 0 || !b.Recovered || !m.InTouch || !slices.Contains(b.Ancestors, g.me.BranchID()) || !g.listsAt(from, addr) {
		return
	}
	g.log.Warn("a recovery has gone on without this node, so it serves nothing; its data folder is left as it is", "recovered_node", addr)
	g.leftOut = leftOut{by: from, addr: addr}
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
