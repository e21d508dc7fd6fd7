package leader

import (
	"container/list"

	"github.com/shardline/shardline/internal/core/shard/command"
)

// A call that must wait is parked in one of its group's queues, until it is answered or withdrawn.

// park adds c to one of its group's queues, in order of arrival.
func (c *call) park(queue *list.List) {
	c.group.users++
	c.useGroupsPattern()
	c.parkedBytes = parkedBytes + len(c.Encoded)
	c.leader.countWaiters(c.parkedBytes)
	if back := queue.Back(); back == nil || back.Value.(*call).Arrival < c.Arrival {
		c.place = queue.PushBack(c)
		return
	}
	later := queue.Front()
	for later.Value.(*call).Arrival < c.Arrival {
		later = later.Next()
	}
	c.place = queue.InsertBefore(c, later)
}

func (c *call) reads() bool { return c.Kind == command.KindRead || c.Kind == command.KindWatch }

// readQueue is where a read waits.
func (c *call) readQueue() *list.List {
	if c.IfNone == command.Probe {
		return &c.group.peekers
	}
	return &c.group.readers
}

// unpark takes c out of its queue.
func (c *call) unpark() {
	if c.reads() {
		c.readQueue().Remove(c.place)
		if watches := c.leader.waiters.watches; watches[c.watch].calls > 1 {
			watches[c.watch] = standing{c.group.Pattern, watches[c.watch].calls - 1, watches[c.watch].isForWait}
		} else {
			delete(watches, c.watch)
		}
	} else {
		c.group.takers.Remove(c.place)
		c.leader.forgetTwin(c)
	}
	c.place = nil
	c.leader.countWaiters(-c.parkedBytes)
	c.leader.leave(c.group)
}

// Withdraw ends c if it waits, and otherwise keeps it from waiting later.
func (c *call) Withdraw() {
	c.Withdrawn = true
	if c.place != nil {
		c.unpark()
		c.Answer(command.Outcome{Status: command.Cancelled})
	}
}

func (l *leader) refuseWaiters(space uint64) {
	for place := l.waiters.all.Front(); place != nil; place = place.Next() {
		g := place.Value.(*group)
		for _, queue := range [...]*list.List{&g.takers, &g.readers, &g.peekers} {
			for g.Space == space && queue.Len() > 0 {
				c := queue.Front().Value.(*call)
				c.unpark()
				c.Answer(command.SpaceDropped())
			}
		}
	}
}

func (l *leader) dropApplied(c *call, r result) {
	l.refuseWaiters(c.Space)
	l.walks.WakeFollowings()
	l.wide.ForgetSpans(c.Space)
	l.followPending()
	l.leases.WakeAll() // The timers of its claims are still there.
	c.Answer(r.outcome)
}
