package kernel

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/protocol/wire"
)

// A connection file often names only a cluster's first nodes, and a large fleet boots faster than the Balancer can
// take it off those. So a node that has just been told to send many clients away passes new ones on as it greets them.

// A rush begins with an order for RushMoves clients, and lasts until the next order is due.
const RushMoves, RushLength = 100, 5 * time.Second

type rush struct {
	// to has an address for each client of the order.
	to    []string
	until time.Duration
}

func (g *Gateway) noteRush(moves []move) {
	if g.rush = (rush{}); len(moves) >= RushMoves {
		g.rush.until = g.Env.Now() + RushLength
		for _, m := range moves {
			g.rush.to = append(g.rush.to, m.to)
		}
	}
}

// passOn never delays a client that has had a node before, and so knows the cluster's version.
func (g *Gateway) passOn(hello *wire.Hello, welcome *wire.Welcome) {
	if r := &g.rush; g.Env.Now() < r.until && hello.Machine != "" && hello.ClusterVersion == 0 {
		to := r.to[g.Env.Random()%uint64(len(r.to))]
		others := slices.DeleteFunc(welcome.Addrs, func(addr string) bool { return addr == to })
		welcome.Addrs, welcome.Redirect = slices.Insert(others, 0, to), true
	}
}
