package gateway

import (
	"github.com/shardline/shardline/internal/protocol/wire"
)

// queryRoom has the counts, scans and tops of one gateway.
type queryRoom struct {
	*Gateway
	// topMerges are the answers to large tops that are yet to be merged.
	topMerges []topMerge
	// views are those of the scans that may have pages left, in order.
	views map[scanner][]uint64
}

func newQueryRoom(g *Gateway) *queryRoom {
	return &queryRoom{Gateway: g, views: map[scanner][]uint64{}}
}

// operationFor returns the operation of a count, a scan or a top.
func (g *queryRoom) operationFor(op wire.Op) operation {
	switch op {
	case wire.OpCount:
		return new(count)
	case wire.OpScan:
		return &scan{room: g}
	default:
		return &top{room: g}
	}
}

// isMerging reports whether large tops have answers left to merge.
func (g *queryRoom) isMerging() bool { return len(g.topMerges) > 0 }
