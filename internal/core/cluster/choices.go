package cluster

import (
	"slices"

	"github.com/shardline/shardline/internal/core/topology/catalog"
)

// A choice may reach the catalog long after its client has given it up, from a node that was frozen or cut off. So its ask
// keeps the version that its node had at the start, and the leader refuses it if it would undo a choice that came after
// that version. The gateway then asks anew, but only if its client still waits.

// keptChoices bounds recentChoices.made.
const keptChoices = 1024

// recentChoices has all those that were applied after the version since, oldest first.
type recentChoices struct {
	since uint64
	made  []madeChoice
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

// isOvertaken reports whether an ask may undo a choice that its node had not heard of.
func (o *catalogLeadership) isOvertaken(m *ask) bool {
	undoesPending := func(p pendingChange) bool { return m.Change.Undoes(&p.change) }
	undoesMade := func(made madeChoice) bool { return made.version > m.Version && m.Change.Undoes(made.change) }
	return m.Version < o.choices.since || slices.ContainsFunc(o.choices.made, undoesMade) ||
		slices.ContainsFunc(o.proposed, undoesPending) || slices.ContainsFunc(o.queued, undoesPending)
}
