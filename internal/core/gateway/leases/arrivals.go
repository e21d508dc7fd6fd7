package gateway

import (
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A client may list any number of claims, and none need exist. So they are reported a part at a time, and the next part
// waits until their shard has said which have ended. A list is never cut, since a live worker would lose the jobs.

// While mostArrivals listed claims wait, a client with a list of more than shortList must come back later.
var mostArrivals, shortList = 1 << 21, threshold.Of(8192, 4)

var errManyArrivals = errcode.New(errcode.Overloaded, "this node is still taking in the claims of other clients")

func (g *leaseKeeper) hasMostArrivals() bool {
	if g.listedClaims >= mostArrivals {
		for _, s := range g.holdings {
			s.dropListsOfClosed()
		}
	}
	return g.listedClaims >= mostArrivals
}

// listRefusal is nil if there is room for a Hello's list.
func (g *leaseKeeper) listRefusal(claims []wire.ClaimID) *errcode.Error {
	if g.hasMostArrivals() && len(claims) > shortList {
		return errManyArrivals
	}
	return nil
}

// resumeClaims has the claims that a client brings held, if they are in force.
func (g *leaseKeeper) resumeClaims(c *holder, claims []wire.ClaimID) {
	if len(claims) == 0 {
		return
	}
	byShard := make([][]uint64, g.cluster.View().Shards)
	for _, claim := range claims {
		if int(claim.Shard) < len(byShard) {
			byShard[claim.Shard] = append(byShard[claim.Shard], claim.Secret)
		}
	}
	for shard, secrets := range byShard {
		if len(secrets) > 0 {
			g.holdingsOn(uint32(shard)).addListed(c, secrets)
		}
	}
}
