// Package cluster makes one cluster out of many nodes: it knows who the members
// are and which of them are alive, where each shard's replicas belong, who leads
// them, and which spaces exist. It runs on the node's loop.
//
// Three kinds of traffic keep that knowledge current, and none grows with the square
// of the cluster. Nodes that share a group exchange heartbeats (package liveness), which
// drive elections. Every node reports to the leader of the catalog and gets its news
// (news.go). That leader plans moves (catalog_leader.go), and each group's own leader
// carries them out (replicas.go). No request passes through the catalog, so tuples
// keep flowing while it is down.
package cluster

import (
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/core/cluster/backup"
	"github.com/shardline/shardline/internal/core/cluster/liveness"
	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Cluster is one node's part of a cluster. All methods but View are for the loop.
type Cluster struct {
	env    env.Env
	config Config
	app    App
	log    *slog.Logger
	folder *folder
	me     identity
	boot   uint64
	engine *store.Engine
	host   *consensus.Host
	err    error

	// awake is the time for which the loop has been ticking. Silences are measured by
	// it, so that this node's own pause is not blamed on others.
	awake, lastTick time.Duration
	// stirredAt is when a shard last did something, or a peer was lost or found.
	stirredAt time.Duration
	// toSelf holds messages from this node to itself until the next Flush.
	toSelf [][]byte

	// state is nil until the node has joined, and seeker from then on.
	state  *catalog.State
	view   atomic.Pointer[topology.View]
	seeker *seeker
	// joinedAt is when the seeker ended, or zero.
	joinedAt time.Duration
	// settler is set while the node may be a copy that does not know its branch.
	settler *settler
	// catalogReplica is the local replica of the catalog, if there is one.
	catalogReplica *catalogReplica

	peers     *liveness.Peers
	strangers strangers
	copy      catalogCopy
	leaders   leaderTable
	replicas  replicas
	asks      asks
	surveyor  surveyor
	disk      diskWatch
	backups   *backup.Service
	census    topology.Census
	readiness readiness
}

// View returns the catalog as this node last heard it, or nil until it has joined.
func (c *Cluster) View() *topology.View { return c.view.Load() }

// Self returns this node's ID.
func (c *Cluster) Self() NodeID { return c.me.ID }

// Packet is a payload for another node's App, with room for its envelope.
type Packet []byte

// NewPacket copies a payload, which is head followed by tail. It may be called off the loop.
func NewPacket(head, tail []byte) Packet {
	var envelope [headroom]byte
	return append(append(append(env.NewMessage(headroom+len(head)+len(tail)), envelope[:]...), head...), tail...)
}

// Payload may be changed until the packet is sent.
func (p Packet) Payload() []byte { return p[headroom:] }

// SendPacket hands p to another node's App, best effort.
func (c *Cluster) SendPacket(to NodeID, p Packet) {
	c.stirredAt = c.awake
	envelope{kindApp, c.me.branchID(), c.me.ID, to}.appendTo(p[:0])
	c.transmit(to, env.Fast, p)
}

// AttestTerm speaks for the local replica of a shard, if there is one.
func (c *Cluster) AttestTerm(shard uint32) consensus.TermAttestation { return c.host.AttestTerm(shard) }

type message interface {
	msgp.Marshaler
	msgp.Sizer
}

// seal starts a message that has room for a body of this size.
func (c *Cluster) seal(k kind, to NodeID, size int) []byte {
	return envelope{k, c.me.branchID(), c.me.ID, to}.appendTo(make([]byte, 0, headroom+size))
}

// post sends to a member, which may be this node.
func (c *Cluster) post(to NodeID, k kind, m message) {
	c.transmit(to, env.Fast, wire.Append(c.seal(k, to, m.Msgsize()), m))
}

// postAt sends to whichever node has an address. It adds no stamp, so it is for nodes that have not joined.
func (c *Cluster) postAt(addr string, k kind, m message) {
	c.env.Send(addr, env.Fast, wire.Append(c.seal(k, 0, m.Msgsize()), m)[stampBytes:])
}

func (c *Cluster) transmit(to NodeID, lane env.Lane, msg []byte) {
	if to == c.me.ID {
		c.toSelf = append(c.toSelf, msg[stampBytes:])
	} else if p := c.peers.Find(to); p != nil && p.Addr != "" {
		c.sendAt(p.Addr, to, lane, msg)
	}
}

// Receive takes a message from the node that advertises fromAddr, and keeps it.
func (c *Cluster) Receive(fromAddr string, msg []byte) {
	s, rest := openStamp(msg)
	e, body, ok := openEnvelope(rest)
	switch {
	case c.err != nil:
	case !ok || uint32(msg[0]) > c.supports():
		c.noteStranger(fromAddr, "it speaks another version of the protocol between nodes")
	case c.receiveBranching(fromAddr, e, body):
	case e.cluster != 0 && c.me.Cluster != 0 && e.cluster != c.me.branchID():
		if !c.isProvocation(e, body) {
			c.noteStranger(fromAddr, "it belongs to another cluster, or to a copy of this one")
		}
		if e.kind != kindStranger {
			c.env.Send(fromAddr, env.Fast, c.seal(kindStranger, 0, 0)[stampBytes:])
		}
	case c.state == nil:
		c.seeker.receive(fromAddr, e, body)
	case e.kind == kindHello:
		decode(c, body, func(m *hello) { c.greet(fromAddr, m) })
	case e.cluster == 0 || e.from == c.me.ID || e.to != 0 && e.to != c.me.ID:
	case c.admit(fromAddr, e, s):
		c.dispatch(e, body)
	}
}

func (c *Cluster) dispatch(e envelope, body []byte) {
	from := e.from
	switch e.kind {
	case kindApp:
		c.stirredAt = c.awake
		c.app.Deliver(from, body)
	case kindRaft:
		c.host.Receive(from, body)
	case kindHeartbeat:
		decode(c, body, func(m *liveness.Heartbeat) {
			c.peers.OnHeartbeat(from, m)
			c.notePeerVersion(from, m.Version)
		})
	case kindOutOfRoom:
		c.peers.OnOutOfRoom(from)
	case kindTiming:
		decode(c, body, func(m *liveness.Timing) { c.peers.OnTiming(from, m) })
	case kindReport:
		decode(c, body, func(m *report) { c.onReport(from, m) })
	case kindPull:
		decode(c, body, func(m *pull) {
			if !c.missedRebuild(from, m.Version) {
				c.offerNews(from, m.Version)
				c.notePeerVersion(from, m.Version)
			}
		})
	case kindNews:
		decode(c, body, c.onNews)
	case kindAsk:
		decode(c, body, func(m *ask) { c.onAsk(from, m) })
	case kindAnswer:
		decode(c, body, c.onAnswer)
	case kindWhoLeads:
		decode(c, body, func(m *whoLeads) { c.onWhoLeads(from, m) })
	case kindLeaders:
		decode(c, body, func(m *leaders) { c.onLeaders(from, m) })
	case kindHandover:
		decode(c, body, c.onHandover)
	case kindSuccession:
		decode(c, body, func(m *succession) { c.onSuccession(from, m) })
	case kindSurvey:
		decode(c, body, func(m *survey) { c.onSurvey(from, m) })
	case kindCondition:
		decode(c, body, func(m *condition) { c.onCondition(from, m) })
	case kindBackupOrder:
		decode(c, body, func(m *backup.Order) { c.backups.OnOrder(from, m) })
	case kindBackupReply:
		decode(c, body, c.backups.OnReply)
	case kindHello, kindReferral, kindStranger, kindRefused, kindInquiry, kindTestimony:
	}
}

func decode[M any, P interface {
	*M
	msgp.Unmarshaler
}](c *Cluster, body []byte, handle func(P)) {
	m := P(new(M))
	if err := wire.Decode(body, m); err != nil {
		c.log.Warn("dropped a message from another node", "error", err)
		return
	}
	handle(m)
}

// QuietTicks is how many Ticks may be saved up and made together while the node is
// Quiet. Waking is nearly all that an idle node spends.
const QuietTicks = 5

// Quiet reports whether the node has had nothing but upkeep to do for a while.
func (c *Cluster) Quiet() bool {
	const lull = time.Second
	return c.state != nil && c.settler == nil && c.awake-c.stirredAt > lull && len(c.asks.open) == 0 && len(c.leaders.sought) == 0
}

// Tick is called every env.TickInterval.
func (c *Cluster) Tick() {
	now := c.env.Now()
	c.lastTick = max(c.lastTick, now-(QuietTicks+1)*env.TickInterval)
	step := min(now-c.lastTick, 2*env.TickInterval)
	c.awake, c.lastTick = c.awake+step, c.lastTick+step
	if c.err != nil {
		return
	}
	c.engine.Tick()
	c.host.Tick()
	c.watchDisk()
	if c.state == nil {
		c.seeker.tick()
		return
	}
	if c.settler != nil {
		c.settler.tick()
	}
	c.tickPeers()
	c.tickReplicas()
	c.tickNews()
	c.followRebuild()
	c.tickLeaders()
	c.checkLeaders()
	c.tickReadiness()
	c.tickAsks()
	c.tickSurvey()
	c.backups.Tick()
	c.tickRenewal()
	if catalogLeadership := c.catalogLeadership(); catalogLeadership != nil {
		catalogLeadership.tick()
		catalogLeadership.tickVersion()
	}
}

// Flush does the work that the calls since the last Flush have caused. It is cheap
// when there is none. more asks for another call soon.
func (c *Cluster) Flush() (more bool) {
	if c.err != nil {
		return false
	}
	for len(c.toSelf) > 0 {
		e, body, _ := openEnvelope(c.toSelf[0])
		c.toSelf = c.toSelf[1:]
		c.dispatch(e, body)
	}
	if c.copy.unapplied {
		c.applyCatalog()
	}
	if catalogLeadership := c.catalogLeadership(); catalogLeadership != nil {
		catalogLeadership.flush()
	}
	more = c.host.Flush()
	c.announceLeaders()
	return more || len(c.toSelf) > 0 || c.copy.unapplied
}

// Err is the failure that must stop the node. See ErrRestart.
func (c *Cluster) Err() error {
	if c.err != nil {
		return c.err
	}
	err := c.engine.Err()
	if err == nil {
		err = c.host.Err()
	}
	if err != nil {
		c.stopFor(err)
	}
	return c.err
}

// condemn stops the node so that it comes back empty, if others hold its data.
func (c *Cluster) condemn(cause error) {
	if c.err = c.me.refuseRepair(cause); c.err == nil {
		c.me.Condemned = cause.Error()
		c.err = fmt.Errorf("%w to repair itself: %w", ErrRestart, cause)
	}
}

// Close releases the data folder, after all env.Go work has ended.
func (c *Cluster) Close() error {
	err := errors.Join(c.host.Close(), c.engine.Close(), c.noteStoreDamage(c.engine.Err()))
	if c.me.Marked < wire.Version3 {
		// The node may go back to an older program, which would never free these. A repair may need the snapshots.
		c.engine.DropBallast()
		if c.me.Condemned == "" && !needsSalvage(c.engine.Err()) {
			c.host.DeleteKept()
		}
	}
	if c.me.Condemned != "" {
		err = c.folder.writeIdentity(c.me) // damaged data need not close cleanly
	}
	return errors.Join(err, c.folder.lock.Close())
}

// Stats takes time in proportion to the number of local replicas.
func (c *Cluster) Stats() Stats {
	host := c.host.Stats()
	stats := Stats{
		Peers: c.peers.Watching(), PeersDown: c.peers.CountDown(), Replicas: host.Replicas, Leaders: len(c.replicas.led),
		Elections: host.Elections, LeaderMoves: host.Transfers, LogBytes: host.SyncedBytes, Syncs: host.Syncs,
		SnapshotsSent: host.SnapshotsSent, SnapshotsReceived: host.SnapshotsReceived, DiskFull: c.disk.full || c.host.Unstored() > 0,
		DiskFreeBytes: c.disk.freeBytes, Consensus: host,
	}
	if c.state != nil {
		stats.Members, stats.CatalogVersion = len(c.state.Members), c.state.Version
	}
	if c.catalogReplica != nil {
		stats.Replicas--
	}
	if c.catalogLeadership() != nil {
		stats.Leaders--
	}
	return stats
}

// scaled returns perMember for each member, or least if that is longer. Work that
// involves every member is repeated at such intervals, so its rate stays bounded.
func (c *Cluster) scaled(least, perMember time.Duration) time.Duration {
	return max(least, perMember*time.Duration(len(c.state.Members)))
}

// MeasureSpaces calls done with about the bytes that each space takes on this node's disk.
func (c *Cluster) MeasureSpaces(done func(bytes map[uint64]uint64)) { c.host.MeasureSpaces(done) }
