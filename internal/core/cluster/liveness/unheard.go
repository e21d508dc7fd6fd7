package liveness

import (
	"slices"
	"time"
)

// unheardAfter is several heartbeats, and several rounds of a search for a leader, which a group's replicas answer.
const unheardAfter = 750 * time.Millisecond

// restartTime is how long a peer that has stopped is taken to be away from all nodes.
const restartTime = time.Minute

// Unheard returns the addresses of the members that are down or have lately sent nothing. It is safe
// from any goroutine, and callers must not change the map. It is empty in a large cluster.
func (ps *Peers) Unheard() map[NodeID]string {
	if unheard := ps.unheard.Load(); unheard != nil {
		return *unheard
	}
	return nil
}

// AreOnlyBusy reports whether this node and the peers that it watches all hear each other, and it or one of them is behind
// with its work. A silent shard is then more likely slow than out of reach. It is safe from any goroutine.
func (ps *Peers) AreOnlyBusy() bool { return ps.areOnlyBusy.Load() }

func (ps *Peers) isUnheard(p *Peer) bool {
	return ps.IsDown(p.ID) || ps.node.Awake()-p.Heard > unheardAfter
}

// isOutOfTouch reports whether another node might reach a peer better than this one does. That is not so of one
// that has stopped in an orderly way, or that is in a long turn and has not been found down for that.
func (ps *Peers) isOutOfTouch(p *Peer) bool {
	if p.Resigning && p.Closed && ps.node.Awake()-p.Heard < restartTime {
		return false
	}
	return p.missesUs || ps.IsDown(p.ID) || ps.isUnheard(p) && !ps.transport.IsBusy(p.Addr)
}

func (ps *Peers) listUnheard() {
	isBusy := func(p *Peer) bool { return ps.transport.IsBusy(p.Addr) }
	ps.areOnlyBusy.Store(!slices.ContainsFunc(ps.watched, ps.isOutOfTouch) && slices.ContainsFunc(ps.watched, isBusy))
	unheard := map[NodeID]string{}
	if !ps.view.IsLarge() {
		for _, member := range ps.state.Members {
			id := NodeID(member.ID)
			if p := ps.byID[id]; p != nil && ps.isUnheard(p) {
				unheard[id] = member.Addr
			}
		}
	}
	ps.unheard.Store(&unheard)
}
