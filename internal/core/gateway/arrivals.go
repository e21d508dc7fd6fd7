package gateway

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A client may list any number of claims, and none need exist. So they are held a part at a time, and the next part
// waits until their shard has said which have ended. The clients take turns in those calls.
// A list is never cut, since a live worker would lose the jobs.

var (
	// arrivalsPerCall is shared by the shards that have a call, and arrivalsPerTurn is one client's part of a call.
	arrivalsPerCall, arrivalsPerTurn = threshold.Of(8192, 4), threshold.Of(256, 2)
	// While mostArrivals wait, a client with a list of more than arrivalsPerCall must come back later.
	mostArrivals = 1 << 21
)

// arrival is claims on one shard that a client has listed.
type arrival struct {
	client  *Client
	secrets []uint64
}

type arrivals struct {
	// queues has the shards that have a call, with what waits for the next.
	queues map[uint32][]arrival
	// waiting counts those claims, and the ones that holdings have listed.
	waiting int
}

var errManyArrivals = errcode.New(errcode.Overloaded, "this node is still taking in the claims of other clients")

func (g *Gateway) hasMostArrivals() bool {
	a := &g.holds.arrivals
	if a.waiting >= mostArrivals {
		a.dropClosed()
		for _, s := range g.holdings {
			s.dropListsOfClosed()
		}
	}
	return a.waiting >= mostArrivals
}

// listRefusal is nil if there is room for a Hello's list.
func (g *Gateway) listRefusal(claims []wire.ClaimID) *errcode.Error {
	if g.hasMostArrivals() && len(claims) > arrivalsPerCall {
		return errManyArrivals
	}
	return nil
}

// ListClaims answers a ping that has claims.
func (c *Client) ListClaims(r *wire.Request) {
	g, reply := c.gateway, &wire.Reply{}
	switch {
	case !c.isOpen():
		return
	case r.Check:
		reply.Claims = slices.DeleteFunc(r.Claims, c.mayHold)
	case g.hasMostArrivals():
		reply = errorReply(errManyArrivals)
	default:
		g.resumeClaims(c, r.Claims)
	}
	c.send(r, reply)
}

// mayBeInForce is for a claim that a connected client has won or listed here. Such a claim is let go only once it has ended.
func (h *holds) mayBeInForce(claim wire.ClaimID) bool {
	if _, isArriving := h.arrivals.queues[claim.Shard]; isArriving || int(claim.Shard) >= len(h.byShard) {
		return isArriving
	}
	_, isHeld := h.byShard[claim.Shard].claims[claim.Secret]
	return isHeld
}

// dropClosed leaves the claims of clients that have gone to the gateways that had them before.
func (a *arrivals) dropClosed() {
	for shard, queue := range a.queues {
		a.queues[shard] = slices.DeleteFunc(queue, func(next arrival) bool {
			if !next.client.isOpen() {
				a.waiting -= len(next.secrets)
			}
			return !next.client.isOpen()
		})
	}
}

// resumeClaims has the claims that a client brings held, if they are in force.
func (g *Gateway) resumeClaims(c *Client, claims []wire.ClaimID) {
	if len(claims) == 0 {
		return
	}
	a, byShard := &g.holds.arrivals, make([][]uint64, g.cluster.View().Shards)
	for _, claim := range claims {
		if int(claim.Shard) < len(byShard) {
			byShard[claim.Shard] = append(byShard[claim.Shard], claim.Secret)
		}
	}
	if a.queues == nil {
		a.queues = map[uint32][]arrival{}
	}
	var idle []uint32
	for i, secrets := range byShard {
		switch shard := uint32(i); {
		case len(secrets) == 0:
		case g.hasHoldings():
			g.holdingsOn(shard).addListed(c, secrets)
		default:
			queue, hasCall := a.queues[shard]
			a.queues[shard], a.waiting = append(queue, arrival{c, secrets}), a.waiting+len(secrets)
			if !hasCall {
				idle = append(idle, shard)
			}
		}
	}
	for _, shard := range idle {
		g.askAboutArrivals(shard)
	}
}

// askAboutArrivals holds the next claims, and reports them at once, since their last gateway is about to call their workers gone.
func (g *Gateway) askAboutArrivals(shard uint32) {
	h, a := &g.holds, &g.holds.arrivals
	queue, report := a.queues[shard], &command.Hold{}
	for len(queue) > 0 && len(report.Claims) < max(arrivalsPerCall/len(a.queues), arrivalsPerTurn) {
		next := queue[0]
		queue[0], queue = arrival{}, queue[1:]
		count := min(len(next.secrets), arrivalsPerTurn)
		if count < len(next.secrets) {
			queue = append(queue, arrival{next.client, next.secrets[count:]})
		}
		for _, secret := range next.secrets[:count] {
			h.add(wire.ClaimID{Shard: shard, Secret: secret}, next.client, 0, 0)
		}
		report.Claims, a.waiting = append(report.Claims, next.secrets[:count]...), a.waiting-count
	}
	if len(report.Claims) == 0 {
		delete(a.queues, shard)
		return
	}
	a.queues[shard] = queue
	g.links.Call(shard, report, func(answer *command.Answer) {
		h.hear(shard, report, answer, g.env.Now())
		g.askAboutArrivals(shard)
	})
}
