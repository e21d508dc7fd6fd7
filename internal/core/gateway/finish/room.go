// Package finish serves the requests that end or renew claims, and merges a turn's finishes into one command for each shard.
package finish

import (
	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/core/gateway/reads"
	"github.com/shardline/shardline/internal/core/gateway/stock"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Room has the requests that end or renew claims on one gateway.
type Room struct {
	*kernel.Gateway
	reads     *reads.Room
	tables    *stock.Room
	merger    merger
	samples   samples
	prechecks precheckRate
}

// New returns the room of one gateway.
func New(g *kernel.Gateway, reader *reads.Room, tables *stock.Room) *Room {
	return &Room{Gateway: g, reads: reader, tables: tables, merger: merger{open: map[mergeKey]*settleCall{}}}
}

// OperationFor returns the operation of a request that ends or renews claims.
func (g *Room) OperationFor(op wire.Op) kernel.Operation {
	switch op {
	case wire.OpRenew:
		return new(renew)
	case wire.OpAnnounce:
		return new(announce)
	default:
		return &settle{room: g}
	}
}

// Tick is called at each of the gateway's.
func (g *Room) Tick() { g.prechecks.tick() }
