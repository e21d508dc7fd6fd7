package leader

import (
	"cmp"
	"container/list"
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
)

// serveConfirmed answers a call that has passed the read barrier.
func (l *leader) serveConfirmed(c *call) {
	switch {
	case c.Kind == command.Take:
		c.answer(l.machine.Decided(&c.Command))
	case c.Kind == command.Reserve && c.withdrawn:
		l.release(l.reservations.redeem(c.Token))
		fallthrough
	case c.withdrawn:
		c.answer(command.Outcome{Status: command.Cancelled})
	case l.machine.Dropped(c.Space):
		c.answer(command.SpaceDropped())
	case c.reads():
		l.serveRead(c)
	case c.Kind == command.Reserve:
		c.ticket.Answer(&command.Answer{Outcome: command.Outcome{Status: command.Done}, Token: c.Token})
	case c.Kind == command.Recheck:
		l.recheck(c)
	case c.Kind == command.Home:
		c.answer(l.machine.Home(&c.Command))
	case c.Kind == command.Hold:
		l.answerHold(c)
	case c.Kind == command.Inspect:
		l.inspect(c)
	case c.Kind == command.Count:
		l.count(c)
	default:
		l.scan(c)
	}
}

// lastRead holds until the next entry, so that a crowd's reads of one tuple share one copy.
type lastRead struct {
	group *group
	match []byte
}

func (l *leader) serveRead(c *call) {
	g := l.groupOf(c.Space, c.Area, c.Pattern)
	if l.lastRead.group == g {
		c.answer(found(l.lastRead.match))
		return
	}
	budget := searchBudget
	if match := g.present.findAny(&g.query, l.store, &budget); match != nil {
		if !l.waiters.applying {
			l.lastRead = lastRead{g, match}
		}
		c.answer(found(match))
		return
	}
	c.group = g
	c.park(c.readQueue())
	g.undecided = append(g.undecided, c)
	l.wake(g)
}

func found(match []byte) command.Outcome {
	return command.Outcome{Status: command.Done, Tuples: match, Count: 1}
}

func answerReads(queue *list.List, match []byte) {
	for queue.Len() > 0 {
		c := queue.Front().Value.(*call)
		c.unpark()
		c.answer(found(match))
	}
}

// serveUndecided tells the calls that need to know that there is no match, or no
// free one. The group's takers have been served. It reports whether its search ended.
func (l *leader) serveUndecided(g *group, budget *int) (done bool) {
	g.undecided = slices.DeleteFunc(g.undecided, func(c *call) bool {
		switch {
		case c.place == nil:
		case c.Kind == command.Reserve:
			c.blocked = true
			c.answer(command.Outcome{Status: command.Dry})
		case c.Kind == command.Finish:
			c.unpark()
			l.propose(c)
		case c.Patience == command.Once:
			l.closeWith(c, command.Missed)
		default:
			return false
		}
		return true
	})
	if len(g.undecided) == 0 {
		return true
	}
	if match := g.present.findAny(&g.query, l.store, budget); match != nil {
		// Probing takes are left: what they found is reserved, and may or may not be taken.
		answerReads(&g.readers, match)
		answerReads(&g.peekers, match)
		if g.takers.Len() > 0 && !g.isUnsure {
			g.isUnsure = true
			l.waiters.unsure = append(l.waiters.unsure, g)
		}
		g.undecided = slices.DeleteFunc(g.undecided, (*call).reads)
		// They must not wait behind thousands of blocked takers, so the next free match is theirs.
		for _, c := range slices.Backward(g.undecided) {
			if c.place != nil {
				c.arrival = 0
				g.takers.MoveToFront(c.place)
			}
		}
		return true
	}
	if !g.present.exhausted() {
		return false
	}
	for _, c := range g.undecided {
		if c.place != nil {
			l.noMatch(c)
		}
	}
	g.undecided = nil
	return true
}

// recheckProbes wakes the probes that waited to see reserved tuples taken.
func (l *leader) recheckProbes() {
	for _, g := range l.waiters.unsure {
		g.isUnsure = false
		l.wake(g)
	}
	l.waiters.unsure = nil
}

// noMatch acts on there being no match for c at this instant.
func (l *leader) noMatch(c *call) {
	switch {
	case c.Kind == command.Take:
		l.closeWith(c, command.None)
	case c.Kind == command.Update:
		c.unpark()
		c.Pick = &command.Pick{From: l.store.Bag(c.group.bag).Tail}
		l.propose(c)
	case c.Patience == command.Probe:
		c.unpark()
		c.answer(command.Outcome{Status: command.None})
	case c.InProgress && l.machine.InProgress(c.Space, c.group.pattern):
		c.unpark()
		c.answer(command.Outcome{Status: command.Done})
	case c.Kind == command.Watch:
		token, _ := l.markOf(c)
		c.watch = cmp.Or(token, l.host.env.Random()|1)
		l.waiters.watches[c.watch]++
		c.ticket.Answer(&command.Answer{Outcome: command.Outcome{Status: command.Dry}, Token: c.watch})
	}
}

func (l *leader) markOf(c *call) (token uint64, lasts bool) {
	return l.machine.MarkOf(&c.Command, l.host.links.Clock.Now())
}

// recheck is round two of an open probe. Any match would have answered the watch and
// erased its mark, so if either is left, there has been none since it was told Dry.
func (l *leader) recheck(c *call) {
	status := command.Missed
	if l.waiters.watches[c.Token] > 0 || l.machine.Marked(c.Token) {
		status = command.None
	}
	c.answer(command.Outcome{Status: status})
}
