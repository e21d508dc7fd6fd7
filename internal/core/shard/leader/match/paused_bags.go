package match

import (
	"maps"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/leader/search"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// The catalog says which bags are paused, and each shard logs a copy, since a new leader's own view may be old. From the
// moment that it proposes the copy, a leader picks no job of those bags for a claim. So none follows the copy in the log.
// models/pause.pml checks this.
//
// Claims whose pattern meets a paused bag wait in a group of their own, which does not see that bag. Plain takes stay in
// the usual group, and so are not held up behind them.

// pausedBags is the latest copy of each space, applied or not.
type pausedBags struct {
	copies map[uint64]command.Pause
	// patterns has only the spaces with paused bags.
	patterns search.Paused
	view     *topology.View
}

func (p *pausedBags) adopt(pause command.Pause) {
	p.copies[pause.Space] = pause
	delete(p.patterns, pause.Space)
	for rest := []byte(pause.Patterns); len(rest) > 0; {
		after, _ := msgp.Skip(rest) // a catalog has checked it
		p.patterns[pause.Space], rest = append(p.patterns[pause.Space], tuple.MustParsePattern(rest[:len(rest)-len(after)])), after
	}
}

// InheritPauses begins with the pauses that the shard has logged.
func (l *Leader) InheritPauses() {
	l.paused = pausedBags{copies: map[uint64]command.Pause{}, patterns: map[uint64][]*tuple.Pattern{}}
	for _, pause := range l.Machine.Pauses() {
		l.paused.adopt(pause)
	}
	l.FollowPauses()
}

// FollowPauses completes the commands whose gateways have died, and those that an emptied or restored space has inherited.
func (l *Leader) FollowPauses() {
	p, view := &l.paused, l.Links.View()
	if view == p.view {
		return
	}
	p.view = view
	for _, space := range slices.Concat(slices.Sorted(maps.Keys(p.patterns)), slices.Sorted(maps.Keys(view.Pauses()))) {
		if pause := command.NewPause(space, view.ClusterID, view.Version, view.Pauses()[space]); pause.Patterns != p.copies[space].Patterns && pause.Replaces(p.copies[space]) {
			l.logPause(l.NewCall(pause), pause)
		}
	}
}

// IsPaused reports whether no job of a bag may be claimed.
func (l *Leader) IsPaused(bag store.BagKey) bool { return l.paused.patterns.Hides(bag) }

func (l *Leader) servePause(c *Call, asked *command.Pause) { l.logPause(&c.Call, asked) }

func (l *Leader) logPause(c *kernel.Call, asked *command.Pause) {
	l.Propose(c)
	if before := l.paused.copies[asked.Space]; asked.Replaces(before) {
		if l.paused.adopt(*asked); asked.Patterns != before.Patterns {
			l.regroupClaims(asked.Space)
		}
	}
}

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
	if len(l.paused.patterns) > 0 && c.seeksJobs() && l.paused.patterns.Meet(c.Space, g.Pattern) {
		return l.groupOf(c.Space, c.Area, c.Pattern, &l.paused.patterns)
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
		if g.Paused != nil {
			g.free.Restart()
			g.present.Restart()
			missWatches(g)
			l.wake(g)
		}
		l.moveClaims(g)
	}
	for _, c := range l.urgencies.calls {
		before := c.group
		c.group = l.groupFor(c)
		c.group.users++
		l.leave(before)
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
