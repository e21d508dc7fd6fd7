package cluster

import (
	"fmt"
	"slices"
)

// Holdup is the work that a node has been holding back.
type Holdup struct {
	Calls int
	// Most of the calls wait for Node's processors if IsNodeBusy is set, and otherwise for disks or the network.
	Node            NodeID
	IsNodeBusy      bool
	IsShortOfMemory bool
}

// SetHoldup says what a status is to show.
func (c *Cluster) SetHoldup(h Holdup) { c.surveyor.holdup = h }

// describeHoldup is empty if nothing is held back.
func (c *Cluster) describeHoldup() (text string) {
	const memory = "waiting requests fill their share of its --memory"
	switch h := c.surveyor.holdup; {
	case h.Calls == 0 && h.IsShortOfMemory:
		return memory
	case h.Calls == 0:
		return ""
	case h.IsNodeBusy:
		text = fmt.Sprintf("%d calls wait for the processors of %s", h.Calls, c.addrOf(h.Node))
	default:
		text = fmt.Sprintf("%d calls wait for the disks or the network of shards that %s leads", h.Calls, c.addrOf(h.Node))
	}
	if c.surveyor.holdup.IsShortOfMemory {
		text += ", and " + memory
	}
	return text
}

// holdupAdvice is one sentence for all nodes, since an overloaded leader holds up every gateway.
func holdupAdvice(members []surveyed) []string {
	holds := func(m surveyed) bool { return m.condition != nil && m.HeldBack != "" }
	first := slices.IndexFunc(members, holds)
	if first < 0 {
		return nil
	}
	return []string{fmt.Sprintf("Holding work back: %s. At %s, %s. If this lasts, add what is short or ask for less.",
		name(members, holds), members[first].Addr, members[first].HeldBack)}
}
