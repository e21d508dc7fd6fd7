package gateway

import (
	"github.com/shardline/shardline/internal/protocol/wire"
)

// inspectRoom has what one gateway knows for the listings of bags, claims and workers.
type inspectRoom struct {
	*Gateway
	hasPool   func(queryKey) bool
	directory directory
	fleets    fleets
	// loops are those that have reported their slots, by connection.
	loops    map[*Client][]reportedLoop
	outlooks outlooks
	surveys  map[uint64]*survey
}

// newInspectRoom takes hasPool, which reports whether the gateway's takers of a query share their calls.
func newInspectRoom(g *Gateway, hasPool func(queryKey) bool) *inspectRoom {
	return &inspectRoom{
		Gateway: g, hasPool: hasPool, directory: directory{workers: map[uint64]*knownClient{}},
		fleets: fleets{}, loops: map[*Client][]reportedLoop{}, surveys: map[uint64]*survey{},
	}
}

// operationFor returns the operation that lists claims, or bags.
func (g *inspectRoom) operationFor(op wire.Op) operation {
	if op == wire.OpHeld {
		return &heldList{room: g}
	}
	return &bagList{room: g}
}

// greet notes what a new client has said of itself.
func (g *inspectRoom) greet(hello *wire.Hello) { g.directory.enter(hello) }

// seeOff notes that a client has left.
func (g *inspectRoom) seeOff(c *Client) {
	g.forgetLoops(c)
	g.directory.leave(c.id, c.hasClaimed)
}
