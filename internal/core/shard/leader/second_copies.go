package leader

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/core/straggler"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// A leader keeps no state for second copies. A gateway's scout chooses them, and the machine checks that choice when it is applied.

// surveyCost is the budget that a survey's look at one claim uses up.
const surveyCost = 4

// findStragglers needs no read barrier, since a stale answer can only make an attempt miss.
func (l *leader) findStragglers(c *call, asked *command.FindStragglers) {
	pattern := tuple.MustParsePattern(c.Pattern)
	survey := straggler.NewSurvey(asked.Limits, l.machine.JobRecords(c.Space, pattern))
	walk := l.machine.WalkMatches(c.Space, pattern, func(claim *machine.Claim) {
		if claim.Lease().SecondCopies {
			job := l.machine.DescribeRun(claim, l.term.Links.Clock.Now())
			job.HasLostWorker = l.leases.HasLostWorker(claim.Secret())
			survey.Visit(job)
		}
	})
	c.Ticket.Await(c)
	var step func()
	step = func() {
		budget := kernel.StepBudget / surveyCost
		hasEnded := walk.Step(&budget)
		switch l.term.Spend(kernel.StepBudget - budget*surveyCost); {
		case c.EndsIfWithdrawn():
			walk.Stop()
		case !hasEnded:
			l.term.QueueSearch(step)
		default:
			found := survey.End()
			found.Behind = slices.DeleteFunc(found.Behind, func(job straggler.Job) bool { return !l.mayCopyJob(job.Holder) })
			c.Reply(&command.Answer{Outcome: command.Outcome{Status: command.Done}, Body: wire.Append(nil, found)})
		}
	}
	l.term.QueueSearch(step)
}

// mayCopyJob applies to a copy what would keep its job from being claimed.
func (l *leader) mayCopyJob(holder uint64) bool {
	claim := l.machine.Claim(holder)
	return claim != nil && l.mayStartJobOf(claim.Bag())
}

func (l *leader) describeCopy(c *call, asked *command.ClaimCopy) { c.Lease = &asked.Lease }

func (l *leader) serveClaimCopy(c *call, asked *command.ClaimCopy) {
	if !l.mayCopyJob(asked.Holder) || l.refusalOfTag(c.Space, l.machine.Claim(asked.Holder).Bag().Signature(), asked.Lease.Tag) != "" {
		l.match.ProposeEnding(&c.matching, command.Missed)
		return
	}
	asked.Secret = l.match.SecretFor(&c.matching)
	c.Become(asked)
	l.propose(c)
}

// logBreak keeps the time since a stamp out of the lengths of the running jobs. One as short as an election does no harm.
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
