package cluster

import (
	"time"

	"github.com/shardline/shardline/internal/core/cluster/liveness"
)

// strangers is what tells this cluster's nodes from others.
type strangers struct {
	// heardStamp is set once a member has sent a stamp.
	heardStamp bool
	// addr is a node that was ignored at heardAt.
	addr    string
	heardAt time.Duration
}

func (c *Cluster) noteStranger(addr, why string) {
	if c.strangers.addr == "" || c.awake-c.strangers.heardAt > liveness.StrangerMemory {
		c.strangers.addr, c.strangers.heardAt = addr, c.awake
		c.log.Warn("ignoring another node; check --join and the data folders", "addr", addr, "reason", why)
	}
}
