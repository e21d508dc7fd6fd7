package cluster

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/core/consensus"
)

const (
	// A node beats every heartbeatGap, or more slowly if it has so many peers that it
	// would send more often than once in heartbeatGapPerPeer.
	heartbeatGap, heartbeatGapPerPeer = 100 * time.Millisecond, 4 * time.Millisecond
	// quietHeartbeatGap is for the quiet nodes of a large cluster, which often share machines.
	quietHeartbeatGap = 300 * time.Millisecond
	// missedHeartbeats make a peer down. Complete silence may do so sooner: see silence.go.
	missedHeartbeats = 5
	// addressLoyalty is how long an address must be silent before its node is believed
	// to have moved. It keeps a copy of a running node's folder from taking that node's place.
	addressLoyalty = time.Second
	// strangerMemory is how long a node that is no member is remembered.
	strangerMemory = 30 * time.Second
)

// peers is what this node knows of the others' whereabouts and health.
//
// A peer is up while heartbeats make the round trip: each one echoes the serial of
// the last that came the other way, and only a newer echo counts. So a link that
// works one way is down at both ends, and messages that were already on their way
// when a connection closed do not bring a dead node back.
type peers struct {
	byID map[NodeID]*peer
	// watched share a group with this node, and exchange heartbeats with it.
	watched       []*peer
	stale         bool // watched may be out of date
	serial        uint64
	nextHeartbeat time.Duration
	// full counts the watched peers whose disks are nearly full.
	full int
	// heardStamp is set once a member has sent a stamp.
	heardStamp bool

	health  health
	silence silenceWatch
	unheard atomic.Pointer[map[NodeID]string]

	stranger   string
	strangerAt time.Duration
}

type peer struct {
	id NodeID
	// addr is where messages go. It runs ahead of listed, the catalog's, when the node moves.
	addr, listed string
	// heard is when any message last came, or zero. closed is set if the connection broke since.
	heard  time.Duration
	closed bool
	// start and vouched are from that message's stamp.
	start   consensus.Start
	vouched bool
	// rival is the last start that was ignored in its favour.
	rival consensus.Start
	// rivalNonce is the last unsettled copy that was told that this peer runs.
	rivalNonce uint64

	watched, down bool
	boot          uint64
	serial, echo  uint64
	// gap is its interval. slowest is the longest of either side since the last echo.
	echoed, gap, slowest time.Duration
	resigning, diskFull  bool
	// outOfRoomUntil is when its last notice that it is in the last bytes of its disk lapses.
	outOfRoomUntil time.Duration
	health         peerHealth
	// silentFrom is when it was last heard, while it is down for its silence but has not yet missed its heartbeats.
	// outageAt is when it was last seen to have missed them, on the Env's clock.
	silentFrom, outageAt time.Duration
}

func (c *Cluster) peer(id NodeID) *peer {
	p := c.peers.byID[id]
	if p == nil {
		p = &peer{id: id}
		c.peers.byID[id] = p
	}
	return p
}

// addrOf returns a node's address, or "" if it is unknown.
func (c *Cluster) addrOf(id NodeID) string {
	if id == c.me.ID {
		return c.me.Addr
	}
	if p := c.peers.byID[id]; p != nil {
		return p.addr
	}
	return ""
}

// Neighbour returns a random node that shares a group with this one and is up, or zero.
func (c *Cluster) Neighbour() NodeID {
	up := slices.DeleteFunc(slices.Clone(c.peers.watched), func(p *peer) bool { return p.down })
	if len(up) == 0 {
		return 0
	}
	return up[c.env.Random()%uint64(len(up))].id
}

// isDown reports whether there is evidence that a node cannot be reached.
func (c *Cluster) isDown(id NodeID) bool {
	p := c.peers.byID[id]
	return p != nil && (p.watched && p.down || !p.watched && p.closed)
}

// listPeers takes addresses from the catalog.
func (c *Cluster) listPeers() {
	for _, member := range c.state.Members {
		if NodeID(member.ID) == c.me.ID {
			continue
		}
		if p := c.peer(NodeID(member.ID)); p.listed != member.Addr {
			p.listed = member.Addr
			if !c.lately(p) {
				p.addr = member.Addr
			}
		}
	}
	maps.DeleteFunc(c.peers.byID, func(id NodeID, p *peer) bool {
		return !p.watched && c.awake-p.heard > strangerMemory && c.state.Member(uint64(id)) == nil
	})
}

func (c *Cluster) lately(p *peer) bool {
	return p.heard != 0 && !p.closed && c.awake-p.heard < addressLoyalty
}

func (c *Cluster) noteStranger(addr, why string) {
	if c.peers.stranger == "" || c.awake-c.peers.strangerAt > strangerMemory {
		c.peers.stranger, c.peers.strangerAt = addr, c.awake
		c.log.Warn("ignoring another node; check --join and the data folders", "addr", addr, "reason", why)
	}
}

// PeerClosed says that the connection with addr broke or could not be made.
func (c *Cluster) PeerClosed(addr string) {
	if c.state == nil || c.err != nil {
		return
	}
	var closed []*peer
	for _, p := range c.peers.byID {
		if p.addr == addr {
			closed = append(closed, p)
		}
	}
	slices.SortFunc(closed, func(a, b *peer) int { return cmp.Compare(a.id, b.id) })
	for _, p := range closed {
		if !p.closed {
			p.closed = true
			c.doubtLeader(p.id)
		}
		if p.watched && !p.down {
			p.echo = c.peers.serial
			c.setDown(p, true)
			c.sendHeartbeat(p, false) // if only the connection died, this soon shows it
		}
	}
	c.checkSurvey()
}

func (c *Cluster) setDown(p *peer, down bool) {
	p.down, c.stirredAt = down, c.awake
	c.host.SetReachable(p.id, !down)
	c.countFullDisks()
	if down {
		c.log.Info("lost contact with a node", "addr", p.addr)
	} else {
		c.log.Info("in contact with a node", "addr", p.addr)
	}
}

// rewatch makes the watched peers those that share a group with this node.
func (c *Cluster) rewatch() {
	c.peers.stale = false
	ids, old := c.host.Peers(), c.peers.watched
	c.peers.watched = make([]*peer, len(ids))
	for _, p := range old {
		if _, stays := slices.BinarySearch(ids, p.id); !stays {
			p.watched, p.down, p.silentFrom = false, false, 0
			c.host.SetReachable(p.id, true)
		}
	}
	for i, id := range ids {
		p := c.peer(id)
		c.peers.watched[i] = p
		if !p.watched {
			p.watched, p.echoed = true, c.awake
			c.sendHeartbeat(p, false)
		}
	}
	c.countFullDisks()
}

func (c *Cluster) heartbeatGap() time.Duration {
	least := heartbeatGap * c.View().TimeoutScale()
	if len(c.state.Members) > smallCluster && c.Quiet() {
		least = max(least, quietHeartbeatGap)
	}
	return max(least, heartbeatGapPerPeer*time.Duration(len(c.peers.watched)))
}

func (c *Cluster) tickPeers() {
	if c.peers.stale {
		c.rewatch()
	}
	gap := c.heartbeatGap()
	beat := c.awake >= c.peers.nextHeartbeat || c.peers.nextHeartbeat-c.awake > gap
	if beat {
		c.peers.nextHeartbeat = max(min(c.peers.nextHeartbeat, c.awake)+gap, c.awake+gap/2)
	}
	for _, p := range c.peers.watched {
		p.slowest = max(p.slowest, gap, p.gap)
		c.checkPeer(p)
		if beat {
			c.sendHeartbeat(p, false)
		}
	}
	if beat {
		c.timePeers()
		c.listUnheard()
	}
	c.tickHealth()
}

func (c *Cluster) sendHeartbeat(p *peer, reply bool) {
	c.peers.serial++
	c.post(p.id, kindHeartbeat, &heartbeat{
		Boot: c.boot, Serial: c.peers.serial, Echo: p.serial, Millis: uint32(c.heartbeatGap().Milliseconds()),
		Version: c.state.Version, Urgent: p.down, Reply: reply, Resigning: c.replicas.resigning, DiskFull: c.disk.full,
	})
	c.tellIfOutOfRoom(p)
}

func (c *Cluster) onHeartbeat(p *peer, m *heartbeat) {
	newBoot := m.Boot != p.boot
	p.serial, p.gap, p.resigning = m.Serial, time.Duration(m.Millis)*time.Millisecond, m.Resigning
	if p.diskFull != m.DiskFull {
		p.diskFull = m.DiskFull
		c.countFullDisks()
	}
	if m.Echo > p.echo && m.Echo <= c.peers.serial {
		// Only now is the boot ID known to be current, and not a straggler's from an earlier life.
		if newBoot && p.boot != 0 {
			p.health = peerHealth{}
			c.host.Restarted(p.id)
		}
		p.boot = m.Boot
		p.echo, p.echoed, p.slowest = m.Echo, c.awake, 0
		if p.down {
			c.noteReturn(p)
			c.setDown(p, false)
		}
	}
	if !m.Reply && (m.Urgent || newBoot || !p.watched || p.down) {
		c.sendHeartbeat(p, true)
	}
	c.notePeerVersion(p.id, m.Version)
}
