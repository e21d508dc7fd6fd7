package leader

import (
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/shard/machine"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// Time decides only when the leader proposes an expiry or drops old records. What
// then happens is decided by the log.

const leaseCheckEvery = 200 * time.Millisecond

type upkeep struct {
	leasesAt, forgetAt time.Duration
	// lastForget is the cluster's clock one CrowdedRecordAge before forgetAt. Nothing
	// newer is forgotten, however far that clock has jumped since.
	lastForget uint64
	// delayedFinishes have had to wait for a search. Some may have been logged since.
	delayedFinishes []*call
	// workers are listed by the secrets of their claims.
	workers map[uint64]whereabouts
}

// startUpkeep restarts every lease in full.
func (l *leader) startUpkeep() {
	for claim := range l.machine.Claims() {
		claim.Timer = machine.Timer{}
	}
	l.upkeep = upkeep{
		leasesAt: l.now(), forgetAt: l.now() + limits.CrowdedRecordAge, lastForget: l.host.links.Clock.Now(),
		workers: map[uint64]whereabouts{},
	}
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
		l.pauseLeasesOfFinishes()
		l.forgetWorkersOfEndedClaims()
		l.desk.DropSilent()
	}
	if now >= l.upkeep.forgetAt {
		l.forgetRecords()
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
			for r := range taker.Value.(*call).requests {
				if r.Client != 0 && r.Name == "" && r.Stamp < before {
					l.proposeOwn(&command.Keep{Request: *r})
				}
			}
		}
	}
	l.proposeOwn(&command.Forget{Before: before})
}
