package match

import "github.com/shardline/shardline/internal/core/shard/command"

func (c *Call) settle() *command.Settle { return c.Command.(*command.Settle) }

// proposeSettle logs a Settle, and with it the claims of the next jobs if some are free.
func (l *Leader) proposeSettle(c *Call) {
	if c.want == 0 {
		l.Propose(&c.Call)
		return
	}
	g, budget := l.groupFor(c), l.BeginSearch()
	defer l.EndSearch(&budget)
	c.group = g
	want := l.allowance(c, g, &budget)
	if want > 0 && l.nobodyWaits(g) {
		if held := l.reserve(g, nil, want, &budget); held != nil {
			l.grant(c, held)
			return
		}
	}
	if want == 0 || g.free.Exhausted() {
		l.Propose(&c.Call)
		return
	}
	// A finish without a next job tells its worker that none was free, so it waits for the search.
	c.parkAsTaker()
	g.undecided = append(g.undecided, c)
	l.needs.PauseForSearch(&c.Call)
	l.wake(g)
}

// unserved counts the last requests of c, from the first one that held has no job for. A
// reservation is of one bag and of bounded size, so the search may not have reached their jobs.
func unserved(c *command.Settle, held *Reservation) uint32 {
	left := held.count
	for i := range c.Requests {
		if most := int(c.Requests[i].Max); left > 0 || most == 0 {
			left -= most
		} else if !held.group.free.Exhausted() {
			return uint32(len(c.Requests) - i)
		}
	}
	return 0
}

// DescribeSettle sets what the call looks for.
func (c *Call) DescribeSettle(asked *command.Settle) {
	c.Pattern, c.want, c.Lease = asked.Pattern, 0, &asked.Lease
	for i := range asked.Requests {
		c.want += int(asked.Requests[i].Max)
	}
	if asked.WantStock {
		c.IfNone = command.Once
	}
}
