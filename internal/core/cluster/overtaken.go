package cluster

import "github.com/shardline/shardline/internal/core/topology/catalog"

// maxChangedNames bounds overtaking.changedAt.
const maxChangedNames = 4096

// overtaking keeps a late copy of an ask from undoing what came after it, such as by making a
// dropped space again or giving back a revoked token. Each copy carries the version that its asker
// had. The office drops one that is older than the last change to what it names, and an asker
// that still waits sends it again with a newer version.
type overtaking struct {
	// changedAt is the version that last dropped a space or changed a setting. For others it is at most floor.
	changedAt map[changedName]uint64
	floor     uint64
}

type changedName struct{ space, setting string }

func (o *overtaking) overtook(p *petition) bool {
	switch {
	case p.ask == nil:
		return false
	case p.change.Kind == catalog.CreateSpace:
		return p.ask.Version < max(o.floor, o.changedAt[changedName{space: p.change.Space.Name}])
	case p.change.Setting != nil:
		return p.ask.Version < max(o.floor, o.changedAt[changedName{setting: p.change.Setting.Key}])
	default: // The other changes go by IDs, which are never used again.
		return false
	}
}

// note records the changes of an entry that is to follow state.
func (o *overtaking) note(state *catalog.State, changes []catalog.Change) {
	if len(o.changedAt) > maxChangedNames {
		o.changedAt, o.floor = map[changedName]uint64{}, state.Version
	}
	for _, change := range changes {
		if change.Setting != nil {
			o.changedAt[changedName{setting: change.Setting.Key}] = state.Version + 1
		}
		if change.Kind != catalog.DropSpace {
			continue
		}
		if space := state.Space(change.Space.ID); space != nil {
			o.changedAt[changedName{space: space.Name}] = state.Version + 1
		}
	}
}
