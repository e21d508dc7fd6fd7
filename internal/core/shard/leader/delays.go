package leader

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/search"
	"github.com/shardline/shardline/internal/core/store"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// Delayed tuples fall due by the shard's own clock, which runs on its leader's monotonic time. Each
// Promote logs a reading, and a new leader goes on from the last one. It adds the time since it
// applied that entry, or if that is more, the time that its calendar says has passed, which covers
// restarts. So delays never start again, and a calendar that is wrong cannot hold them up for good.
//
// While the shard has timers, the calendar time that is logged never falls behind the shard's clock. Otherwise
// a node whose calendar is ahead would add its error again each time that it took over.

// promotedPerTick is about how many tuples a node's leaders promote in one tick, together. Its followers
// apply as many again for each other replica, and other requests wait for all of that.
var promotedPerTick = threshold.Of(10240, 2)

// mostPromoting bounds a shard's Promotes that are under way while it is behind. With only one, a slow commit would slow them as much.
const mostPromoting = 8

// longestSleep is how soon a leader notices that the tuples of all its timers have been cancelled.
const longestSleep = time.Second

type delays struct {
	// The shard's clock read `start` at `since`.
	start uint64
	since time.Duration
	// leastWall is the least calendar time that may be logged for `since`.
	leastWall uint64
	// lookAt is when a timer may be due, and promoting counts the Promotes that are not applied yet.
	lookAt    time.Duration
	promoting int
	// isBehind says that the last Promote has left tuples that were due.
	isBehind bool
	// moving are the spaces of the latest Promotes that move tuples, until all are applied.
	moving []uint64
	starts timerStarts
	// copiedBytes is what has fallen due in each space, less what was taken, while there is no room; see due_room.go.
	copiedBytes   map[uint64]int
	insertedBytes int
}

func (l *leader) startShardClock() {
	last, wall := l.machine.Time(), l.term.WallMillis()
	passed := max(uint64((l.now() - l.timeAppliedAt).Milliseconds()), wall-min(wall, last.Wall))
	l.delays = delays{start: last.Now + passed, since: l.now(), leastWall: last.Wall + passed}
	l.delays.starts.needed = l.hasUnstartedTimers()
}

func (l *leader) shardNow() uint64 {
	return l.delays.start + uint64((l.now() - l.delays.since).Milliseconds())
}

func (l *leader) shardTime() command.ShardTime {
	d, now := &l.delays, l.shardNow()
	d.leastWall = max(d.leastWall+now-d.start, l.term.WallMillis()) - (now - d.start)
	return command.ShardTime{Now: now, Wall: d.leastWall + now - d.start}
}

// dueSpaces returns the spaces that need a Promote now.
func (l *leader) dueSpaces() []uint64 {
	d := &l.delays
	mayOverlap := d.isBehind && d.promoting < mostPromoting && !l.term.MajorityOutOfRoom(l.shard)
	if d.promoting > 0 && !mayOverlap || l.now() < d.lookAt {
		return nil
	}
	now, sleep := l.shardNow(), uint64(longestSleep.Milliseconds())
	timed := l.machine.TimedSpaces()
	if len(timed) == 0 {
		d.leastWall = 0
		d.forgiveCopies()
	}
	spaces := slices.DeleteFunc(timed, func(space uint64) bool {
		due := max(l.machine.NextDue(space), now)
		sleep = min(sleep, due-now)
		return due > now
	})
	d.lookAt = l.now() + time.Duration(sleep)*time.Millisecond
	return spaces
}

// promoteDue shares one tick's budget among all that is due on this node.
func (h *Host) promoteDue() {
	var calls []*call
	var room dueRoom
	for _, l := range h.leaders {
		l.followRoom()
		if l.delays.promoting == 0 {
			l.delays.moving = nil
		}
	}
	for _, l := range h.leaders {
		for _, space := range l.dueSpaces() {
			if most := room.allowance(l, space); most > 0 {
				l.delays.moving = append(l.delays.moving, space)
				calls = append(calls, l.newCall(&command.Promote{Space: space, At: l.shardTime(), Budget: most}))
			} else if start := l.timerStart(space); start != nil {
				l.delays.promoting++
				l.propose(start)
			}
		}
	}
	for _, c := range calls {
		promote := c.Command.(*command.Promote)
		promote.Budget = min(promote.Budget, uint32(promotedPerTick/len(calls)+1))
		c.leader.delays.promoting++
		c.leader.propose(c)
	}
}

// noteDelayed has the timer of newly delayed tuples started, and tells the waits that they match.
func (l *leader) noteDelayed(bag store.BagKey, first uint64, batch []byte) {
	l.delays.lookAt, l.delays.starts.needed = 0, true
	l.waiters.eachMatch(bag.In(wire.Waiting), batch, func(g *group, _ []byte, _ uint64) {
		if g.delayed != nil {
			g.delayed.Add(bag, first)
		}
		answerWaits(g)
	})
}

// answerWaits tells the group's watches of work in progress that there is some.
func answerWaits(g *group) {
	for place := g.readers.Front(); place != nil; {
		c := place.Value.(*call)
		place = place.Next()
		if c.inProgress {
			c.unpark()
			c.Answer(command.Outcome{Status: command.Done})
		}
	}
}

// answerWaitsWithDelayed calls answerWaits if a match is delayed. If it cannot tell yet, it returns the reader that had to stop.
func (l *leader) answerWaitsWithDelayed(g *group, budget *int) (unfinished *store.Reader) {
	if !l.machine.HasDelayed(g.Space) || g.Area != wire.Waiting || !slices.ContainsFunc(g.undecided, func(c *call) bool { return c.inProgress }) {
		return nil
	}
	if g.delayed == nil {
		g.delayed = new(delayedSearch{Query: search.NewQuery(l.machine, g.Space, wire.Delayed, g.Pattern.Encoded)})
		g.delayed.Restart()
	}
	s := g.delayed
	switch match := s.FindAny(&s.Query, l.store, budget); {
	case match != nil:
		answerWaits(g)
	case !s.Exhausted():
		return &s.Reader
	}
	return nil
}

// delayedSearch finds any delayed match of a group's pattern.
type delayedSearch struct {
	search.Query
	search.Places
}
