package gateway

import (
	"github.com/shardline/shardline/internal/protocol/wire"
)

// finishRoom has the requests that end or renew claims on one gateway.
type finishRoom struct {
	*Gateway
	reads     *reads
	tables    *stockRoom
	merger    merger
	lingering lingering
	prechecks precheckRate
}

func newFinishRoom(g *Gateway, reader *reads, tables *stockRoom) *finishRoom {
	return &finishRoom{Gateway: g, reads: reader, tables: tables, merger: merger{open: map[mergeKey]*settleCall{}}}
}

// operationFor returns the operation of a request that ends or renews claims.
func (g *finishRoom) operationFor(op wire.Op) operation {
	switch op {
	case wire.OpRenew:
		return new(renew)
	case wire.OpAnnounce:
		return new(announce)
	default:
		return &settle{room: g}
	}
}

// tick begins the requests that have waited for company.
func (g *finishRoom) tick() {
	g.prechecks.tick()
	g.lingering.tick()
}
