package liveness

import "time"

func (ps *Peers) countFullDisks() {
	ps.full = 0
	for _, p := range ps.watched {
		if p.DiskFull && !p.Down {
			ps.full++
		}
	}
}

// AnyDiskFull reports whether a live peer is near a full disk.
func (ps *Peers) AnyDiskFull() bool { return ps.full > 0 }

// SaysOutOfRoom reports whether a peer is in the last bytes of its disk.
func (ps *Peers) SaysOutOfRoom(p *Peer) bool { return ps.node.Awake() < p.outOfRoomUntil }

// OnOutOfRoom takes a peer's notice of that, and lets it outlast a few lost ones.
func (ps *Peers) OnOutOfRoom(from NodeID) {
	p := ps.byID[from]
	p.outOfRoomUntil = ps.node.Awake() + max(3*p.gap, time.Second)
}
