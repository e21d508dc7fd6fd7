// Package liveness knows where a node's peers are, which of them are up, and whether this node is too
// slow to be useful. It runs on the node's loop. Its verdicts decide when elections are held, and never who wins one.
package liveness

import (
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/core/topology/catalog"
)

// NodeID names a member.
type NodeID = topology.NodeID

// Node is the node that watches.
type Node interface {
	Self() NodeID
	// Awake is the time for which the loop has been ticking.
	Awake() time.Duration
	// Quiet reports whether the node has had nothing but upkeep to do for a while, and Stir ends that.
	Quiet() bool
	Stir()
	// LogBytes counts the bytes that the node has synced.
	LogBytes() uint64
	// Partners returns the nodes that share a group with this one, in order.
	Partners() []NodeID

	// SendHeartbeat adds what a heartbeat says of the node itself.
	SendHeartbeat(to NodeID, m *Heartbeat)
	SendTiming(to NodeID, lane env.Lane, m *Timing)

	// These three tell the node what has been found.
	SetReachable(id NodeID, reachable bool)
	Restarted(id NodeID)
	Disconnected(id NodeID)
	// Congested and BulkCongested are those of consensus.Host.
	Congested(id NodeID) (isNeeded bool)
	BulkCongested(id NodeID)
}

// Transport is what lies beneath the loop. It sees a peer's bytes before the loop sees its messages.
type Transport interface {
	// Silence is the time for which no byte has come from addr, or zero if that is not known.
	Silence(addr string) time.Duration
	// IsBusy reports whether the loop at either end of the link to addr has lately been behind with its work.
	IsBusy(addr string) bool
	// IsCongested reports whether a message to or from addr has lately been slow to cross a lane, but kept moving.
	IsCongested(addr string, lane env.Lane) bool
	// Segments counts the packets of the current connection to addr.
	Segments(addr string) (sent, lost uint32)
	// Doubt says that the member at addr does not answer, so the link may lead somewhere else.
	Doubt(addr string)
}

// OnlyMessages is a Transport that knows nothing beyond the messages that it has delivered.
type OnlyMessages struct{}

func (OnlyMessages) Silence(string) time.Duration        { return math.MaxInt64 }
func (OnlyMessages) IsBusy(string) bool                  { return false }
func (OnlyMessages) IsCongested(string, env.Lane) bool   { return false }
func (OnlyMessages) Segments(string) (sent, lost uint32) { return 0, 0 }
func (OnlyMessages) Doubt(string)                        {}

// Peers is what this node knows of the others' whereabouts and health.
//
// A peer is up while heartbeats make the round trip: each one echoes the serial of
// the last that came the other way, and only a newer echo counts. So a link that
// works one way is down at both ends, and messages that were already on their way
// when a connection closed do not bring a dead node back.
type Peers struct {
	env       env.Env
	node      Node
	transport Transport
	log       *slog.Logger
	// state and view are nil until the node has joined.
	state *catalog.State
	view  *topology.View

	byID map[NodeID]*Peer
	// watched share a group with this node, and exchange heartbeats with it.
	watched []*Peer
	stale   bool // watched may be out of date
	serial  uint64
	// nextHeartbeat is on the Env's clock. Little of a long turn counts as awake, but peers wait for all of it.
	nextHeartbeat time.Duration
	// full counts the watched peers whose disks are nearly full.
	full int

	health      health
	silence     silenceWatch
	unheard     atomic.Pointer[map[NodeID]string]
	areOnlyBusy atomic.Bool
}

// Peer is one other node. Whoever admits its messages sets the fields from Addr to RivalNonce, and only reads the others.
type Peer struct {
	ID NodeID
	// Listed is its address in the catalog.
	Listed string

	// Addr is where messages go. It runs ahead of Listed when the node moves.
	Addr string
	// Heard is when any message last came, or zero. Closed is set if the connection broke since.
	Heard  time.Duration
	Closed bool
	// Start and Vouched are from that message's stamp.
	Start   consensus.Start
	Vouched bool
	// Rival is the last start that was ignored in its favour.
	Rival consensus.Start
	// RivalNonce is the last unsettled copy that was told that this peer runs.
	RivalNonce uint64

	Watched, Down       bool
	Resigning, DiskFull bool

	watchedAt    time.Duration
	boot         uint64
	serial, echo uint64
	// missesUs is set while its heartbeats say that it finds this node down.
	missesUs bool
	// gap is its interval. slowest is the longest of either side since the last echo.
	echoed, gap, slowest time.Duration
	// outOfRoomUntil is when its last notice that it is in the last bytes of its disk lapses.
	outOfRoomUntil time.Duration
	health         peerHealth
	distance       distance
	// excusedUntil follows the last wait for its congested link.
	excusedUntil time.Duration
	// silentFrom is when it was last heard, while it is down for its silence but has not yet missed its heartbeats.
	// outageAt is when it was last seen to have missed them, on the Env's clock.
	silentFrom, outageAt time.Duration
}

// New returns a table without peers.
func New(e env.Env, node Node, log *slog.Logger) *Peers {
	return &Peers{env: e, node: node, transport: OnlyMessages{}, log: log, byID: map[NodeID]*Peer{}, serial: e.Random() >> 2}
}

// SetTransport replaces OnlyMessages.
func (ps *Peers) SetTransport(t Transport) { ps.transport = t }

// Find returns nil if nothing is known of a node.
func (ps *Peers) Find(id NodeID) *Peer { return ps.byID[id] }

// Watching counts the nodes that share a group with this one.
func (ps *Peers) Watching() int { return len(ps.watched) }

// CountDown counts those of them that are down.
func (ps *Peers) CountDown() (count int) {
	for _, p := range ps.watched {
		if p.Down {
			count++
		}
	}
	return count
}

// PartnersChanged has the next Tick look again at which nodes share a group with this one.
func (ps *Peers) PartnersChanged() { ps.stale = true }

// BeatSoon has the next Tick send heartbeats.
func (ps *Peers) BeatSoon() { ps.nextHeartbeat = ps.env.Now() }
