package liveness

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/core/topology/catalog"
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
	// StrangerMemory is how long a node that is no member is remembered.
	StrangerMemory = 30 * time.Second
)

// Get returns what is known of a node, which may be nothing yet.
func (ps *Peers) Get(id NodeID) *Peer {
	p := ps.byID[id]
	if p == nil {
		p = &Peer{ID: id}
		ps.byID[id] = p
	}
	return p
}

// Neighbour returns a random node that shares a group with this one and is up, or zero.
func (ps *Peers) Neighbour() NodeID {
	up := slices.DeleteFunc(slices.Clone(ps.watched), func(p *Peer) bool { return p.Down })
	if len(up) == 0 {
		return 0
	}
	return up[ps.env.Random()%uint64(len(up))].ID
}

// IsDown reports whether there is evidence that a node cannot be reached.
func (ps *Peers) IsDown(id NodeID) bool {
	p := ps.byID[id]
	return p != nil && (p.Watched && p.Down || !p.Watched && p.Closed)
}

// Adopt takes a new catalog, with its addresses.
func (ps *Peers) Adopt(state *catalog.State, view *topology.View) {
	ps.state, ps.view = state, view
	for _, member := range ps.state.Members {
		if NodeID(member.ID) == ps.node.Self() {
			continue
		}
		if p := ps.Get(NodeID(member.ID)); p.Listed != member.Addr {
			p.Listed = member.Addr
			if !ps.Lately(p) {
				p.Addr = member.Addr
			}
		}
	}
	maps.DeleteFunc(ps.byID, func(id NodeID, p *Peer) bool {
		return !p.Watched && ps.node.Awake()-p.Heard > StrangerMemory && ps.state.Member(uint64(id)) == nil
	})
}

// Lately reports whether a peer still seems to be at its address.
func (ps *Peers) Lately(p *Peer) bool {
	return p.Heard != 0 && !p.Closed && ps.node.Awake()-p.Heard < addressLoyalty
}

// Closed says that the connection with addr broke or could not be made.
func (ps *Peers) Closed(addr string) {
	var closed []*Peer
	for _, p := range ps.byID {
		if p.Addr == addr {
			closed = append(closed, p)
		}
	}
	slices.SortFunc(closed, func(a, b *Peer) int { return cmp.Compare(a.ID, b.ID) })
	for _, p := range closed {
		if !p.Closed {
			p.Closed = true
			ps.node.Disconnected(p.ID)
		}
		if p.Watched && !p.Down {
			p.echo = ps.serial
			ps.setDown(p, true)
			ps.sendHeartbeat(p, false) // if only the connection died, this soon shows it
		}
	}
}

func (ps *Peers) setDown(p *Peer, down bool) {
	p.Down = down
	ps.node.Stir()
	ps.node.SetReachable(p.ID, !down)
	ps.countFullDisks()
	if down {
		ps.log.Info("lost contact with a node", "addr", p.Addr)
	} else {
		ps.log.Info("in contact with a node", "addr", p.Addr)
	}
}

// Rewatch makes the watched peers those that share a group with this node.
func (ps *Peers) Rewatch() {
	ps.stale = false
	ids, old := ps.node.Partners(), ps.watched
	ps.watched = make([]*Peer, len(ids))
	for _, p := range old {
		if _, stays := slices.BinarySearch(ids, p.ID); !stays {
			p.Watched, p.Down, p.silentFrom = false, false, 0
			ps.node.SetReachable(p.ID, true)
		}
	}
	for i, id := range ids {
		p := ps.Get(id)
		ps.watched[i] = p
		if !p.Watched {
			p.Watched, p.watchedAt, p.echoed = true, ps.node.Awake(), ps.node.Awake()
			ps.sendHeartbeat(p, false)
		}
	}
	ps.countFullDisks()
}

func (ps *Peers) heartbeatGap() time.Duration {
	least := heartbeatGap * ps.view.TimeoutScale()
	if len(ps.state.Members) > topology.SmallCluster && ps.node.Quiet() {
		least = max(least, quietHeartbeatGap)
	}
	return max(least, heartbeatGapPerPeer*time.Duration(len(ps.watched)))
}

// Tick sends the heartbeats that are due, and judges the peers and this node.
func (ps *Peers) Tick() {
	if ps.stale {
		ps.Rewatch()
	}
	now, gap := ps.env.Now(), ps.heartbeatGap()
	beat := now >= ps.nextHeartbeat || ps.nextHeartbeat-now > gap
	if beat {
		ps.nextHeartbeat = max(min(ps.nextHeartbeat, now)+gap, now+gap/2)
	}
	for _, p := range ps.watched {
		p.slowest = max(p.slowest, gap, p.gap)
		ps.checkPeer(p)
		if beat {
			ps.sendHeartbeat(p, false)
		}
	}
	if beat {
		ps.timePeers()
		ps.listUnheard()
	}
	ps.tickHealth()
}

func (ps *Peers) sendHeartbeat(p *Peer, reply bool) {
	ps.serial++
	ps.node.SendHeartbeat(p.ID, &Heartbeat{
		Serial: ps.serial, Echo: p.serial, Millis: uint32(ps.heartbeatGap().Milliseconds()),
		Urgent: p.Down, Reply: reply,
	})
}

// OnHeartbeat takes a heartbeat that has been admitted.
func (ps *Peers) OnHeartbeat(from NodeID, m *Heartbeat) {
	p := ps.byID[from]
	newBoot := m.Boot != p.boot
	p.serial, p.gap, p.Resigning = m.Serial, time.Duration(m.Millis)*time.Millisecond, m.Resigning
	p.missesUs = m.Urgent
	if p.DiskFull != m.DiskFull {
		p.DiskFull = m.DiskFull
		ps.countFullDisks()
	}
	if m.Echo > p.echo && m.Echo <= ps.serial {
		// Only now is the boot ID known to be current, and not a straggler's from an earlier life.
		if newBoot && p.boot != 0 {
			p.health = peerHealth{}
			ps.node.Restarted(p.ID)
		}
		p.boot = m.Boot
		p.echo, p.echoed, p.slowest = m.Echo, ps.node.Awake(), 0
		if p.Down {
			ps.noteReturn(p)
			ps.setDown(p, false)
		}
	}
	if !m.Reply && (m.Urgent || newBoot || !p.Watched || p.Down) {
		ps.sendHeartbeat(p, true)
	}
}
