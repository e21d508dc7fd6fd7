package identity

import (
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/cluster/envelope"
	"github.com/shardline/shardline/internal/core/topology/catalog"
)

// The nodes that a recovery has left out may come back with a majority of some shard, and clients know their addresses.
// So a node stops serving once it meets another branch with a later generation of the catalog. Only a recovery
// begins one, and every node of its branch has it, whenever that node joined. The witness must be one of these:
//
//   - Any node at an address where this one looks for its cluster: a member's, or one that it was told to join.
//   - A member at any address, if this node misses that member in its own branch, or has only just returned.
//
// The witness may instead be a clone from a rehearsal. That its original runs proves this only to a node that was running
// when the witness appeared: a copy may be recovered in earnest, and its original then return with the other old nodes.
// Nor does it outweigh an address to join, unless that is left over from a member which was removed.
//
// Being left out is not saved, and it ends when the node's own branch is back in the witness's place: at that address, or as that member.
// That a branch is a rehearsal is saved, since the member that proved it may be down after a restart.
// A new address to join ends that, since the operator may have chosen to go on with the clone.

const (
	leftOutInquiryGap = time.Second
	// returnTime is enough for a recovered cluster that was already running to reach a node that returns.
	returnTime = 5 * time.Second
)

type leftOut struct {
	// addr is where the cluster has gone on without this node, or empty.
	addr string
	// moved is the member at that address, if nothing but its absence made the address count. It is in branch.
	moved  NodeID
	branch uint64
	// rehearsal is the last branch in which a member has answered while it also ran in this one.
	rehearsal   uint64
	nextInquiry time.Duration
	// returning is set from a start with a saved catalog until returnEnds, which is returnTime after the node has settled.
	returning  bool
	returnEnds time.Duration
	// answered are the addresses to join at which this node's own branch has answered.
	answered []string
}

// isVacated reports whether addr is that of a member which has left the cluster.
func (g *Gate) isVacated(addr string) bool {
	return slices.ContainsFunc(g.node.Catalog().Former, func(m catalog.Member) bool { return m.Addr == addr })
}

func (g *Gate) noteOwnBranchAt(dialed string) {
	if l := &g.leftOut; slices.Contains(g.me.Join, dialed) && !slices.Contains(l.answered, dialed) {
		l.answered = append(l.answered, dialed)
	}
}

// LeftOutBy returns the address of a node that has gone on without this one, if there is one.
func (g *Gate) LeftOutBy() string { return g.leftOut.addr }

func (g *Gate) isLeftOut() bool { return g.leftOut.addr != "" }

// looksAt reports whether this node expects another of its cluster at addr.
func (g *Gate) looksAt(addr string) bool {
	return g.hasMemberAt(addr) || slices.Contains(g.me.Join, addr)
}

func (g *Gate) hasMemberAt(addr string) bool {
	member := g.node.Catalog().MemberAt(addr)
	return member != nil && NodeID(member.ID) != g.me.ID
}

// mayHaveGoneOn reports whether a node of another branch could be a witness.
func (g *Gate) mayHaveGoneOn(addr string, id NodeID) bool {
	return g.looksAt(addr) || id != g.me.ID && g.node.Catalog().Member(uint64(id)) != nil
}

// outranks reports whether the sender's recovery is later than that of state. Two that
// were made at once, on both sides of a partition, are put in an order that both sides agree on.
func (m *testimony) outranks(state *catalog.State) bool {
	if theirs, ours := catalog.Base(m.Version), catalog.Base(state.Version); theirs != ours {
		return theirs > ours
	}
	return m.Founding > state.Founding()
}

func (g *Gate) noteLaterBranch(addr string, witness NodeID, m *testimony) {
	if g.isLeftOut() || !m.outranks(g.node.Catalog()) {
		return
	}
	toJoin := slices.Contains(g.me.Join, addr) || slices.Contains(g.me.Join, m.Dialed)
	switch p := g.peers.Find(witness); {
	case g.hasMemberAt(addr) || toJoin && !g.isVacated(addr) || p != nil && p.Addr == addr:
	case p == nil && !toJoin || m.Branch.ID == g.leftOut.rehearsal:
		return
	case g.leftOut.returning:
	case witness == g.me.ID || p != nil && g.peers.Lately(p):
		g.leftOut.rehearsal = m.Branch.ID
		return
	case toJoin:
	case p.Watched && p.Down:
		g.leftOut.moved, g.leftOut.branch = witness, m.Branch.ID
	default:
		return
	}
	g.log.Warn("a recovery has gone on without this node, so it serves nothing; its data folder is left as it is", "recovered_node", addr)
	g.leftOut.addr = addr
	g.node.StopServing()
}

// hearWhileLeftOut takes any message.
func (g *Gate) hearWhileLeftOut(addr string, e envelope.Header) {
	l := &g.leftOut
	if e.Branch != g.me.BranchID() {
		return
	}
	isOriginal := l.moved != 0 && e.From == l.moved
	if isOriginal {
		l.rehearsal = l.branch // The next process needs it on disk.
	}
	if addr == l.addr || isOriginal && g.me.Rehearsal == l.branch {
		g.node.Stop(fmt.Errorf("%w to serve again, since %s is back on its own disk", ErrRestart, addr))
	}
}

// tickLeftOut also asks at the addresses to join: until they answer, and while a partner is down, since that may have been recovered there.
func (g *Gate) tickLeftOut() {
	l := &g.leftOut
	if l.returnEnds == 0 && g.Settled() {
		l.returnEnds = g.node.Awake() + returnTime
	}
	l.returning = l.returning && (l.returnEnds == 0 || g.node.Awake() < l.returnEnds)
	if g.node.Awake() < l.nextInquiry {
		return
	}
	l.nextInquiry = g.node.Awake() + leftOutInquiryGap
	g.saveRehearsal()
	if g.isLeftOut() {
		g.askForBranch(l.addr)
	} else if g.Settled() && !g.Paused() {
		for _, addr := range g.me.Join {
			isUnknown := !slices.Contains(l.answered, addr) && (l.returning || !g.isVacated(addr))
			if (isUnknown || g.peers.CountDown() > 0) && addr != g.me.Addr && g.node.Catalog().MemberAt(addr) == nil {
				g.askForBranch(addr)
			}
		}
	}
}

func (g *Gate) saveRehearsal() {
	if g.me.Rehearsal == g.leftOut.rehearsal || g.node.Saving() || g.following || g.Paused() {
		return
	}
	me := *g.me
	me.Rehearsal = g.leftOut.rehearsal
	g.node.Save(me, nil, func(err error) {
		if err != nil {
			g.log.Warn("cannot save the node's identity", "error", err)
			return
		}
		g.me.Rehearsal = me.Rehearsal
	})
}
