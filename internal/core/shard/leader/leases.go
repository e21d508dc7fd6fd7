package leader

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/limits"
)

var expiriesAtOnce = threshold.Of(4096, 2)

func (l *leader) extendLeases(by time.Duration) {
	for claim := range l.machine.Claims() {
		claim.Timer.Deadline += by
	}
}

func leaseOf(claim *machine.Claim) time.Duration {
	if claim.Lease.Millis == 0 {
		return limits.DefaultLease
	}
	return time.Duration(claim.Lease.Millis) * time.Millisecond
}

// restartTimer gives a claim its whole time from now. A connected worker's gateway
// says when the worker is gone, so silence means that the gateway is.
func (l *leader) restartTimer(claim *machine.Claim) {
	timer, lease := &claim.Timer, leaseOf(claim)
	if !claim.Lease.Detached && !timer.Orphaned {
		lease *= limits.LostGatewayLeases
	}
	if !timer.Running {
		timer.Running, timer.Started = true, l.now()
	}
	timer.Deadline = l.now() + lease
}

// renew comes before its entry, so that an expiry cannot follow a renewal that succeeded.
func (l *leader) renew(secret uint64) {
	if claim := l.machine.Claim(secret); claim != nil {
		l.restartTimer(claim)
	}
}

func (l *leader) expireClaims() {
	var charged, orphans []uint64
	now := l.now()
	for claim := range l.machine.Claims() {
		timer, maxAge := &claim.Timer, time.Duration(claim.Lease.MaxAgeMillis)*time.Millisecond
		switch tooOld := maxAge > 0 && now >= timer.Started+maxAge; {
		case !timer.Running:
			l.restartTimer(claim)
		case timer.Expiring || now < timer.Deadline && !tooOld:
		case claim.Lease.Shared && !tooOld:
			timer.Expiring, orphans = true, append(orphans, claim.Secret)
		default:
			timer.Expiring, charged = true, append(charged, claim.Secret)
		}
	}
	slices.Sort(charged)
	slices.Sort(orphans)
	l.host.Stats.Expired += uint64(len(charged) + len(orphans))
	for secrets := range slices.Chunk(charged, expiriesAtOnce) {
		l.proposeOwn(&command.Expire{Charged: secrets})
	}
	for secrets := range slices.Chunk(orphans, expiriesAtOnce) {
		l.proposeOwn(&command.Expire{Orphans: secrets})
	}
}

// delaySettle keeps a Settle's claims from running out while the leader searches for that Settle.
func (l *leader) delaySettle(c *call) {
	l.pauseLeases(c.settle().Claims...)
	l.upkeep.delayedFinishes = append(l.upkeep.delayedFinishes, c)
}

// pauseLeases has the claims' leases and maximum ages start again at the next check.
func (l *leader) pauseLeases(secrets ...uint64) {
	for _, secret := range secrets {
		if claim := l.machine.Claim(secret); claim != nil {
			claim.Timer.Running = false
		}
	}
}

// pauseLeasesOfFinishes charges no worker for the time that its finish waits here: neither on
// the job that it has done, nor on the next one, which it has not seen yet.
func (l *leader) pauseLeasesOfFinishes() {
	l.upkeep.delayedFinishes = slices.DeleteFunc(l.upkeep.delayedFinishes, func(c *call) bool { return c.scouts == 0 && c.place == nil })
	for _, c := range l.upkeep.delayedFinishes {
		l.pauseLeases(c.settle().Claims...)
	}
	for _, courier := range l.couriers.active {
		for _, finish := range courier.finishes {
			l.holdNextJobs(finish)
		}
	}
}

// holdNextJobs stands in for the gateway, which learns of the next jobs only with the finish's answer.
func (l *leader) holdNextJobs(finish *pendingFinish) {
	c, answer, claims := finish.call, &finish.answer, false
	for i := range 1 + len(answer.Others) {
		next := answer.OutcomeOf(i)
		claims = claims || next.Count > 0
		for n := uint64(0); n < next.Count && !c.withdrawn; n++ {
			l.noteConnected(next.Secret+n, c.ticket.Caller())
			l.pauseLeases(next.Secret + n)
		}
	}
	if !c.withdrawn || !claims {
		return
	}
	// Only the gateway knows whether its workers have gone, so it gets the claims now. The
	// answer to a withdrawn call reaches no client.
	for i := range 1 + len(answer.Others) {
		next := answer.OutcomeOf(i)
		*next = command.Outcome{Status: command.Cancelled, Count: next.Count, Secret: next.Secret}
	}
	c.ticket.Answer(answer)
	c.ticket, *answer = link.Ticket{}, command.Answer{}
}
