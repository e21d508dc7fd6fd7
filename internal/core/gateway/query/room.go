// Package query serves counts, scans and tops.
package query

import (
	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Room has the counts, scans and tops of one gateway.
type Room struct {
	*kernel.Gateway
	// topMerges are the answers to large tops that are yet to be merged.
	topMerges []topMerge
	// views are those of the scans that may have pages left, in order.
	views map[scanner][]uint64
}

// New returns the room of one gateway.
func New(g *kernel.Gateway) *Room {
	return &Room{Gateway: g, views: map[scanner][]uint64{}}
}

// OperationFor returns the operation of a count, a scan or a top.
func (g *Room) OperationFor(op wire.Op) kernel.Operation {
	switch op {
	case wire.OpCount:
		return new(count)
	case wire.OpScan:
		return &scan{room: g}
	default:
		return &top{room: g}
	}
}

// IsMerging reports whether large tops have answers left to merge.
func (g *Room) IsMerging() bool { return len(g.topMerges) > 0 }
