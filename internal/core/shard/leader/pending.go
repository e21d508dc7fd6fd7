package leader

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// pendingCalls is what waits for the pending updates of wide bags (machine/updates/pending.go).
type pendingCalls struct {
	pendingRoom
	// requests are the calls whose request is pending. runs wait for messages that are running here.
	requests []waitingCall
	runs     []*call
}

// awaitsPending keeps a call that has been applied without an outcome, if its request is pending.
func (l *leader) awaitsPending(c *call) bool {
	if r := c.Request(); r == nil || !l.machine.Updates.IsPending(r) {
		return false
	}
	l.updates.requests = append(l.updates.requests, l.waiting(c))
	return true
}

// confirmDelivery answers a Deliver, with the numbers of its messages that are still running.
func (l *leader) confirmDelivery(c *call, outcome command.Outcome) {
	if c.Withdrawn {
		c.Answer(command.Outcome{Status: command.Cancelled})
		return
	}
	running := l.machine.Outboxes.RunningFrom(c.Command.(*command.Deliver).From)
	stored, _ := slices.BinarySearch(running, outcome.Count+1)
	l.delays.AnswerWrite(&c.Call, &command.Answer{Outcome: outcome, Claims: running[:stored]})
}

// followPending goes on with the calls whose updates are no longer pending.
func (l *leader) followPending() {
	l.updates.runs = slices.DeleteFunc(l.updates.runs, l.answersRuns)
	l.updates.requests = slices.DeleteFunc(l.updates.requests, func(c waitingCall) bool { return l.releasesRequest(c.call) })
	l.followPendingRoom()
}

func (l *leader) releasesRequest(c *call) bool {
	update, isUpdate := c.Command.(*command.Update)
	switch {
	case c.Withdrawn:
		c.Answer(command.Outcome{Status: command.Cancelled})
	case l.machine.Dropped(c.Space):
		c.Answer(command.Refuse(wire.ErrDroppedMeanwhile))
	case l.machine.Updates.IsPending(c.Request()) && (isUpdate || l.machine.Updates.IsSent(c.Request())):
		return false
	case l.match.Decided(&c.matching).Status != command.Undecided:
		c.Answer(l.match.Decided(&c.matching))
		l.match.AnswerTwins(&c.matching)
	case !isUpdate:
		l.propose(c)
	case len(update.Update.Initial) == 0:
		c.Answer(command.Outcome{Status: command.Wide})
	default: // The copy that was pending has been cancelled.
		l.match.ServeUpdate(&c.matching, update)
	}
	return true
}

func (l *leader) tryApplied(c *call, r result) {
	answer := command.Answer{Outcome: r.outcome}
	if r.outcome.Status == command.Done {
		_, answer.Others = l.machine.Updates.LastTry(c.Command.(*command.Try))
		for i := range answer.Others {
			c.explainRefusal(&answer.Others[i])
		}
	}
	c.Reply(&answer)
}

func (l *leader) serveAwaitRuns(c *call) {
	if !l.answersRuns(c) {
		c.Ticket.Await(c)
		l.updates.runs = append(l.updates.runs, c)
	}
}

func (l *leader) answersRuns(c *call) bool {
	if c.Withdrawn {
		c.Answer(command.Outcome{Status: command.Cancelled})
		return true
	}
	asked := c.Command.(*command.AwaitRuns)
	numbers := l.machine.Outboxes.RunningFrom(asked.From)
	hasAnyEnded := slices.ContainsFunc(asked.Numbers, func(number uint64) bool {
		_, isRunning := slices.BinarySearch(numbers, number)
		return !isRunning
	})
	if hasAnyEnded {
		c.Reply(&command.Answer{Outcome: command.Outcome{Status: command.Done}, Claims: numbers})
	}
	return hasAnyEnded
}

// serveDeliver turns messages away near a full disk. Their finishes wait meanwhile. The leading ones that need no room pass.
func (l *leader) serveDeliver(c *call) {
	if l.term.DiskFull(l.shard) {
		part := l.machine.WithoutNeedOfRoom(c.Command.(*command.Deliver))
		if part == nil {
			c.Answer(command.Outcome{Status: command.Missed})
			return
		}
		c.Become(part)
	}
	l.match.ProposeEffects(&c.matching)
}

func (l *leader) deliverApplied(c *call, r result) {
	l.match.WakeExpecting()
	l.confirmDelivery(c, r.outcome)
}

func (l *leader) serveTry(c *call) { l.match.ProposeEffects(&c.matching) }
