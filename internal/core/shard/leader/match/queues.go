package match

import (
	"container/list"

	"github.com/shardline/shardline/internal/core/shard/command"
)

// A call that must wait is parked in one of its group's queues, until it is answered or withdrawn.

// park adds c to one of its group's queues, in order of arrival.
func (c *Call) park(queue *list.List) {
	c.group.users++
	c.useGroupsPattern()
	c.parkedBytes = parkedBytes + len(c.Encoded)
	c.leader.CountWaiters(c.parkedBytes)
	if back := queue.Back(); back == nil || back.Value.(*Call).Arrival < c.Arrival {
		c.place = queue.PushBack(c)
		return
	}
	later := queue.Front()
	for later.Value.(*Call).Arrival < c.Arrival {
		later = later.Next()
	}
	c.place = queue.InsertBefore(c, later)
}

func (c *Call) parkAsTaker() {
	c.leader.waiters.takers++
	c.park(&c.group.takers)
}

func (c *Call) reads() bool { return c.Kind == command.KindRead || c.Kind == command.KindWatch }

// readQueue is where a read waits.
func (c *Call) readQueue() *list.List {
	if c.IfNone == command.Probe {
		return &c.group.peekers
	}
	return &c.group.readers
}

// unpark takes c out of its queue.
func (c *Call) unpark() {
	if c.reads() {
		c.readQueue().Remove(c.place)
		if watches := c.leader.waiters.watches; watches[c.watch].calls > 1 {
			watches[c.watch] = standing{c.group.Pattern, watches[c.watch].calls - 1, watches[c.watch].isForWait}
		} else {
			delete(watches, c.watch)
		}
	} else {
		c.group.takers.Remove(c.place)
		c.leader.waiters.takers--
		c.leader.forgetTwin(c)
	}
	c.place = nil
	c.leader.CountWaiters(-c.parkedBytes)
	c.leader.leave(c.group)
}

// Withdraw ends c if it waits, and otherwise keeps it from waiting later.
func (c *Call) Withdraw() {
	c.Withdrawn = true
	if c.place != nil {
		c.unpark()
		c.Answer(command.Outcome{Status: command.Cancelled})
	} else if c.Kind == command.KindSupply && c.group != nil {
		c.group.wakeSupplies()
	}
}

// RefuseWaiters ends the calls that wait in a space which has been dropped.
func (l *Leader) RefuseWaiters(space uint64) {
	for place := l.waiters.all.Front(); place != nil; place = place.Next() {
		g := place.Value.(*group)
		if g.Space != space {
			continue
		}
		g.wakeSupplies()
		for _, queue := range [...]*list.List{&g.takers, &g.readers, &g.peekers} {
			for queue.Len() > 0 {
				c := queue.Front().Value.(*Call)
				c.unpark()
				c.Answer(command.SpaceDropped())
			}
		}
	}
}
