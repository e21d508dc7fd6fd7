package link

import (
	"time"

	"github.com/shardline/shardline/internal/core/topology"
)

// Holdup is the calls that a node holds back.
type Holdup struct {
	// Calls wait for a node's processors, or else for disks or the network.
	Calls, ForProcessor [Classes]int
	// Lasting counts the calls at windows that have been full for a second. Most of them wait for Node.
	Lasting int
	Node    topology.NodeID
	// IsNodeBusy says that Node is short of processor time.
	IsNodeBusy bool
}

// HeldCalls is how many calls are held back.
func (l *Links) HeldCalls() int { return l.heldCalls }

// Holdup returns what is held back now.
func (l *Links) Holdup() (h Holdup) {
	if l.heldCalls == 0 {
		return h
	}
	most := 0
	for _, w := range l.windows {
		calls := 0
		for class, queue := range w.held {
			calls += queue.size
			h.Calls[class] += queue.size
			if w.isNodeBusy {
				h.ForProcessor[class] += queue.size
			}
		}
		if l.env.Now()-w.clearAt < time.Second {
			continue
		}
		if h.Lasting += calls; calls > most {
			most, h.Node, h.IsNodeBusy = calls, w.node, w.isNodeBusy
		}
	}
	return h
}
