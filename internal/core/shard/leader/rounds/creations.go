package rounds

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/leader/kernel"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

// A round of updates creates a tuple only after it has found an instant with no match (rounds.go). The tuple counts as existing
// from that instant, but is stored later. So the last answer to a probe that could see it waits for the rounds whose instant has come.
// Once those have been applied, the new tuple has ended its watch. If they never commit, they have created nothing.
// Later rounds come after the probe's own instant, and cannot starve it. models/wide_creations.pml checks this.

type creations struct {
	// instants counts those that rounds have had.
	instants uint64
	rechecks []heldRecheck
	// hasWaiters is set while calls that have no second round wait too.
	hasWaiters bool
}

type heldRecheck struct {
	call    *kernel.Call
	pattern *tuple.Pattern
	// instant is that of the last round which it waits for.
	instant uint64
}

func (l *Leader) noteInstant(r *round) {
	if r.creation != nil && r.instant == 0 {
		l.instants++
		r.instant = l.instants
	}
}

// MayCreate reports whether a round whose instant is no later than this may be about to store a match.
func (l *Leader) MayCreate(space uint64, pattern *tuple.Pattern, instant uint64) bool {
	isCreator := func(r *round) bool { return r.instant != 0 && r.instant <= instant && pattern.MayOverlap(r.creation) }
	for bag, f := range l.families {
		if bag.Space() == space && slices.ContainsFunc(f.rounds, isCreator) {
			return true
		}
	}
	return false
}

// DefersRecheck reports whether a probe's second round must wait.
func (l *Leader) DefersRecheck(c *kernel.Call, pattern *tuple.Pattern) bool {
	if !l.MayCreate(c.Space, pattern, l.instants) {
		return false
	}
	l.rechecks = append(l.rechecks, heldRecheck{c, pattern, l.instants})
	return true
}

// followCreations goes on with the calls that no longer have to wait.
func (l *Leader) followCreations() {
	l.rechecks = slices.DeleteFunc(l.rechecks, func(held heldRecheck) bool {
		if l.MayCreate(held.call.Space, held.pattern, held.instant) {
			return false
		}
		l.needs.AnswerRecheck(held.call)
		return true
	})
	if l.hasWaiters {
		l.hasWaiters = false
		l.needs.WakeExpecting()
	}
}

// IsIdle reports whether no update is pending.
func (l *Leader) IsIdle() bool { return len(l.families) == 0 }

// Instant returns the latest that a round has had.
func (l *Leader) Instant() uint64 { return l.instants }

// NoteWaiters has Needs.WakeExpecting called when the next round ends.
func (l *Leader) NoteWaiters() { l.hasWaiters = true }
