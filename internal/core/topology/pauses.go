package topology

import (
	"slices"

	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/tuple"
)

func indexPauses(spaces []catalog.Space) map[uint64][]*tuple.Pattern {
	index := map[uint64][]*tuple.Pattern{}
	for _, space := range spaces {
		for _, text := range space.Paused {
			index[space.ID] = append(index[space.ID], catalog.PausedPattern(text))
		}
	}
	return index
}

// Pauses returns the paused patterns of each space that has some.
func (v *View) Pauses() map[uint64][]*tuple.Pattern { return v.pauses }

// MeetsPause reports whether some bag that a pattern could match is paused.
func (v *View) MeetsPause(space uint64, pattern *tuple.Pattern) bool {
	return slices.ContainsFunc(v.pauses[space], func(paused *tuple.Pattern) bool { return catalog.PausedBags(paused).Meets(pattern) })
}
