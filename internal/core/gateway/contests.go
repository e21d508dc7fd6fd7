package gateway

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Nearly every job's keep-best loses, and one that loses is only a read. So the gateway
// reads the best tuple once for all the finishes that are waiting, and sends those that
// lose on without their update. It took effect, by changing nothing, at that read. Only
// winners cost the best tuple's shard a log entry, and their finishes a second commit.

const (
	// heatsInFlight makes heats grow with the load.
	heatsInFlight = 2
	// contestPatience is how long finishes wait for the read before they go on whole. It
	// outlasts a busy cluster's reads, since whole finishes would only make them slower.
	contestPatience = 400 * time.Millisecond
)

// A finish that has other letters needs a second commit anyway, so the read only delays
// it. That pays from crowdedEntries finishes a tick, when the shards' time counts more.
var crowdedEntries = threshold.Of(200, 0)

type contestKey struct {
	space   uint64
	pattern string
}

// contest is the finishes that would replace the match of one pattern.
type contest struct {
	read  command.Read
	shard uint32
	// waiting need a read that is sent after they came.
	waiting []*task
	heats   []*heat
	// restsUntil is set when the shard was too slow.
	restsUntil time.Duration
	isDue      bool
}

// heat is one read, and the finishes that came before it.
type heat struct {
	call     *link.Call
	sentAt   time.Duration
	finishes []*task
}

type contests struct {
	byPattern map[contestKey]*contest
	due       []*contest
	// entries counts this tick's finishes, and recentEntries those of a busy tick not long ago.
	entries, recentEntries int
}

// isChallenge reports whether all that a parcel holds is one keep-best.
func isChallenge(p *command.Parcel) bool {
	return len(p.Runs) == 0 && len(p.Updates) == 1 && (p.Updates[0].Kind == wire.KeepMax || p.Updates[0].Kind == wire.KeepMin)
}

// enterContest sends a finish on once it is known whether its challenge wins.
func (t *task) enterContest() {
	g, pattern := t.gateway, t.challenge.Updates[0].Pattern
	if g.contests.entries++; len(t.letters) > 0 && g.contests.recentEntries < crowdedEntries {
		t.leaveContest(nil)
		return
	}
	c := g.contests.byPattern[contestKey{t.Space, string(pattern)}]
	if c == nil {
		c = &contest{shard: t.challenge.Shard}
		c.read = command.Read{Query: command.Query{Space: t.Space, Pattern: slices.Clone(pattern)}, Patience: command.Probe}
		g.contests.byPattern[contestKey{t.Space, string(pattern)}] = c
	}
	if g.env.Now() < c.restsUntil {
		t.leaveContest(nil)
		return
	}
	c.waiting = append(c.waiting, t)
	g.contests.markDue(c)
}

// leaveContest sends the finish, with its challenge unless that loses to holder.
func (t *task) leaveContest(holder []byte) {
	if t.ended {
		return
	}
	if holder == nil || command.Replaces(&t.challenge.Updates[0], holder) {
		t.seal(t.challenge)
	}
	t.settleClaim()
}

func (cs *contests) markDue(c *contest) {
	if !c.isDue {
		c.isDue, cs.due = true, append(cs.due, c)
	}
}

func (g *Gateway) flushContests() {
	for _, c := range g.contests.due {
		if c.isDue = false; len(c.waiting) > 0 && len(c.heats) < heatsInFlight {
			g.startHeat(c)
		}
	}
	clear(g.contests.due)
	g.contests.due = g.contests.due[:0]
}

func (g *Gateway) startHeat(c *contest) {
	h := &heat{sentAt: g.env.Now(), finishes: c.waiting}
	c.waiting, c.heats = nil, append(c.heats, h)
	h.call = g.links.Call(c.shard, &c.read, func(a *command.Answer) {
		c.heats = slices.DeleteFunc(c.heats, func(other *heat) bool { return other == h })
		g.contests.markDue(c)
		for _, t := range h.finishes {
			t.leaveContest(a.Outcome.Tuples)
		}
	})
}

// tickContests drops idle contests, and lets finishes commit while the best tuple's shard is down.
func (g *Gateway) tickContests() {
	now, cs := g.env.Now(), &g.contests
	cs.entries, cs.recentEntries = 0, max(cs.entries, cs.recentEntries*7/8)
	for _, key := range slices.SortedFunc(maps.Keys(g.contests.byPattern), contestKey.compare) {
		switch c := g.contests.byPattern[key]; {
		case len(c.heats)+len(c.waiting) == 0 && now >= c.restsUntil:
			delete(g.contests.byPattern, key)
		case len(c.heats) > 0 && now-c.heats[0].sentAt >= contestPatience:
			var finishes []*task
			for _, h := range c.heats {
				g.links.Withdraw(h.call, nil)
				finishes = append(finishes, h.finishes...)
			}
			for _, t := range append(finishes, c.waiting...) {
				t.leaveContest(nil)
			}
			c.heats, c.waiting, c.restsUntil = nil, nil, now+contestPatience
		}
	}
}

func (k contestKey) compare(other contestKey) int {
	return cmp.Or(cmp.Compare(k.space, other.space), cmp.Compare(k.pattern, other.pattern))
}
