package topology

import (
	"slices"

	"github.com/shardline/shardline/internal/protocol/admin"
)

// Each of a node's leaders follows each version of the catalog. These are worked out once for them all, so that
// a change costs a leader nothing for the settings that stay as they are.

type policyChanges struct {
	since  uint64
	spaces []uint64
}

// PoliciesChangedSince returns the spaces of which an earlier view of the same cluster says something else. The caller must not change the list.
func (v *View) PoliciesChangedSince(earlier *View) []uint64 {
	if known := v.changes.Load(); known != nil && known.since == earlier.Version {
		return known.spaces
	}
	spaces := slices.DeleteFunc(slices.Concat(v.withPolicies, earlier.withPolicies), func(space uint64) bool {
		return v.Policy(space).SaysTheSame(earlier.Policy(space))
	})
	v.changes.Store(&policyChanges{earlier.Version, spaces})
	return spaces
}

// BagsForHomes returns those of Bags that have a chosen width or an open intent. The caller must not change the list.
func (v *View) BagsForHomes() []admin.BagRecord { return v.bagsForHomes() }

func (v *View) listBagsForHomes() []admin.BagRecord {
	return slices.Clone(slices.DeleteFunc(v.Bags(), func(bag admin.BagRecord) bool {
		return !bag.Intent.IsOpen() && v.ChosenWidth(bag.Space, bag.Signature) == ""
	}))
}
