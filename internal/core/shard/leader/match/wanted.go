package match

import (
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/store"
)

// A silent worker's claim is spared until its job is wanted (leases/sparing.go). Only the waiters can tell that.

// wantedFor outlasts a sweep, so that all the matches come back although the first have served the taker.
const wantedFor = time.Second

// MayBeWanted is false if no taker waits for any of a bag's spared jobs, and that is cheaper to see than to match them all.
func (l *Leader) MayBeWanted(bag store.BagKey, spared int, sweep uint64, budget *int) (may bool) {
	l.waiters.eachClass(bag, func(c *class) {
		switch {
		case !c.pattern.Selective():
			may = may || l.wants(c.groups[""], sweep)
		case len(c.groups) > spared:
			may = true
		default:
			*budget -= len(c.groups)
			for _, g := range c.groups {
				may = may || g.takers.Len() > 0 || l.Now() < g.wantedUntil
			}
		}
	})
	return may
}

// wants is for a group that a spared job matches. It also gives the pools that wait there their notices.
func (l *Leader) wants(g *group, sweep uint64) bool {
	if g.sweep != sweep && g.free.Exhausted() {
		g.sweep = sweep
		for place := g.takers.Front(); place != nil && l.Now() >= g.wantedUntil; place = place.Next() {
			switch c := place.Value.(*Call); {
			case !c.blocked:
			case c.Kind == command.KindReserve && !c.isQueued:
				c.Ticket.Answer(&command.Answer{Outcome: command.Outcome{Status: command.Dry}, Spared: true})
			default:
				g.wantedUntil = l.Now() + wantedFor
			}
		}
	}
	return l.Now() < g.wantedUntil
}

func (l *Leader) serveStarved(c *Call) {
	for _, c.isForJobs = range []bool{false, true} { // The call does not say which its takers are.
		l.groupFor(c).wantedUntil = l.Now() + wantedFor
	}
	l.needs.SweepNow()
	c.Answer(command.Outcome{Status: command.Done})
}

// IsWanted reports whether a taker waits for a spared job.
func (l *Leader) IsWanted(bag store.BagKey, job []byte, sweep uint64) (is bool) {
	l.waiters.eachMatch(bag, job, func(g *group, _ []byte, _ uint64) { is = is || l.wants(g, sweep) })
	return is
}
