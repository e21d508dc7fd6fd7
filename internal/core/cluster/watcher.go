package cluster

import (
	"time"

	"github.com/shardline/shardline/internal/core/cluster/envelope"
	"github.com/shardline/shardline/internal/core/cluster/liveness"
	"github.com/shardline/shardline/internal/core/env"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Peers returns what this node knows of the others' whereabouts and health.
func (c *Cluster) Peers() *liveness.Peers { return c.peers }

// addrOf returns a node's address, or "" if it is unknown.
func (c *Cluster) addrOf(id NodeID) string {
	if id == c.me.ID {
		return c.me.Addr
	}
	if p := c.peers.Find(id); p != nil {
		return p.Addr
	}
	return ""
}

// PeerClosed says that the connection with addr broke or could not be made.
func (c *Cluster) PeerClosed(addr string) {
	if c.state != nil && c.err == nil {
		c.peers.Closed(addr)
		c.checkSurvey()
	}
}

func (c *Cluster) tickPeers() {
	c.peers.Tick()
	// Backups and snapshots come from a leader's checkpoint, so a node that can write none gives way too.
	if c.peers.Sickness() != "" || c.host.CannotSave() {
		c.resign()
	} else if !c.replicas.stopping {
		c.replicas.resigning = false
	}
}

// watcher is the Cluster as a liveness.Node.
type watcher struct{ *Cluster }

func (w watcher) Awake() time.Duration { return w.awake }
func (w watcher) Stir()                { w.stirredAt = w.awake }
func (w watcher) LogBytes() uint64     { return w.host.Stats().SyncedBytes }
func (w watcher) Partners() []NodeID   { return w.host.Peers() }

func (w watcher) SetReachable(id NodeID, reachable bool) { w.host.SetReachable(id, reachable) }
func (w watcher) Restarted(id NodeID)                    { w.host.Restarted(id) }
func (w watcher) Congested(id NodeID) bool               { return w.host.Congested(id) }
func (w watcher) BulkCongested(id NodeID)                { w.host.BulkCongested(id) }

func (w watcher) Disconnected(id NodeID) {
	w.host.Disconnected(id)
	w.doubtLeader(id)
}

func (w watcher) SendHeartbeat(to NodeID, m *liveness.Heartbeat) {
	m.Boot, m.Version, m.Resigning, m.DiskFull = w.boot, w.state.Version, w.replicas.resigning, w.disk.full
	w.post(to, envelope.Heartbeat, m)
	w.tellIfOutOfRoom(to)
}

func (w watcher) SendTiming(to NodeID, lane env.Lane, m *liveness.Timing) {
	w.transmit(to, lane, wire.Append(w.gate.Seal(envelope.Timing, to, m.Msgsize()), m))
}
