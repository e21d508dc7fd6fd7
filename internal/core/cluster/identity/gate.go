// Package identity decides who a node is, which history of its cluster it belongs to, and which messages
// come from that history. A Loader does so at the start, and from then on every message passes Gate.Admit.
package identity

import (
	"errors"
	"log/slog"
	"time"

	"github.com/shardline/shardline/internal/core/cluster/envelope"
	"github.com/shardline/shardline/internal/core/cluster/folder"
	"github.com/shardline/shardline/internal/core/cluster/liveness"
	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// NodeID names one life of a data folder.
type NodeID = consensus.NodeID

// ErrRestart is in the error of a node that can repair itself by starting again.
var ErrRestart = errors.New("the node must restart")

// Node is what a Gate needs of the node behind it.
type Node interface {
	// Awake is the time for which the loop has been ticking.
	Awake() time.Duration
	Host() *consensus.Host
	// Version is the cluster version, and Supports the highest that the node can follow.
	Version() uint32
	Supports() uint32
	// Catalog is nil until the node has joined.
	Catalog() *catalog.State
	EncodedCatalog() []byte
	// SendCatalog sends it as news to a node at an address.
	SendCatalog(addr string, to NodeID)
	// InTouch reports whether the catalog's leader is being heard. InTouchAt is when it last was, or when the node joined.
	InTouch() bool
	InTouchAt() time.Duration
	// MissesReports reports whether this node leads the catalog, and a member does not report to it.
	MissesReports(NodeID) bool
	// Save writes an identity, and before it a catalog unless that is nil. It must not be called while the node is Saving.
	Save(me folder.Identity, catalog []byte, done func(error))
	Saving() bool
	// StopServing has even the groups that need no other node refuse requests.
	StopServing()
	// Stop ends the node with an error. Condemn also has it come back empty.
	Stop(error)
	Condemn(cause error)
}

// Gate addresses what a node sends, and tests what it receives. It runs on the node's loop.
type Gate struct {
	env   env.Env
	node  Node
	me    *folder.Identity
	peers *liveness.Peers
	log   *slog.Logger
	// settler is set while the node may be a copy that does not know its branch.
	settler   *settler
	strangers strangers
	leftOut   leftOut
	waiting   map[NodeID]waitingCopy
	// following is set once the identity on disk is ahead of me, and the node is about to restart with it.
	following bool
}

// NewGate returns the gate of a node that starts with this identity and catalog.
// It changes the branch in me when the node settles.
func NewGate(e env.Env, node Node, me *folder.Identity, state *catalog.State, peers *liveness.Peers, log *slog.Logger) *Gate {
	g := &Gate{env: e, node: node, me: me, peers: peers, log: log, waiting: map[NodeID]waitingCopy{}}
	g.leftOut.rehearsal, g.leftOut.returning = me.Rehearsal, state != nil
	if me.Copy != nil {
		g.settler = newSettler(g, state)
	}
	return g
}

// Admit opens a message from addr, and reports whether the node is to act on it. A node that has
// not joined gets all that may be from its cluster, and so does a member if the message is a hello.
func (g *Gate) Admit(addr string, msg []byte) (e envelope.Header, body []byte, admitted bool) {
	s, rest := envelope.OpenStamp(msg)
	e, body, ok := envelope.Open(rest)
	if ok && g.isLeftOut() {
		g.hearWhileLeftOut(addr, e)
	}
	switch {
	case g.Paused():
	case !ok || uint32(msg[0]) > g.node.Supports():
		g.noteStranger(addr, "it speaks another version of the protocol between nodes")
	case g.receiveBranching(addr, e, body):
	case e.Branch != 0 && g.me.Cluster != 0 && e.Branch != g.me.BranchID():
		g.noteStranger(addr, "it belongs to another cluster, or to a copy of this one")
		if e.Kind != envelope.Stranger {
			g.env.Send(addr, env.Fast, g.Seal(envelope.Stranger, 0, 0)[envelope.StampBytes:])
		}
	case g.isLeftOut():
	case g.node.Catalog() == nil || e.Kind == envelope.Hello:
		admitted = true
	case e.Branch == 0 || e.From == g.me.ID || e.To != 0 && e.To != g.me.ID:
	default:
		g.forgetStranger(addr)
		admitted = g.admitStart(addr, e, s)
	}
	return e, body, admitted
}

// Header addresses a message from this node.
func (g *Gate) Header(k envelope.Kind, to NodeID) envelope.Header {
	return envelope.Header{Kind: k, Branch: g.me.BranchID(), From: g.me.ID, To: to}
}

// Seal starts a message that has room for a body of this size.
func (g *Gate) Seal(k envelope.Kind, to NodeID, size int) []byte {
	return g.Header(k, to).AppendTo(make([]byte, 0, envelope.Headroom+size))
}

// PostAt sends to whichever node has an address. It adds no stamp, so it is for nodes that have not joined or settled.
func (g *Gate) PostAt(addr string, k envelope.Kind, m envelope.Body) {
	g.env.Send(addr, env.Fast, wire.Append(g.Seal(k, 0, m.Msgsize()), m)[envelope.StampBytes:])
}

// Tick is called every env.TickInterval, once the node has joined.
func (g *Gate) Tick() {
	if g.settler != nil && !g.Paused() {
		g.settler.tick()
	}
	g.tickLeftOut()
}

// Settled reports whether the node knows its branch.
func (g *Gate) Settled() bool { return g.settler == nil }

// Obstacle says why the node has not settled. It is empty if it has.
func (g *Gate) Obstacle() string {
	if g.Settled() {
		return ""
	}
	return g.settler.staysObstacle()
}

// WouldShutOut reports whether Vouch would found a branch without nodes that some group needs.
func (g *Gate) WouldShutOut() bool { return !g.Settled() && g.settler.wouldShutOut() }

// Vouch takes an operator's word that the nodes for which a copy waits are gone.
func (g *Gate) Vouch() {
	if !g.Settled() {
		g.settler.vouch()
	}
}
