package match

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/policy"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// A leader picks no job for a claim from a bag that its policy holds back. Claims whose pattern meets such a bag wait in a
// group of their own, which does not see that bag. Plain takes stay in the usual group, and so are not held up behind them.

// FollowJobRules puts a space's new rules in force. It also follows a change of its rates.
func (l *Leader) FollowJobRules(space uint64, rules []policy.JobRule) {
	delete(l.paused, space)
	for _, rule := range rules {
		l.paused[space] = append(l.paused[space], tuple.MustParsePattern([]byte(rule.Bags)))
	}
	l.regroupClaims(space)
}

// IsPaused reports whether no job of a bag may be claimed.
func (l *Leader) IsPaused(bag store.BagKey) bool { return l.paused.Hides(bag) }

func (l *Leader) serveReserveJob(c *Call, asked *command.ReserveJob) {
	c.isForJobs, c.isQueued = true, asked.IsQueue
	c.Become(&command.Reserve{Query: c.Query})
	l.serveReserve(c)
}

func (l *Leader) serveWatchJobs(c *Call) {
	watch := &command.Watch{Query: c.Query}
	c.isForJobs = true
	c.Become(watch)
	l.acceptWatch(c, watch)
}

func (c *Call) seeksJobs() bool { return c.Lease != nil || c.isForJobs }

// groupFor returns the group in which a call looks for free matches.
func (l *Leader) groupFor(c *Call) *group {
	g := l.groupOf(c.Space, c.Area, c.Pattern, nil)
	if c.seeksJobs() && (len(l.paused) > 0 && l.paused.Meet(c.Space, g.Pattern) || l.needs.Rates.Meets(c.Space, g.Pattern)) {
		return l.groupOf(c.Space, c.Area, c.Pattern, &l.paused)
	}
	return g
}

// regroupClaims follows a change of a space's paused bags.
func (l *Leader) regroupClaims(space uint64) {
	for place := l.waiters.all.Front(); place != nil; place = place.Next() {
		g := place.Value.(*group)
		if g.Space != space {
			continue
		}
		g.wakeSupplies()
		if g.Paused != nil {
			g.free.Restart()
			g.present.Restart()
			missWatches(g)
			l.wake(g)
		}
		l.moveClaims(g)
	}
	for _, c := range l.urgencies.calls {
		if before := c.group; c.Space == space {
			c.group = l.groupFor(c)
			c.group.users++
			l.leave(before)
		}
	}
}

// missWatches has the probes for jobs start again, since a bag that they have passed over may be open now.
func missWatches(g *group) {
	for g.readers.Len() > 0 {
		c := g.readers.Front().Value.(*Call)
		c.unpark()
		c.Answer(command.Outcome{Status: command.Missed})
	}
}

// moveClaims merges a group's claims into the group where they now belong, in order of arrival.
func (l *Leader) moveClaims(from *group) {
	var claims []*Call
	for at := from.takers.Front(); at != nil; at = at.Next() {
		if c := at.Value.(*Call); c.seeksJobs() {
			claims = append(claims, c)
		}
	}
	if len(claims) == 0 || l.groupFor(claims[0]) == from {
		return
	}
	to := l.groupFor(claims[0])
	later := to.takers.Front()
	for _, c := range claims {
		for later != nil && later.Value.(*Call).Arrival < c.Arrival {
			later = later.Next()
		}
		from.takers.Remove(c.place)
		if c.group, c.place = to, to.takers.PushBack(c); later != nil {
			to.takers.MoveBefore(c.place, later)
		}
		to.users++
		l.leave(from)
	}
	from.undecided = slices.DeleteFunc(from.undecided, func(c *Call) bool {
		if c.group == to {
			to.undecided = append(to.undecided, c)
		}
		return c.group == to
	})
	l.wake(to)
}
