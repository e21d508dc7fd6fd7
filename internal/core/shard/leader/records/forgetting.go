package records

import (
	"time"

	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// A request's record may hold the only copy of what a take has won, so other clients' traffic must not
// shorten its life, and neither must a full disk. A crowded shard moves its idle records to the store.

type forgetting struct {
	dueAt time.Duration
	// lastRound is the cluster's clock one CrowdedRecordAge before dueAt. Nothing
	// newer is forgotten, however far that clock has jumped since.
	lastRound uint64
	// spill is the next part of this round's idle records to move, if Part is below Parts.
	spill command.Spill
	// sawLongStall is set if finishes have waited long for another shard in this round.
	sawLongStall bool
	// keptClock is the clock that keepClock has last proposed.
	keptClock uint64
}

// NoteLongStall keeps this round from forgetting, since a finish needs its record for as long as it waits.
func (l *Leader) NoteLongStall() { l.forgetting.sawLongStall = true }

// Tick begins a round if it is time to, and moves the next part of the idle records.
func (l *Leader) Tick() {
	l.keepClock()
	f := &l.forgetting
	if l.Now() >= f.dueAt {
		l.forgetRecords()
	}
	if f.spill.Part < f.spill.Parts {
		l.ProposeOwn(new(f.spill))
		f.spill.Part++
	}
}

// ScheduleForgetting starts the wait for the next round.
func (l *Leader) ScheduleForgetting() {
	l.forgetting = forgetting{dueAt: l.Now() + limits.CrowdedRecordAge, lastRound: l.Links.Clock.Now()}
}

func (l *Leader) forgetRecords() {
	now, lastRound := l.Links.Clock.Now(), l.forgetting.lastRound
	ago := func(age time.Duration) uint64 { return min(lastRound, now-min(now, uint64(age.Milliseconds()))) }
	mustWait := l.forgetting.sawLongStall
	l.ScheduleForgetting()
	before, idleBefore := ago(limits.RecordAge), ago(limits.CrowdedRecordAge)
	if before < l.needs.StartStamp { // The whole cluster may have been down, so that nobody could ask.
		before = ago(limits.RecordAgeAfterStart)
	}
	// A taker gets its record long before it needs one, since it may be away in that round.
	l.needs.KeepBlockedTakers(idleBefore)
	if l.Machine.Requests.Crowded() {
		l.forgetting.spill = command.Spill{Before: idleBefore, Parts: l.needs.SpillParts()}
	}
	if !mustWait && l.Machine.Requests.Forgets(before) {
		l.ProposeOwn(&command.Forget{Before: before})
	}
}
