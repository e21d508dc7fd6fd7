package delays

import (
	"slices"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
)

// A new timer has no time until a Promote starts it (machine/delays/delays.go). If a crash came in between, the
// delay would count from the restart. So while some timer is unstarted, the answers to writes wait for a
// Promote, which is then logged at once. That also covers retries, and deliveries that confirm earlier ones.

type timerStarts struct {
	// needed is set while a timer may be unstarted.
	needed bool
	// held wait for Promotes that have yet to be proposed, and covered for those that are under way.
	held, covered []heldAnswer
	promotes      []*kernel.Call
}

type heldAnswer struct {
	ticket link.Ticket
	answer command.Answer
}

// AnswerWrite answers a command that may have stored delayed tuples.
func (l *Leader) AnswerWrite(c *kernel.Call, a *command.Answer) {
	s := &l.starts
	if !s.needed {
		c.Reply(a)
		return
	}
	a.Epoch = l.Machine.Spans.Epoch(c.Space)
	s.held = append(s.held, heldAnswer{c.Ticket, *a})
	l.MarkDirty()
}

// Flush proposes the Promotes that held answers wait for.
func (l *Leader) Flush() {
	s := &l.starts
	if len(s.held) == 0 || len(s.promotes) > 0 {
		return
	}
	s.held, s.covered, s.needed = nil, s.held, false
	for _, space := range l.Machine.Delays.TimedSpaces() {
		if c := l.timerStart(space); c != nil {
			s.promotes, s.needed = append(s.promotes, c), true
			l.Propose(c)
		}
	}
	s.release()
}

// timerStart returns the Promote that starts a space's new timers, or nil. Without room it must move nothing.
func (l *Leader) timerStart(space uint64) *kernel.Call {
	budget := l.Machine.Delays.BudgetToStart(space)
	if budget == 0 {
		return nil
	}
	if l.MajorityOutOfRoom(l.Shard) {
		budget = 0
	}
	return l.NewCall(&command.Promote{Space: space, At: l.shardTime(), Budget: budget})
}

func (l *Leader) promoted(c *kernel.Call, _ command.Outcome) {
	s := &l.starts
	s.needed = l.hasUnstartedTimers()
	if i := slices.Index(s.promotes, c); i >= 0 {
		s.promotes = slices.Delete(s.promotes, i, i+1)
		s.release()
	} else {
		promote := c.Command.(*command.Promote)
		l.promoting--
		l.isBehind = l.Machine.Delays.HasDelayed(promote.Space) && l.Machine.Delays.NextDue(promote.Space) <= promote.At.Now
	}
}

func (l *Leader) hasUnstartedTimers() bool {
	return slices.ContainsFunc(l.Machine.Delays.TimedSpaces(), func(space uint64) bool { return l.Machine.Delays.BudgetToStart(space) > 0 })
}

func (s *timerStarts) release() {
	if len(s.promotes) > 0 {
		return
	}
	for i := range s.covered {
		s.covered[i].ticket.Answer(&s.covered[i].answer)
	}
	s.covered = nil
}
