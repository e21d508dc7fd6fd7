package identity

import (
	"maps"
	"slices"
	"time"
)

// An unsettled copy answers no survey, and its address may be in no catalog. So the nodes that it asks speak for it.

// waitingCopy is where a copy has last asked from, while its original was silent.
type waitingCopy struct {
	addr  string
	heard time.Duration
}

func (g *Gate) noteWaitingCopy(id NodeID, addr string) {
	if g.node.Catalog().Member(uint64(id)) != nil {
		g.waiting[id] = waitingCopy{addr, g.node.Awake()}
	}
}

// WaitingCopy is the address at which a member's copied or moved folder waits to learn where it belongs.
type WaitingCopy struct {
	Node NodeID
	Addr string
}

// WaitingCopies returns those that have asked this node lately.
func (g *Gate) WaitingCopies() (copies []WaitingCopy) {
	maps.DeleteFunc(g.waiting, func(_ NodeID, w waitingCopy) bool { return g.node.Awake()-w.heard >= testimonyLife })
	for _, id := range slices.Sorted(maps.Keys(g.waiting)) {
		copies = append(copies, WaitingCopy{id, g.waiting[id].addr})
	}
	return copies
}
