package match

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
)

// A gateway keeps a Supply call at each shard of an open pattern or wide bag that its workers claim by, so that it can send them
// where the jobs are. The answer is only a guess, and needs no read barrier.

// urgencyCheckEvery is how often those calls are looked at. An answer above priority 0 is repeated as often.
const urgencyCheckEvery = 100 * time.Millisecond

// urgencies are the Supply calls that may get news at any time. One that has no jobs, and whose gateway knows so, can
// only get it from a new match. It sleeps in its group until then, so that the patterns of the past cost nothing.
type urgencies struct {
	calls   []*Call
	checkAt time.Duration
}

func (l *Leader) serveUrgency(c *Call) {
	c.Ticket.Await(c)
	c.isForJobs = true
	c.group = l.groupFor(c)
	c.group.users++
	c.useGroupsPattern()
	l.urgencies.calls = append(l.urgencies.calls, c)
}

// CheckUrgencies answers the Supply calls that have news.
func (l *Leader) CheckUrgencies() {
	u := &l.urgencies
	if l.Now() < u.checkAt {
		return
	}
	u.checkAt = l.Now() + urgencyCheckEvery
	u.calls = slices.DeleteFunc(u.calls, func(c *Call) bool {
		answer, ready, isBare := l.urgency(c)
		switch {
		case ready:
			c.Ticket.Answer(&answer)
			l.leave(c.group)
		case isBare:
			c.group.sleepingSupplies = append(c.group.sleepingSupplies, c)
		}
		return ready || isBare
	})
}

// wakeSupplies has the group's Supply calls looked at again.
func (g *group) wakeSupplies() {
	for _, c := range g.sleepingSupplies {
		c.leader.urgencies.calls = append(c.leader.urgencies.calls, c)
	}
	g.sleepingSupplies = nil
}

// hidesJobs reports whether gateways are told that the shard has no jobs, because it could not store their results.
// They then send workers to other shards. A claim that finds none there still gets these, by a reservation.
// So it is with a rate, since a claim that came straight here would mostly find no permit.
func (l *Leader) hidesJobs(g *group) bool { return l.DiskFull(l.Shard) || l.isPaced(g) }

// urgency reports isBare if the shard has no match, so that only a new one can change the answer.
func (l *Leader) urgency(c *Call) (answer command.Answer, ready, isBare bool) {
	g, budget := c.group, kernel.SearchBudget
	switch {
	case c.Withdrawn:
		return command.Answer{Outcome: command.Outcome{Status: command.Cancelled}}, true, false
	case l.Machine.Dropped(c.Space):
		return command.Answer{Outcome: command.SpaceDropped()}, true, false
	}
	answer.Outcome.Status = command.Done
	supply := c.Command.(*command.Supply)
	if g.Pattern.Selective() || g.Bag == "" || g.Paused != nil || g.present.MayOutrank(&g.Query, 0) {
		if g.present.FindAny(&g.Query, l.Store, &budget) != nil {
			bag := g.present.Leads[0].Bag
			answer.Outcome.Priority, answer.Stock = bag.Priority(), l.Store.Bag(bag).Live
		} else if !g.present.Exhausted() {
			answer.Stock = supply.Jobs // The search goes on at the next check.
		}
		isBare = g.present.Exhausted()
	} else {
		answer.Stock = l.Store.Bag(g.Bag).Live
		isBare = answer.Stock == 0
	}
	if answer.Outcome.Priority == 0 && l.hidesJobs(g) {
		answer.Stock = 0
	}
	return answer, answer.Outcome.Priority > 0 || supply.Known > 0 || command.IsFarFrom(answer.Stock, supply.Jobs), isBare
}
