package leader

import (
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// Time decides only when the leader proposes an expiry or drops old records. What
// then happens is decided by the log.

type upkeep struct {
	forgetAt time.Duration
	// lastForget is the cluster's clock one CrowdedRecordAge before forgetAt. Nothing
	// newer is forgotten, however far that clock has jumped since.
	lastForget uint64
}

func (l *leader) startUpkeep() {
	l.startLeases()
	l.upkeep = upkeep{forgetAt: l.now() + limits.CrowdedRecordAge, lastForget: l.host.links.Clock.Now()}
}

func (l *leader) tickUpkeep() {
	now := l.now()
	if now >= l.leases.nextCheck {
		l.checkLeases()
		l.server.DropSilent()
		l.dropIdleListings()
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
