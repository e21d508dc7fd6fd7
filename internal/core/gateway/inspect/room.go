// Package inspect lists bags, claims and workers, from what the shards and the other gateways know.
package inspect

import (
	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Room has what one gateway knows for the listings of bags, claims and workers.
type Room struct {
	*kernel.Gateway
	hasPool   func(kernel.QueryKey) bool
	directory directory
	fleets    func() []admin.Fleet
	outlooks  outlooks
	surveys   map[uint64]*survey
	// announced is the last space that AnnounceSpaces has seen to.
	announced uint64
}

// New takes HasPool, which reports whether the gateway's takers of a query share their calls, and the source of its share of the fleets.
func New(g *kernel.Gateway, hasPool func(kernel.QueryKey) bool, fleets func() []admin.Fleet) *Room {
	return &Room{
		Gateway: g, hasPool: hasPool, directory: directory{workers: map[uint64]*knownClient{}},
		fleets: fleets, surveys: map[uint64]*survey{},
	}
}

// OperationFor returns the operation that lists claims, or bags.
func (g *Room) OperationFor(op wire.Op) kernel.Operation {
	if op == wire.OpHeld {
		return &heldList{room: g}
	}
	return &bagList{room: g}
}

// Greet notes what a new client has said of itself.
func (g *Room) Greet(hello *wire.Hello) { g.directory.enter(hello) }

// SeeOff notes that a client has left.
func (g *Room) SeeOff(c *kernel.Client) { g.directory.leave(c.ID(), c.HasClaimed()) }
