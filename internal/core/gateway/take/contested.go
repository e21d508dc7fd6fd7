package take

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A blocked update of a wide bag waits as a reader, and then needs a round, so a blocked taker gets its match first.
// Once that has happened, it also queues among the takers on each shard. The match that it is offered stays reserved during its round.

const (
	// mostContests bounds a gateway's updates that do so.
	mostContests = 16
	// contestLife is how long one goes on after it has last seen a match.
	contestLife = 5 * time.Second
)

// contest is an update's places among the takers.
type contest struct {
	// queued and shards have one entry for each place.
	queued []*link.Call
	shards []uint32
	offers []wire.Attempt
	endsAt time.Duration
}

// contend follows the sight of a match.
func (o *update) contend() {
	g := o.room
	if o.sightings++; o.sightings == 1 || o.contest == nil && g.contests == mostContests {
		return
	}
	if o.contest == nil {
		o.contest = new(contest)
		g.contests++
	}
	c := o.contest
	c.endsAt = g.Env.Now() + contestLife
	o.Later(contestLife+time.Second, func() {
		if o.contest == c && g.Env.Now() >= c.endsAt {
			o.endContest()
		}
	})
	for _, shard := range o.KnownSpan().Shards() {
		at := slices.Index(c.shards, shard)
		if at < 0 {
			at, c.shards, c.queued = len(c.shards), append(c.shards, shard), append(c.queued, nil)
		} else if c.queued[at].Waiting() {
			continue
		}
		c.queued[at] = g.Call(shard, &command.Reserve{Query: o.QueryKey().Query()}, func(a *command.Answer) {
			if a.Outcome.Status == command.Done {
				c.offers = append(c.offers, wire.Attempt{Shard: shard, Reservation: a.Token})
			}
		})
	}
}

func (o *update) endContest() {
	g, c := o.room, o.contest
	if c == nil {
		return
	}
	o.contest = nil
	g.contests--
	for at, shard := range c.shards {
		g.Links.Withdraw(c.queued[at], func(a *command.Answer) {
			if a.Outcome.Status == command.Done {
				g.decline(wire.Attempt{Shard: shard, Reservation: a.Token})
			}
		})
	}
	for _, offer := range c.offers {
		g.decline(offer)
	}
}
