package leases

import (
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/core/threshold"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// A gateway's report that a connection is open stands for as long as the gateway's heartbeats come. Meanwhile
// nobody looks at the timers of that connection's claims, so a claim costs only when something changes.

const (
	// silentAfter is the time without a heartbeat after which leases are timed and logged.
	silentAfter = limits.MinLease
	// A token without claims lasts for tokenLife, which is longer than any round trip.
	tokenLife = time.Minute
)

// endedPerAnswer bounds the claims in the answer to a heartbeat.
var endedPerAnswer = threshold.Of(1<<15, 2)

// reporter is one gateway, from its first call in this term until it has long been silent and has no claims.
type reporter struct {
	token, serial uint64
	// excused is how long the leader itself has been paused since heardAt.
	heardAt, excused time.Duration
	isSilent         bool
	// timers has one entry for each attachment. The first unwoken have yet to be looked at again.
	timers  []*timer
	unwoken int
	keepers map[keeperName]*keeper
	// ended are pairs of a connection and a claim that it no longer holds. The gateway has heard of endedBefore earlier ones.
	ended       []uint64
	endedBefore uint64
}

// attachment is a standing report that a claim's worker has an open connection.
type attachment struct {
	reporter   *reporter
	connection uint64
	key        command.ConnectionKey
	// place is the index in the reporter's timers.
	place int
}

func (t *timer) attach(r *reporter, connection uint64, key command.ConnectionKey) {
	t.attachments = append(t.attachments, attachment{r, connection, key, len(r.timers)})
	r.timers = append(r.timers, t)
}

func (t *timer) detach(i int) {
	r, place := t.attachments[i].reporter, t.attachments[i].place
	last := len(r.timers) - 1
	moved := r.timers[last]
	for j := range moved.attachments {
		if a := &moved.attachments[j]; a.reporter == r && a.place == last {
			a.place = place
		}
	}
	r.timers, r.unwoken = swapOut(r.timers, place), min(r.unwoken, last)
	t.attachments = slices.Delete(t.attachments, i, i+1)
}

// detachAll has the gateways told that their connections no longer hold the claim.
func (t *timer) detachAll() {
	for len(t.attachments) > 0 {
		a := t.attachments[0]
		a.reporter.ended = append(a.reporter.ended, a.connection, t.claim.Secret())
		t.detach(0)
	}
}

// hearReporter returns the reporter of a token. If there is none, it answers the call with a new token and returns nil.
func (l *Leader) hearReporter(c *kernel.Call, token uint64) *reporter {
	i := slices.IndexFunc(l.reporters, func(r *reporter) bool { return r.token == token })
	if i < 0 {
		r := &reporter{token: l.Env.Random() | 1, heardAt: l.Now(), keepers: map[keeperName]*keeper{}}
		l.reporters = append(l.reporters, r)
		answerGateway(c, r.token, nil)
		return nil
	}
	r := l.reporters[i]
	r.heardAt, r.excused = l.Now(), 0
	if r.isSilent {
		r.isSilent, r.unwoken = false, len(r.timers)
		l.queueLeaseWork()
	}
	return r
}

func answerGateway(c *kernel.Call, token uint64, ended []uint64) {
	c.Ticket.Answer(&command.Answer{Outcome: command.Outcome{Status: command.Done}, Token: token, Claims: ended})
}

// serveHeartbeat needs no barrier, since a deposed leader's answer is as true.
func (l *Leader) serveHeartbeat(c *kernel.Call, beat *command.Heartbeat) {
	for _, client := range beat.Retrying {
		l.retrying[client] = l.Now()
	}
	r := l.hearReporter(c, beat.Token)
	if r == nil {
		return
	}
	if beat.Heard > r.endedBefore {
		r.forgetEnded(beat.Heard)
	}
	answerGateway(c, r.token, r.ended[:min(len(r.ended), 2*endedPerAnswer)])
}

// forgetEnded drops the pairs that the gateway has heard of. It keeps the list's memory, unless that is large.
func (r *reporter) forgetEnded(heard uint64) {
	rest := r.ended[min(2*(heard-r.endedBefore), uint64(len(r.ended))):]
	if cap(r.ended) <= endedPerAnswer {
		rest = append(r.ended[:0], rest...)
	}
	r.ended, r.endedBefore = rest, heard
}

// awaitRetry gives a claim a lease from when its client was last known to wait for the answer that may tell of it.
func (l *Leader) awaitRetry(t *timer) {
	if at, isRetrying := l.retrying[t.claim.Client()]; isRetrying && !t.claim.Lease().Detached {
		t.deadline = max(t.deadline, at+t.lease())
	}
}

// checkReporters finds the gateways that have fallen silent. paused is for how long the leader could not listen.
func (l *Leader) checkReporters(now, paused time.Duration) {
	maps.DeleteFunc(l.retrying, func(_ uint64, at time.Duration) bool { return now-at > tokenLife })
	l.reporters = slices.DeleteFunc(l.reporters, func(r *reporter) bool {
		r.excused = min(r.excused+paused, now-r.heardAt)
		if !r.isSilent && now-r.heardAt-r.excused >= silentAfter {
			r.isSilent, r.unwoken = true, len(r.timers)
			l.keepers.isWalkDue = l.keepers.isWalkDue || len(r.keepers) > 0
		}
		return len(r.timers)+len(r.keepers) == 0 && now-r.heardAt > tokenLife
	})
}

// WakeAll has every attached timer looked at again.
func (l *Leader) WakeAll() {
	for _, r := range l.reporters {
		r.unwoken = len(r.timers)
	}
}

func (l *Leader) hasUnwoken() bool {
	return slices.ContainsFunc(l.reporters, func(r *reporter) bool { return r.unwoken > 0 })
}

func (l *Leader) wakeTimers(budget *int) {
	for _, r := range l.reporters {
		for ; r.unwoken > 0 && *budget > 0; *budget -= timerCost {
			r.unwoken--
			l.lookAgainBy(r.timers[r.unwoken], l.horizon)
		}
	}
}
