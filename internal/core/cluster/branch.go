package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/core/wal"
	"github.com/shardline/shardline/internal/protocol/wire"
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

// keptAncestors bounds branch.Ancestors.
const keptAncestors = 256

var errOtherBranch = fmt.Errorf("the cluster has gone on from copies of its folders, and %w", errForgotten)

// copyState is in the identity of a node that may be a copy, until it has settled.
type copyState struct {
	// Nonce tells this copy from other copies of the node.
	Nonce uint64 `json:"nonce"`
	// Strict is set if the folder is known to be a copy. Otherwise it may be the same disk on another machine.
	Strict bool `json:"strict,omitempty"`
	// InPlace is set if it has only run with its original's address and memory folder. The two cannot run at
	// once, and the original's mirror does not outlive the copy's first start.
	InPlace bool `json:"in_place,omitempty"`
}

// branchID is what envelopes have for the cluster.
func (me *identity) branchID() uint64 {
	if me.Branch != nil {
		return me.Branch.ID
	}
	return me.Cluster
}

// notePlace records where the node runs now, and whether that makes it a copy. A disk that was cloned
// block by block keeps its place, but needs another machine and address to run beside its original.
func (c *Cluster) notePlace(me *identity, formerAddr string) {
	place, boot := c.place(dataName), c.bootID()
	copied := me.Place != "" && place != "" && me.Place != place
	cloned := formerAddr != "" && formerAddr != me.Addr && boot != me.Boot
	inPlace := formerAddr == me.Addr && c.config.MemoryDir == me.MemoryDir && (me.Copy == nil || me.Copy.InPlace)
	switch {
	case !me.Joined:
		me.Copy = nil
	case copied || cloned && me.Copy == nil:
		me.Copy = &copyState{Nonce: max(c.env.Random(), 1), Strict: copied}
	}
	if me.Copy != nil {
		me.Copy.InPlace = inPlace
	}
	me.Place, me.LogPlace, me.Boot, me.MemoryDir = place, c.place(dataName, logName), boot, c.config.MemoryDir
}

// place tells a subfolder from its copies, or is empty. It blocks.
func (c *Cluster) place(names ...string) string {
	if c.config.PlaceOf == nil {
		return ""
	}
	return c.config.PlaceOf(c.folder.path(names...))
}

// bootID tells one run of one machine from all others. It is zero if the system has none.
func (c *Cluster) bootID() uint64 {
	file, err := c.env.Memory().Open(wal.BootIDPath)
	if err != nil {
		return 0
	}
	id, err := io.ReadAll(file)
	if errors.Join(err, file.Close()) != nil {
		return 0
	}
	return xxhash.Sum64(id)
}

// receiveBranching handles what passes between branches, and all that an unsettled copy gets.
// It reports whether the message needs nothing more.
func (c *Cluster) receiveBranching(addr string, e envelope, body []byte) bool {
	switch {
	case c.state == nil:
		return e.kind == kindInquiry || e.kind == kindTestimony
	case e.kind == kindInquiry:
		decode(c, body, func(m *inquiry) { c.onInquiry(addr, e, m) })
	case e.kind == kindTestimony:
		decode(c, body, func(m *testimony) { c.onTestimony(addr, e, m) })
	case c.settler != nil:
		c.settler.noteCaller(addr, e)
	default:
		if e.kind != kindHello && e.cluster != 0 && e.cluster != c.me.branchID() && c.mayFollow(addr) {
			c.postAt(addr, kindInquiry, &inquiry{Cluster: c.me.Cluster, Version: c.state.Version, Holds: !c.holdsNothing()})
		}
		return false
	}
	return true
}

// mayFollow reports whether this node's branch is silent, and the node at addr has taken its place.
func (c *Cluster) mayFollow(addr string) bool {
	return c.awake-max(c.copy.freshAt, c.joinedAt) > rejoinPatience && (c.state.MemberAt(addr) != nil || slices.Contains(c.me.Join, addr))
}

func (c *Cluster) holdsNothing() bool {
	return c.state.Holding(uint64(c.me.ID)) == 0 && c.host.Stats().Replicas == 0
}

func (b *branch) hasFounder(id NodeID) bool {
	return slices.ContainsFunc(b.Founders, func(f founder) bool { return NodeID(f.Node) == id })
}

func (c *Cluster) onInquiry(addr string, e envelope, m *inquiry) {
	answer := &testimony{Nonce: m.Nonce, Dialed: m.Dialed}
	switch {
	case m.Cluster != c.me.Cluster:
		c.noteStranger(addr, "it belongs to another cluster")
		return
	case c.settler != nil:
		if e.cluster == c.me.branchID() && e.from != c.me.ID && m.Nonce != 0 {
			c.settler.hearCopy(addr, e.from, m)
		}
		return
	case e.cluster != c.me.branchID():
		answer.Branch = cmp.Or(c.me.Branch, &branch{ID: c.me.Cluster})
		// A node that was left behind itself must not draw others away.
		answer.InTouch = !c.outOfTouch()
		if answer.InTouch && (!m.Holds || !answer.Branch.hasFounder(e.from) && m.Version <= answer.Branch.Version) {
			answer.State = c.encodedState()
		}
	default:
		answer.Holds, answer.OriginalRuns = c.state.Holding(uint64(c.me.ID)) > 0, c.runsElsewhere(e.from, addr, m.Nonce)
		if m.Version < c.state.Version {
			answer.State = c.encodedState()
		}
	}
	c.postAt(addr, kindTestimony, answer)
}

// runsElsewhere reports whether a process other than the copy at addr is in use as this node.
func (c *Cluster) runsElsewhere(id NodeID, addr string, nonce uint64) bool {
	if id == c.me.ID {
		return addr != c.me.Addr
	}
	p := c.peers.Get(id)
	runs := p.Addr != addr && c.peers.Lately(p)
	if runs && p.RivalNonce != nonce {
		p.RivalNonce = nonce
		c.warnOfCopy(p, addr)
	}
	return runs
}

func (c *Cluster) onTestimony(addr string, e envelope, m *testimony) {
	b := m.Branch
	switch {
	case c.settler != nil && m.Nonce == c.me.Copy.Nonce:
		c.settler.hearWitness(addr, e.from, m)
	case c.settler != nil || m.Nonce != 0 || b == nil || b.ID == c.me.branchID() || !c.mayFollow(addr):
	case c.hasNoHistoryBeside(b):
		c.follow(m)
	}
}

// hasNoHistoryBeside reports whether this node has no replicas, or only such as had been rebuilt on others before b began.
func (c *Cluster) hasNoHistoryBeside(b *branch) bool {
	return c.holdsNothing() || slices.Index(b.Ancestors, c.me.branchID()) == 0 && !b.hasFounder(c.me.ID) && c.state.Version <= b.Version
}

// follow restarts a node that has no history to lose in the witness's branch, with that one's catalog.
func (c *Cluster) follow(m *testimony) {
	me := c.me
	me.Branch, me.Copy, me.Marked = m.Branch, nil, max(me.Marked, wire.Version3)
	state, err := decodeState(m.State)
	switch {
	case err != nil || c.copy.saving:
		return
	case state.Member(uint64(me.ID)) == nil && state.FormerMember(uint64(me.ID)) == nil:
		c.rejoin(m.Branch)
		return
	}
	c.copy.saving = true
	c.env.Go(func() {
		if err = c.folder.writeCatalog(m.State); err == nil {
			err = c.folder.writeIdentity(me)
		}
	}, func() {
		if c.err = err; err == nil {
			c.err = fmt.Errorf("%w to follow its cluster, whose other nodes have all moved", ErrRestart)
		}
	})
}

// rejoin sets aside this node's data for good, since it may be of another history, to join b as an empty node.
func (c *Cluster) rejoin(b *branch) {
	c.me.Branch = b
	c.condemn(errOtherBranch)
}
