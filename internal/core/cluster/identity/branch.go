package identity

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/core/cluster/envelope"
	"github.com/shardline/shardline/internal/core/cluster/folder"
	"github.com/shardline/shardline/internal/core/topology/catalog"
)

// Starts tell one copied node from its original (stamp.go). But copies of all of a group's voters would
// vouch for each other, and write a second history under the original's terms and indexes. No node can
// tell such copies from a cluster that has moved, so both become a new branch of the cluster. A branch keeps
// the cluster's ID for clients, and has its own in envelopes. Nodes of two branches are strangers.
//
// A node that may be a copy neither sends nor hears anything but inquiries and their answers until it has
// settled (settle.go). So it has no history of its own yet, and can safely do either of these:
//
//   - It stays in its branch, if nodes that are no copies say that its original is silent. A copied folder needs
//     half of each of its groups to say so, since the originals of the rest could go on without them.
//     A folder that has only changed disks needs one such node.
//   - It founds a new branch with the other copies, if they are all the nodes that hold replicas.
//
// One rule keeps histories apart: a replica's log enters another branch only at that branch's founding. Any other
// node, moved or not, comes without one, and only if its own branch is silent and the other answers
// where it looks for its own (mayFollow). To be called or listed by a branch means nothing, since a rehearsal does that too.

var errOtherBranch = fmt.Errorf("the cluster has gone on from copies of its folders, and %w", folder.ErrForgotten)

// receiveBranching handles what passes between branches, and all that an unsettled copy gets.
// It reports whether the message needs nothing more.
func (g *Gate) receiveBranching(addr string, e envelope.Header, body []byte) bool {
	switch {
	case g.node.Catalog() == nil:
		return e.Kind == envelope.Inquiry || e.Kind == envelope.Testimony
	case e.Kind == envelope.Inquiry:
		envelope.Decode(g.log, body, func(m *inquiry) { g.onInquiry(addr, e, m) })
	case e.Kind == envelope.Testimony:
		envelope.Decode(g.log, body, func(m *testimony) { g.onTestimony(addr, e, m) })
	case g.settler != nil:
		g.settler.noteCaller(addr)
	default:
		if e.Kind != envelope.Hello && e.Branch != 0 && e.Branch != g.me.BranchID() && (g.mayFollow(addr) || g.mayHaveGoneOn(addr, e.From)) {
			g.askForBranch(addr)
		}
		return false
	}
	return true
}

func (g *Gate) askForBranch(addr string) {
	g.PostAt(addr, envelope.Inquiry, &inquiry{Cluster: g.me.Cluster, Version: g.node.Catalog().Version, Holds: !g.holdsNothing(), Dialed: addr})
}

// mayFollow reports whether this node's branch is silent, and the node at addr has taken its place.
func (g *Gate) mayFollow(addr string) bool {
	return g.node.Awake()-g.node.InTouchAt() > rejoinPatience && (g.node.Catalog().MemberAt(addr) != nil || slices.Contains(g.me.Join, addr))
}

func (g *Gate) holdsNothing() bool {
	return g.node.Catalog().Holding(uint64(g.me.ID)) == 0 && g.node.Host().Stats().Replicas == 0
}

func (g *Gate) onInquiry(addr string, e envelope.Header, m *inquiry) {
	answer := &testimony{Nonce: m.Nonce, Dialed: m.Dialed}
	switch {
	case m.Cluster != g.me.Cluster:
		g.noteStranger(addr, "it belongs to another cluster")
		return
	case g.settler != nil && e.Branch == g.me.BranchID(): // A founder of this node's branch may have yet to learn of it.
		if e.From != g.me.ID && m.Nonce != 0 {
			g.settler.hearCopy(addr, e.From, m)
		}
		return
	case e.Branch != g.me.BranchID():
		if m.Nonce != 0 && g.settler == nil && g.mayHaveGoneOn(addr, e.From) { // An unsettled node sends nothing else that would show it.
			g.askForBranch(addr)
		}
		answer.Branch, answer.Version, answer.Founding = g.me.OwnBranch(), g.node.Catalog().Version, g.node.Catalog().Founding()
		// A node that was left behind itself must not draw others away.
		answer.InTouch = g.node.InTouch()
		if answer.InTouch && (!m.Holds || !answer.Branch.HasFounder(e.From) && m.Version <= answer.Branch.Version) {
			answer.State = g.node.EncodedCatalog()
		}
	default:
		answer.Holds, answer.OriginalRuns = g.node.Catalog().Holding(uint64(g.me.ID)) > 0, g.runsElsewhere(e.From, addr, m.Nonce)
		if m.Nonce != 0 && !answer.OriginalRuns && e.From != g.me.ID {
			g.noteWaitingCopy(e.From, addr)
		}
		if m.Version < g.node.Catalog().Version {
			answer.State = g.node.EncodedCatalog()
		}
	}
	g.PostAt(addr, envelope.Testimony, answer)
}

// runsElsewhere reports whether a process other than the copy at addr is in use as this node.
func (g *Gate) runsElsewhere(id NodeID, addr string, nonce uint64) bool {
	if id == g.me.ID {
		return addr != g.me.Addr
	}
	p := g.peers.Get(id)
	runs := p.Addr != addr && g.peers.Lately(p)
	if runs && p.RivalNonce != nonce {
		p.RivalNonce = nonce
		g.warnOfCopy(p, addr)
	}
	return runs
}

func (g *Gate) onTestimony(addr string, e envelope.Header, m *testimony) {
	b := m.Branch
	switch {
	case g.settler != nil && m.Nonce == g.me.Copy.Nonce:
		g.settler.hearWitness(addr, e.From, m)
	case g.settler != nil || m.Nonce != 0:
	case b == nil || b.ID == g.me.BranchID():
		g.noteOwnBranchAt(m.Dialed)
	case g.mayFollow(addr) && g.hasNoHistoryBeside(b):
		g.follow(m)
	case m.Version != 0:
		g.noteLaterBranch(addr, e.From, m)
	}
}

// hasNoHistoryBeside reports whether this node has no replicas, or only such as had been rebuilt on others before b began.
func (g *Gate) hasNoHistoryBeside(b *folder.Branch) bool {
	return g.holdsNothing() || slices.Index(b.Ancestors, g.me.BranchID()) == 0 && !b.HasFounder(g.me.ID) && g.node.Catalog().Version <= b.Version
}

// follow restarts a node that has no history to lose in the witness's branch, with that one's catalog.
func (g *Gate) follow(m *testimony) {
	me := *g.me
	me.Branch, me.Copy, me.StartsSince = m.Branch, nil, m.Branch.ID
	state, err := catalog.Decode(m.State)
	switch {
	case err != nil || g.node.Saving():
		return
	case state.Member(uint64(me.ID)) == nil && state.FormerMember(uint64(me.ID)) == nil:
		g.rejoin(m.Branch)
		return
	}
	g.following = true
	g.node.Save(me, m.State, func(err error) {
		g.node.Stop(cmp.Or(err, fmt.Errorf("%w to follow its cluster, whose other nodes have all moved", ErrRestart)))
	})
}

// rejoin sets aside this node's data for good, since it may be of another history, to join b as an empty node.
func (g *Gate) rejoin(b *folder.Branch) {
	g.me.Branch = b
	g.node.Condemn(errOtherBranch)
}
