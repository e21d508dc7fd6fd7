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

	"github.com/shardline/shardline/internal/core/cluster/backup"
	"github.com/shardline/shardline/internal/core/cluster/envelope"
	"github.com/shardline/shardline/internal/core/cluster/folder"
	"github.com/shardline/shardline/internal/core/cluster/identity"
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
	folder *folder.Folder
	me     folder.Identity
	loader *identity.Loader
	gate   *identity.Gate
	boot   uint64
	engine *store.Engine
	host   *consensus.Host
	err    error

	// awake is the time for which the loop has been ticking. Silences are measured by
	// it, so that this node's own pause is not blamed on others. It counts little of a long turn,
	// so what relieves a busy node, such as its reports and the plans for its leaderships, goes by env.Now.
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
	// catalogReplica is the local replica of the catalog, if there is one.
	catalogReplica *catalogReplica

	peers     *liveness.Peers
	copy      catalogCopy
	leaders   leaderTable
	replicas  replicas
	asks      asks
	surveyor  surveyor
	disk      diskWatch
	older     olderCopy
	backups   *backup.Service
	recoverer recoverer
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
	var room [envelope.Headroom]byte
	return append(append(append(env.NewMessage(envelope.Headroom+len(head)+len(tail)), room[:]...), head...), tail...)
}

// Payload may be changed until the packet is sent.
func (p Packet) Payload() []byte { return p[envelope.Headroom:] }

// SendPacket hands p to another node's App, best effort.
func (c *Cluster) SendPacket(to NodeID, p Packet) {
	c.stirredAt = c.awake
	c.gate.Header(envelope.App, to).AppendTo(p[:0])
	c.transmit(to, env.Fast, p)
}

// AttestTerm speaks for the local replica of a shard, if there is one.
func (c *Cluster) AttestTerm(shard uint32) consensus.TermAttestation { return c.host.AttestTerm(shard) }

// post sends to a member, which may be this node.
func (c *Cluster) post(to NodeID, k envelope.Kind, m envelope.Body) {
	c.transmit(to, env.Fast, wire.Append(c.gate.Seal(k, to, m.Msgsize()), m))
}

func (c *Cluster) transmit(to NodeID, lane env.Lane, msg []byte) {
	if to == c.me.ID {
		c.toSelf = append(c.toSelf, msg[envelope.StampBytes:])
	} else if p := c.peers.Find(to); p != nil && p.Addr != "" {
		c.gate.SendAt(p.Addr, to, lane, msg)
	}
}

// Receive takes a message from the node that advertises fromAddr, and keeps it.
func (c *Cluster) Receive(fromAddr string, msg []byte) {
	if c.err != nil {
		return
	}
	switch e, body, admitted := c.gate.Admit(fromAddr, msg); {
	case !admitted:
	case c.state == nil:
		c.seeker.receive(fromAddr, e, body)
	case e.Kind == envelope.Hello:
		envelope.Decode(c.log, body, func(m *hello) { c.greet(fromAddr, m) })
	default:
		c.dispatch(e, body)
	}
}

func (c *Cluster) dispatch(e envelope.Header, body []byte) {
	from := e.From
	switch e.Kind {
	case envelope.App:
		c.stirredAt = c.awake
		c.app.Deliver(from, body)
	case envelope.Raft:
		c.host.Receive(from, body)
	case envelope.Heartbeat:
		envelope.Decode(c.log, body, func(m *liveness.Heartbeat) {
			c.host.Heard(from)
			c.peers.OnHeartbeat(from, m)
			c.notePeerVersion(from, m.Version)
		})
	case envelope.OutOfRoom:
		c.peers.OnOutOfRoom(from)
	case envelope.Timing:
		envelope.Decode(c.log, body, func(m *liveness.Timing) { c.peers.OnTiming(from, m) })
	case envelope.Report:
		envelope.Decode(c.log, body, func(m *report) { c.onReport(from, m) })
	case envelope.Pull:
		envelope.Decode(c.log, body, func(m *pull) {
			if !c.missedRebuild(from, m.Version) {
				c.offerNews(from, m.Version)
				c.notePeerVersion(from, m.Version)
			}
		})
	case envelope.News:
		envelope.Decode(c.log, body, c.screenNews)
	case envelope.Ask:
		envelope.Decode(c.log, body, func(m *ask) { c.onAsk(from, m) })
	case envelope.Answer:
		envelope.Decode(c.log, body, c.onAnswer)
	case envelope.WhoLeads:
		envelope.Decode(c.log, body, func(m *whoLeads) { c.onWhoLeads(from, m) })
	case envelope.Leaders:
		envelope.Decode(c.log, body, func(m *leaders) { c.onLeaders(from, m) })
	case envelope.Handover:
		envelope.Decode(c.log, body, c.onHandover)
	case envelope.Succession:
		envelope.Decode(c.log, body, func(m *succession) { c.onSuccession(from, m) })
	case envelope.Survey:
		envelope.Decode(c.log, body, func(m *survey) { c.onSurvey(from, m) })
	case envelope.Condition:
		envelope.Decode(c.log, body, func(m *condition) { c.onCondition(from, m) })
	case envelope.BackupOrder:
		envelope.Decode(c.log, body, func(m *backup.Order) { c.backups.OnOrder(from, m) })
	case envelope.BackupReply:
		envelope.Decode(c.log, body, c.backups.OnReply)
	case envelope.Announcement, envelope.Announced: // Without a receipt, their worker stores its result before it goes on.
	case envelope.Hello, envelope.Referral, envelope.Stranger, envelope.Refused, envelope.Inquiry, envelope.Testimony:
	}
}

// QuietTicks is how many Ticks may be saved up and made together while the node is
// Quiet. Waking is nearly all that an idle node spends.
const QuietTicks = 5

// Quiet reports whether the node has had nothing but upkeep to do for a while.
func (c *Cluster) Quiet() bool {
	const lull = time.Second
	return c.state != nil && c.gate.Settled() && c.awake-c.stirredAt > lull && len(c.asks.open) == 0 && len(c.leaders.sought) == 0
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
	c.recoverer.tick()
	c.gate.Tick()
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
	if catalogLeadership := c.catalogLeadership(); catalogLeadership != nil {
		catalogLeadership.tick()
		catalogLeadership.tickVersion()
		catalogLeadership.endDuePauses()
	}
}

// Flush does the work that the calls since the last Flush have caused. It is cheap
// when there is none. more asks for another call soon.
func (c *Cluster) Flush() (more bool) {
	if c.err != nil {
		return false
	}
	for len(c.toSelf) > 0 {
		e, body, _ := envelope.Open(c.toSelf[0])
		c.toSelf = c.toSelf[1:]
		c.dispatch(e, body)
	}
	if c.copy.unapplied {
		c.applyCatalog()
	}
	if catalogLeadership := c.catalogLeadership(); catalogLeadership != nil && !c.gate.Paused() { // A sole voter needs no messages.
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
	if c.err = c.me.RefuseRepair(cause); c.err == nil {
		c.me.Condemned = cause.Error()
		c.err = fmt.Errorf("%w to repair itself: %w", ErrRestart, cause)
	}
}

// Close releases the data folder, after all env.Go work has ended.
func (c *Cluster) Close() error {
	err := errors.Join(c.host.Close(), c.engine.Close(), c.noteStoreDamage(c.engine.Err()))
	if c.me.Condemned != "" {
		err = c.folder.WriteIdentity(c.me) // damaged data need not close cleanly
	}
	return errors.Join(err, c.folder.Unlock())
}

// Stats takes time in proportion to the number of local replicas.
func (c *Cluster) Stats() Stats {
	host := c.host.Stats()
	stats := Stats{
		Peers: c.peers.Watching(), PeersDown: c.peers.CountDown(), Replicas: host.Replicas, Leaders: len(c.replicas.led),
		Elections: host.Elections, LeaderMoves: host.Transfers, LogBytes: host.SyncedBytes, Syncs: host.Syncs,
		SnapshotsSent: host.SnapshotsSent, SnapshotsReceived: host.SnapshotsReceived, DiskFull: c.disk.full || c.host.Unstored() > 0,
		DiskFreeBytes: c.disk.freeBytes, Consensus: host, Unbridged: c.host.Unbridged(),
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
