package catalog

import (
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/limits"
)

// These prepare the first catalog of a restore or a recovery, which nobody else has seen yet.

// RetireNotedSpaces takes the last step of each drop or empty that had begun. Its caller may have been told long ago that
// it ended, so no later write may go to that ID. The note stays until every shard has logged the drop.
func (s *State) RetireNotedSpaces() {
	kinds := map[string]Kind{admin.DropSpace: DropSpace, admin.EmptySpace: EmptySpace}
	for _, space := range s.Spaces {
		note, _ := s.Setting(dropKey(space.ID))
		if kinds[note] == 0 {
			continue
		}
		end := Change{Kind: kinds[note], Space: &space}
		for _, c := range append([]Change{end}, s.LineageChanges(&end)...) {
			s.apply(&c)
		}
		s.NoteDrop(space.ID)
	}
}

// NoteDrop has every shard drop an ID that no space has any more. It works in a full catalog too.
func (s *State) NoteDrop(id uint64) {
	if i, exists := s.settingIndex(dropKey(id)); !exists {
		s.Settings = slices.Concat(s.Settings[:i], []Setting{{dropKey(id), admin.DropSpace}}, s.Settings[i:])
	}
}

// AllowsDrop reports whether the drop of an ID has begun or ended. One that found the catalog full has no note,
// and some room may have been freed since.
func (s *State) AllowsDrop(id uint64) bool {
	_, noted := s.settingIndex(dropKey(id))
	return noted || s.Space(id) == nil && id <= s.LastSpace || s.roomFor(limits.CatalogBytes/2) != nil
}

// IsStepOfDrop reports whether c begins or ends the drop or the emptying of a space.
func (c *Change) IsStepOfDrop() bool {
	return c.EndsSpace() || c.Kind == PutSetting && c.Setting != nil && strings.HasPrefix(c.Setting.Key, admin.DropPrefix)
}
