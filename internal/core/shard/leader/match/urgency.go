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
		answer, ready := l.urgency(c)
		if ready {
			c.Ticket.Answer(&answer)
			l.leave(c.group)
		}
		return ready
	})
}

// hidesJobs reports whether gateways are told that the shard has no jobs, because it could not store their results.
// They then send workers to other shards. A claim that finds none there still gets these, by a reservation.
func (l *Leader) hidesJobs() bool { return l.DiskFull(l.Shard) }

func (l *Leader) urgency(c *Call) (answer command.Answer, ready bool) {
	g, budget := c.group, kernel.SearchBudget
	switch {
	case c.Withdrawn:
		return command.Answer{Outcome: command.Outcome{Status: command.Cancelled}}, true
	case l.Machine.Dropped(c.Space):
		return command.Answer{Outcome: command.SpaceDropped()}, true
	}
	answer.Outcome.Status = command.Done
	supply := c.Command.(*command.Supply)
	if g.Pattern.Selective() || g.Bag == "" || g.present.MayOutrank(&g.Query, 0) {
		if g.present.FindAny(&g.Query, l.Store, &budget) != nil {
			bag := g.present.Leads[0].Bag
			answer.Outcome.Priority, answer.Stock = bag.Priority(), l.Store.Bag(bag).Live
		} else if !g.present.Exhausted() {
			answer.Stock = supply.Jobs // The search goes on at the next check.
		}
	} else {
		answer.Stock = l.Store.Bag(g.Bag).Live
	}
	if answer.Outcome.Priority == 0 && l.hidesJobs() {
		answer.Stock = 0
	}
	return answer, answer.Outcome.Priority > 0 || supply.Known > 0 || command.IsFarFrom(answer.Stock, supply.Jobs)
}
