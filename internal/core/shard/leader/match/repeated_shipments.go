package match

import "slices"

// A shipment takes four commits in a row, which may be longer than its caller waits at one node. The repeat of an attempt would
// find the tuples set aside, log a miss, and so undo the first copy's work. Instead it waits for that copy, and keeps it going.

// repeats are the copies of shipping calls that came while another was under way.
type repeats struct {
	// firsts has the copy of each attempt that is under way.
	firsts map[attemptID]*Call
	// due have waited for one that has now ended, or whose target is down.
	due []*Call
}

// awaitsFirstCopy reports whether a shipping call is left waiting for another. Otherwise it is the first from now on.
func (l *Leader) awaitsFirstCopy(c *Call) bool {
	id := c.attemptID()
	if first := l.shipments.firsts[id]; first != nil && first != c {
		first.shipping.repeats = append(slices.DeleteFunc(first.shipping.repeats, (*Call).EndsIfWithdrawn), c)
		if first.shipping.hasTold {
			c.Ticket.AnswerStalled(first.shipping.toldOf)
		}
		return true
	}
	l.shipments.firsts[id], c.shipping.firstOf = c, id
	return false
}

// isGivenUp reports whether no copy of a shipping call has a caller left.
func (c *Call) isGivenUp() bool {
	return c.Withdrawn && !slices.ContainsFunc(c.shipping.repeats, func(repeat *Call) bool { return !repeat.Withdrawn })
}

// releaseRepeats lets the copies that wait for a call go on by themselves. They find its outcome, if it has one.
func (l *Leader) releaseRepeats(c *Call) {
	s, all := c.shipping, &l.shipments
	if all.firsts[s.firstOf] == c {
		delete(all.firsts, s.firstOf)
	}
	if len(s.repeats) > 0 {
		all.due, s.repeats = append(all.due, s.repeats...), nil
		l.MarkDirty()
	}
}

func (l *Leader) serveDueRepeats() {
	due := l.shipments.due
	l.shipments.due = nil
	for _, c := range due {
		l.FindMatches(c)
	}
}
