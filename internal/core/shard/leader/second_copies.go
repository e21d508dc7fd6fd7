package leader

import "github.com/shardline/shardline/internal/core/shard/command"

// A gateway's scout chooses second copies from what package surveys finds, and the machine checks that choice when it is applied.

// mayCopyJob applies to a copy what would keep its job from being claimed.
func (l *leader) mayCopyJob(holder uint64) bool {
	claim := l.machine.Claim(holder)
	return claim != nil && l.mayStartJobOf(claim.Bag())
}

func (l *leader) describeCopy(c *call, asked *command.ClaimCopy) { c.Lease = &asked.Lease }

func (l *leader) serveClaimCopy(c *call, asked *command.ClaimCopy) {
	isAllowed := func() bool {
		return l.mayCopyJob(asked.Holder) && l.refusalOfTag(c.Space, l.machine.Claim(asked.Holder).Bag().Signature(), asked.Lease.Tag) == ""
	}
	decide := func(hasPermit bool) {
		if !hasPermit || !isAllowed() {
			l.match.ProposeEnding(&c.matching, command.Missed)
			return
		}
		asked.Secret = l.match.SecretFor(&c.matching)
		c.Become(asked)
		l.propose(c)
	}
	if isAllowed() {
		l.rates.AwaitCopy(l.machine.Claim(asked.Holder).Bag(), decide)
	} else {
		decide(false)
	}
}

// logBreak records an outage or a jump of the clock that began at a stamp, so that the running jobs do not seem slow for it.
// A gap as short as an election does no harm, and is not logged.
func (l *leader) logBreak(from uint64) {
	const leastMillis = 2000
	if l.term.Links.Clock.Now() > from+leastMillis && l.machine.MayTimeJobs() {
		l.log.endEntry() // Its stamp may be from before the break.
		l.proposeOwn(&command.Break{From: from})
	}
}

// followClock comes before each proposal, and logs a jump of the cluster's clock.
func (l *leader) followClock() {
	if clock, before := l.term.Links.Clock, l.log.clockOffset; clock.Offset() != before {
		l.log.clockOffset = clock.Offset()
		l.logBreak(clock.Now() - (clock.Offset() - before))
	}
}
