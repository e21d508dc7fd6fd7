package identity

import (
	"time"

	"github.com/shardline/shardline/internal/core/cluster/liveness"
)

// strangers is what tells this cluster's nodes from others.
type strangers struct {
	// addr is a node that was ignored at heardAt.
	addr    string
	heardAt time.Duration
}

func (g *Gate) noteStranger(addr, why string) {
	if g.strangers.addr == "" || g.node.Awake()-g.strangers.heardAt > liveness.StrangerMemory {
		g.strangers.addr, g.strangers.heardAt = addr, g.node.Awake()
		g.log.Warn("ignoring another node; check --join and the data folders", "addr", addr, "reason", why)
	}
}

// forgetStranger takes note that a node of this cluster now has the address.
func (g *Gate) forgetStranger(addr string) {
	if g.strangers.addr == addr {
		g.strangers.addr = ""
	}
}

// Stranger returns the address of a node that was ignored lately, if there is one.
func (g *Gate) Stranger() string {
	if g.node.Awake()-g.strangers.heardAt > liveness.StrangerMemory {
		return ""
	}
	return g.strangers.addr
}
