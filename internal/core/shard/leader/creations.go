package leader

import (
	"slices"

	"github.com/shardline/shardline/internal/core/shard/command"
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
	call    *call
	pattern *tuple.Pattern
}

func (l *leader) noteInstant(r *round) {
	if r.creation != nil && r.instant == 0 {
		l.updates.instants++
		r.instant = l.updates.instants
	}
}

// mayCreate reports whether a round whose instant is no later than this may be about to store a match.
func (l *leader) mayCreate(space uint64, pattern *tuple.Pattern, instant uint64) bool {
	isCreator := func(r *round) bool { return r.instant != 0 && r.instant <= instant && pattern.MayOverlap(r.creation) }
	for bag, f := range l.updates.families {
		if bag.Space() == space && slices.ContainsFunc(f.rounds, isCreator) {
			return true
		}
	}
	return false
}

// defersRecheck reports whether a probe's second round must wait.
func (l *leader) defersRecheck(c *call, pattern *tuple.Pattern) bool {
	if c.lastInstant = l.updates.instants; !l.mayCreate(c.Space, pattern, c.lastInstant) {
		return false
	}
	l.updates.rechecks = append(l.updates.rechecks, heldRecheck{c, pattern})
	return true
}

// awaitsCreation is defersRecheck for a call without a match whose bags have no parts, so that no second round follows.
// An update with Numbers may create its tuple in such a bag.
func (l *leader) awaitsCreation(c *call) bool {
	if len(l.updates.families) == 0 || c.isSeek || !c.mayAwaitMatch() {
		return false
	}
	if c.lastInstant == 0 {
		c.lastInstant = l.updates.instants
	}
	pattern := c.group.Pattern
	hasParts := func(span command.WideBag) bool { return len(span.Parts) > 0 && pattern.Admits(span.Signature) }
	if !l.mayCreate(c.Space, pattern, c.lastInstant) || slices.ContainsFunc(l.machine.WideBags(c.Space), hasParts) {
		return false
	}
	l.updates.hasWaiters = true
	l.listExpecting(c.group)
	return true
}

// followCreations goes on with the calls that no longer have to wait.
func (l *leader) followCreations() {
	l.updates.rechecks = slices.DeleteFunc(l.updates.rechecks, func(held heldRecheck) bool {
		if l.mayCreate(held.call.Space, held.pattern, held.call.lastInstant) {
			return false
		}
		l.answerRecheck(held.call)
		return true
	})
	if l.updates.hasWaiters {
		l.updates.hasWaiters = false
		l.wakeExpecting()
	}
}
