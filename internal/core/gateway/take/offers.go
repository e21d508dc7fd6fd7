package take

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/gateway/kernel"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A suspended client stays connected, and never answers an offer. If each such taker had its turn with
// a reservation, a live one behind them would wait for them all. So a reservation that nobody accepts in
// time is offered to several times as many takers. The first to accept gets the tuple, and the others
// miss and listen again. The takers that are woken in vain are at most a few for each silent one.

const (
	offerWidening = 4
	// The time-out of an offer is offerTimeoutFactor times what clients usually take, within these bounds.
	LeastOfferTimeout, mostOfferTimeout, offerTimeoutFactor = 100 * time.Millisecond, 2 * time.Second, 4
)

// acceptTime is how long clients take to accept an offer. It rises slowly and falls fast, so that a
// few resumed clients do not slow down the search for live ones.
type acceptTime time.Duration

func (a *acceptTime) observe(took time.Duration) {
	change := acceptTime(min(took, mostOfferTimeout)) - *a
	*a += min(change/8, change/2)
}

func (a acceptTime) maxWait() time.Duration {
	return min(max(offerTimeoutFactor*time.Duration(a), LeastOfferTimeout), mostOfferTimeout)
}

// offerToTakers offers a reservation to the oldest takers of a pattern, or gives it up if there is none.
func (g *Room) offerToTakers(key kernel.QueryKey, count int, shard uint32, token uint64) {
	var takers []*openTake
	for p := g.pools[key]; p != nil && p.takers.Len() > 0 && len(takers) < count; {
		t := p.takers.Front().Value.(*openTake)
		if t.Name != "" && g.Links.IsStuck(t.HomeShard()) { // It could not use the match, and would only keep it from the others.
			t.stopListening()
			t.awaitsHome = true
			continue
		}
		takers, t.offeredAt = append(takers, t), g.Env.Now()
		t.offer(shard, token)
		if t.state != offered { // A named take needs no answer from its client.
			return
		}
	}
	if len(takers) == 0 {
		g.decline(wire.Attempt{Shard: shard, Reservation: token})
		return
	}
	offeredAt := g.Env.Now()
	g.Later(g.acceptTime.maxWait(), func() {
		answered := func(t *openTake) bool { return t.Ended() || t.state != offered || t.offeredAt != offeredAt }
		if !slices.ContainsFunc(takers, answered) {
			g.offerToTakers(key, offerWidening*count, shard, token)
		}
	})
}

// accept takes in a client's answer to its offer.
func (t *openTake) accept(repeated *wire.Request) {
	if repeated.Stamp > t.Gateway.LatestStamp() {
		t.Fail(kernel.ErrFarStamp)
		return
	}
	if repeated.Attempt.Reservation != 0 {
		t.room.acceptTime.observe(t.Gateway.Env.Now() - t.offeredAt)
	}
	t.Attempt, t.Stamp = repeated.Attempt, repeated.Stamp
	t.commit(*repeated.Attempt)
}
