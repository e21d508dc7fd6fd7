package leases

import (
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A client may list any number of claims, and none need exist. So they are reported a part at a time, and the next part
// waits until their shard has said which have ended. A list is never cut, since a live worker would lose the jobs.

// While MostArrivals listed claims wait, a client with a list of more than ShortList must come back later.
var MostArrivals, ShortList = 1 << 21, threshold.Of(8192, 4)

// ErrManyArrivals refuses a list of claims for now.
var ErrManyArrivals = errcode.New(errcode.Overloaded, "this node is still taking in the claims of other clients")

// HasMostArrivals reports whether no further list of claims can be taken in for now.
func (g *Keeper) HasMostArrivals() bool {
	if g.listedClaims >= MostArrivals {
		for _, s := range g.holdings {
			s.dropListsOfClosed()
		}
	}
	return g.listedClaims >= MostArrivals
}

// ListRefusal is nil if there is room for a Hello's list.
func (g *Keeper) ListRefusal(claims []wire.ClaimID) *errcode.Error {
	if g.HasMostArrivals() && len(claims) > ShortList {
		return ErrManyArrivals
	}
	return nil
}

// ResumeClaims has the claims that a client brings held, if they are in force.
func (g *Keeper) ResumeClaims(c *Holder, claims []wire.ClaimID) {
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
			g.On(uint32(shard)).addListed(c, secrets)
		}
	}
}
