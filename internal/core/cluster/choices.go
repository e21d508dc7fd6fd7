package cluster

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/errcode"
)

// A choice may reach the catalog long after its caller has given it up, from a node that was frozen or cut off. So it names
// the version that its caller has read, and the leader refuses it if it would undo a choice that came after that version.
// Every choice counts for that, even one that changed nothing. Choices of different things never stand in each other's way.
// A choice is also refused if its space has been made or emptied since that version, as it was meant for an earlier one.
// A leader remembers only its own recent ones, and refuses any version before those. models/settings.pml checks this.
//
// A choice without a version goes by the one that its node had when it began to ask. It is refused as "outcome_unknown",
// and its gateway asks anew.

// keptChoices bounds recentChoices.made.
const keptChoices = 1024

// recentChoices has all those that were applied after the version since, oldest first.
type recentChoices struct {
	since uint64
	made  []madeChoice
	// lastSpace is the ID of the newest space. IDs only rise.
	lastSpace uint64
}

type madeChoice struct {
	version uint64
	change  *catalog.Change
}

func (r *recentChoices) note(version uint64, change *catalog.Change) {
	if r.made = append(r.made, madeChoice{version, change}); len(r.made) > keptChoices {
		r.since, r.made = r.made[0].version, r.made[1:]
	}
}

// noteBirth sees the space that each applied change has left, which may be old or zero.
func (r *recentChoices) noteBirth(version uint64, space catalog.Space) {
	if space.ID > r.lastSpace {
		r.lastSpace = space.ID
		r.note(version, catalog.Birth(space))
	}
}

func (m *ask) seen() uint64 { return cmp.Or(m.Change.Seen, m.Version) }

// isOvertaken reports whether an ask may undo a choice that its caller had not seen, be that applied or on its way.
func (o *catalogLeadership) isOvertaken(m *ask) bool {
	return !o.c.state.HasApplied(m.Change) && (o.hasPassed(m) || o.anyPending(m.Change.Undoes))
}

// hasPassed goes by the applied choices alone. Once it is true, it stays so under every later leader.
func (o *catalogLeadership) hasPassed(m *ask) bool {
	undoes := func(made madeChoice) bool { return made.version > m.seen() && m.Change.Undoes(made.change) }
	return m.seen() < o.choices.since || m.Change.Seen > o.c.state.Version || slices.ContainsFunc(o.choices.made, undoes)
}

func (o *catalogLeadership) anyPending(is func(*catalog.Change) bool) bool {
	has := func(p pendingChange) bool { return is(&p.change) }
	return slices.ContainsFunc(o.proposed, has) || slices.ContainsFunc(o.queued, has)
}

var (
	errVersionPassed = errcode.New(errcode.Conflict, "this setting or its space may have changed since that version was read; read the version again, and repeat the request with it")
	errOvertaken     = errcode.New(errcode.OutcomeUnknown, "another change of this setting may have come meanwhile; this one is safe to repeat")
)

// refusalOf is a confirmed leader's answer to an ask that was overtaken. It is nil while some copy of the ask may yet be
// applied, or has been, and the ask's next repeat then finds out.
func (o *catalogLeadership) refusalOf(m *ask) *errcode.Error {
	isCopy := func(other *catalog.Change) bool { return other.Request == m.Change.Request }
	switch {
	case m.Change.Seen == 0:
		return errOvertaken
	case o.hasPassed(m) && !o.c.state.HasApplied(m.Change) && !o.anyPending(isCopy):
		return errVersionPassed
	default:
		return nil
	}
}
