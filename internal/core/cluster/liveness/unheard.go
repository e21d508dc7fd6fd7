package liveness

import "time"

// unheardAfter is several heartbeats, and several rounds of a search for a leader, which a group's replicas answer.
const unheardAfter = 750 * time.Millisecond

// Unheard returns the addresses of the members that are down or have lately sent nothing. It is safe
// from any goroutine, and callers must not change the map. It is empty in a large cluster.
func (ps *Peers) Unheard() map[NodeID]string {
	if unheard := ps.unheard.Load(); unheard != nil {
		return *unheard
	}
	return nil
}

func (ps *Peers) listUnheard() {
	unheard := map[NodeID]string{}
	if !ps.view.IsLarge() {
		for _, member := range ps.state.Members {
			id := NodeID(member.ID)
			if p := ps.byID[id]; p != nil && (ps.IsDown(id) || ps.node.Awake()-p.Heard > unheardAfter) {
				unheard[id] = member.Addr
			}
		}
	}
	ps.unheard.Store(&unheard)
}
