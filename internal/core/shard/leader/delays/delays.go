package delays

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/threshold"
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

// Leader is a term's clock and timers.
type Leader struct {
	*kernel.Term
	host *Host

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
	copiedBytes map[uint64]int
}

func (l *Leader) startShardClock(appliedAt time.Duration) {
	last, wall := l.Machine.Delays.Time(), l.WallMillis()
	passed := max(uint64((l.Now() - appliedAt).Milliseconds()), wall-min(wall, last.Wall))
	l.start, l.since, l.leastWall = last.Now+passed, l.Now(), last.Wall+passed
	l.starts.needed = l.hasUnstartedTimers()
}

func (l *Leader) shardNow() uint64 {
	return l.start + uint64((l.Now() - l.since).Milliseconds())
}

func (l *Leader) shardTime() command.ShardTime {
	now := l.shardNow()
	l.leastWall = max(l.leastWall+now-l.start, l.WallMillis()) - (now - l.start)
	return command.ShardTime{Now: now, Wall: l.leastWall + now - l.start}
}

// dueSpaces returns the spaces that need a Promote now.
func (l *Leader) dueSpaces() []uint64 {
	mayOverlap := l.isBehind && l.promoting < mostPromoting && !l.MajorityOutOfRoom(l.Shard)
	if l.promoting > 0 && !mayOverlap || l.Now() < l.lookAt {
		return nil
	}
	now, sleep := l.shardNow(), uint64(longestSleep.Milliseconds())
	timed := l.Machine.Delays.TimedSpaces()
	if len(timed) == 0 {
		l.leastWall = 0
		l.forgiveCopies()
	}
	spaces := slices.DeleteFunc(timed, func(space uint64) bool {
		due := max(l.Machine.Delays.NextDue(space), now)
		sleep = min(sleep, due-now)
		return due > now
	})
	l.lookAt = l.Now() + time.Duration(sleep)*time.Millisecond
	return spaces
}

// PromoteDue shares one tick's budget among all that is due on this node.
func (h *Host) PromoteDue() {
	type due struct {
		leader *Leader
		call   *kernel.Call
	}
	var calls []due
	var room dueRoom
	for _, l := range h.leaders {
		l.followRoom()
		if l.promoting == 0 {
			l.moving = nil
		}
	}
	for _, l := range h.leaders {
		for _, space := range l.dueSpaces() {
			if most := room.allowance(l, space); most > 0 {
				l.moving = append(l.moving, space)
				calls = append(calls, due{l, l.NewCall(&command.Promote{Space: space, At: l.shardTime(), Budget: most})})
			} else if start := l.timerStart(space); start != nil {
				l.promoting++
				l.Propose(start)
			}
		}
	}
	for _, c := range calls {
		promote := c.call.Command.(*command.Promote)
		promote.Budget = min(promote.Budget, uint32(promotedPerTick/len(calls)+1))
		c.leader.promoting++
		c.leader.Propose(c.call)
	}
}

// NoteTimer follows the storing of delayed tuples, whose timer has yet to be started.
func (l *Leader) NoteTimer() { l.lookAt, l.starts.needed = 0, true }
