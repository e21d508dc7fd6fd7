package placement

import (
	"slices"

	"github.com/shardline/shardline/internal/core/topology/catalog"
)

// replicate gives the groups of a restored cluster their missing voters, once there are
// enough nodes. lacking reports whether any group is short of them.
func (l *layout) replicate(s *catalog.State) (changes []catalog.Change, lacking bool) {
	for g := range s.Groups {
		ids := slices.Clone(s.Groups[g].Voters)
		if len(ids) >= s.Replicas {
			continue
		}
		for len(ids) < s.Replicas {
			to, _ := l.best(l.lookUp(ids), nil)
			if to == nil {
				return changes, true
			}
			to.replicas++
			ids = append(ids, to.id)
		}
		changes = append(changes, catalog.Change{Kind: catalog.Retarget, Group: uint32(g), Epoch: s.Groups[g].Epoch, Voters: ids})
	}
	return changes, len(changes) > 0
}
