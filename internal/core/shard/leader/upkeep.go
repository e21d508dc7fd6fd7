package leader

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// Time decides only when the leader proposes an expiry or drops old records. What
// then happens is decided by the log.

const (
	leaseCheckEvery = 200 * time.Millisecond
	expiriesAtOnce  = 4096
)

type upkeep struct {
	leasesAt, forgetAt time.Duration
	// lastForget is the cluster's clock one CrowdedRecordAge before forgetAt. Nothing
	// newer is forgotten, however far that clock has jumped since.
	lastForget uint64
}

// startUpkeep restarts every lease in full.
func (l *leader) startUpkeep() {
	for claim := range l.machine.Claims() {
		claim.Timer = machine.Timer{}
	}
	l.upkeep = upkeep{leasesAt: l.now(), forgetAt: l.now() + limits.CrowdedRecordAge, lastForget: l.host.links.Clock.Now()}
}

func (l *leader) tickUpkeep() {
	now := l.now()
	if now >= l.upkeep.leasesAt {
		// After a pause of its own, the leader cannot know who tried to renew meanwhile.
		if now-l.upkeep.leasesAt > limits.MinLease/2 {
			l.extendLeases(now - l.upkeep.leasesAt)
		}
		l.upkeep.leasesAt = now + leaseCheckEvery
		l.expireClaims()
		l.desk.DropSilent()
	}
	if now >= l.upkeep.forgetAt {
		l.forgetRecords()
	}
}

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

func (l *leader) hold(c *call) {
	for _, secret := range c.Orphans {
		if claim := l.machine.Claim(secret); claim != nil && !claim.Timer.Orphaned && !claim.Lease.Detached {
			claim.Timer.Orphaned = true
			l.restartTimer(claim)
		}
	}
	for _, secret := range c.Claims {
		if claim := l.machine.Claim(secret); claim != nil && !claim.Lease.Detached {
			claim.Timer.Orphaned = false
			l.restartTimer(claim)
		}
	}
}

func (l *leader) reportEnded(c *call) {
	ended := slices.DeleteFunc(append(c.Claims, c.Orphans...), func(secret uint64) bool {
		claim := l.machine.Claim(secret)
		return claim != nil && !claim.Lease.Detached
	})
	c.ticket.Answer(&command.Answer{Outcome: command.Outcome{Status: command.Done}, Claims: ended})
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
		l.proposeOwn(&command.Command{Kind: command.Expire, Claims: secrets})
	}
	for secrets := range slices.Chunk(orphans, expiriesAtOnce) {
		l.proposeOwn(&command.Command{Kind: command.Expire, Orphans: secrets})
	}
}

func (l *leader) forgetRecords() {
	age := limits.RecordAge
	if l.machine.Crowded() {
		age = limits.CrowdedRecordAge
	}
	now := l.host.links.Clock.Now()
	before := min(l.upkeep.lastForget, now-min(now, uint64(age.Milliseconds())))
	l.upkeep.forgetAt, l.upkeep.lastForget = l.now()+limits.CrowdedRecordAge, now
	if !l.machine.Forgets(before) {
		return
	}
	for place := l.waiters.all.Front(); place != nil; place = place.Next() {
		for taker := place.Value.(*group).takers.Front(); taker != nil; taker = taker.Next() {
			if c := taker.Value.(*call); c.Client != 0 && c.Name == "" && c.Stamp < before {
				l.proposeOwn(&command.Command{
					Kind: command.Keep, Space: c.Space,
					Client: c.Client, Slot: c.Slot, Seq: c.Seq, Stamp: c.Stamp, Attempt: c.Attempt,
				})
			}
		}
	}
	l.proposeOwn(&command.Command{Kind: command.Forget, Stamp: before})
}
