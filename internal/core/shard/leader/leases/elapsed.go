package leases

import (
	"cmp"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// If each new leader started every lease in full, frequent elections would keep a dead worker's
// job for ever. So a leader logs how much time a claim has used whenever that is a step or more,
// and the next leader goes on from there. Time without a leader is not counted, because nobody
// could renew then. A claim that is held or renewed all the time, and has no maximum age, costs no entry.
//
// No claim ends early by this: what is logged is rounded in the worker's favour, and the renewal
// of a claim that has been noted is logged before it is answered.

// electionGrace is how long a new leader lets no claim end, so that gateways and workers can find it.
const electionGrace = time.Second

// noteEvery is how often the use of a span of time is logged.
func noteEvery(span time.Duration) time.Duration {
	return max(span/command.UsageSteps, limits.MinLease/2)
}

func (t *timer) maxAge() time.Duration {
	return time.Duration(t.claim.Lease().MaxAgeMillis) * time.Millisecond
}

// nextNote is when the timer should be looked at again, if it does not end before.
func (t *timer) nextNote(now time.Duration) time.Duration {
	switch isStill := t.isKept() || t.spared != nil && t.leaseEnd() <= now; {
	case t.standing.Latest == command.SeveralConnections:
		return now + noteEvery(min(t.lease(), cmp.Or(t.maxAge(), never)))
	case isStill && t.maxAge() == 0:
		return never
	case isStill:
		return now + noteEvery(t.maxAge())
	case t.maxAge() > 0:
		return now + noteEvery(min(t.lease(), t.maxAge()))
	default:
		return now + noteEvery(t.lease())
	}
}

func (t *timer) usageAt(now time.Duration) (u command.Usage) {
	isRunningDown := t.inherited || t.orphaned || len(t.attachments) > 0 || now-t.renewedAt >= max(noteEvery(t.lease()), limits.MinLease)
	if isRunningDown && !t.isKept() {
		const most = limits.LostGatewayLeases * command.UsageSteps
		u.LeaseLeft = uint8(min(max(t.leaseEnd()-now, 0)/(t.lease()/command.UsageSteps)+1, most))
	}
	if t.maxAge() > 0 {
		u.Aged = uint8(min(max(now-t.started, 0)/(t.maxAge()/command.UsageSteps+1), command.UsageSteps))
	}
	return u
}

// noteUsage adds a running timer to an entry, if the log is behind it.
func (l *Leader) noteUsage(t *timer, entry *command.Elapse) {
	if usage := t.usageAt(l.Now()); usage != t.noted {
		t.noted, t.everNoted = usage, t.everNoted || usage.LeaseLeft > 0
		entry.Claims, entry.Usages = append(entry.Claims, t.claim.Secret()), append(entry.Usages, usage)
	}
}

func (l *Leader) logUsages(entry *command.Elapse) {
	for from := 0; from < len(entry.Claims); from += kernel.ClaimsPerCommand {
		to := min(from+kernel.ClaimsPerCommand, len(entry.Claims))
		l.proposeForLeases(&command.Elapse{Claims: entry.Claims[from:to], Usages: entry.Usages[from:to]})
	}
}

// resumeTimer goes on from where an earlier leader had got with a claim.
func (l *Leader) resumeTimer(t *timer, usage command.Usage) {
	now := l.Now()
	l.restartTimer(t, now)
	t.noted, t.graceUntil = usage, now+electionGrace
	t.started -= time.Duration(usage.Aged) * (t.maxAge() / command.UsageSteps)
	if usage.LeaseLeft > 0 {
		t.inherited, t.everNoted = true, true
		t.deadline = min(t.deadline, now+time.Duration(usage.LeaseLeft)*(t.lease()/command.UsageSteps))
	}
}
