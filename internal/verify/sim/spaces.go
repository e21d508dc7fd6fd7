package sim

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/errcode"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// raceSpaces empties a space through one node, and meanwhile or afterwards looks its name up and
// drops it through another. The name must be free from then on. Only a node at cluster version 1
// may run the create again, which makes a space with an ID that the race never saw.
func (s *simulation) raceSpaces(t *world.Task, c *client) {
	createMayRepeat := s.mayHaveVersion1()
	space, emptied := c.createSpace(t, admin.Space{Name: s.newName()}), false
	var heir admin.Space
	s.Spawn(func(t *world.Task) {
		_ = json.Unmarshal(c.admin(t, admin.EmptySpace, space), &heir) // a repeat, or one that the drop overtook, names none
		emptied = true
	})
	t.Sleep(0, world.Pick(s.World, time.Millisecond, 20*time.Millisecond, time.Second))
	dropper, wasEmptied := s.anyClient(), emptied
	if found := dropper.do(t, wire.Request{Op: wire.OpSpace, Name: space.Name}); found.Code == "" {
		s.require(!wasEmptied || found.Space != space.ID, "a name was resolved to a retired ID", func() string { return space.Name })
		dropper.admin(t, admin.DropSpace, admin.Space{ID: found.Space})
		left, listed := c.findSpace(t, space.Name)
		racedIDs := append(s.heirsOf(space.ID), space.ID, found.Space)
		t.Await(forever, func() bool { return emptied })
		isRepeat := createMayRepeat && !slices.Contains(append(racedIDs, heir.ID), left.ID)
		s.require(!listed || isRepeat, "a space is listed after its drop", func() string { return space.Name })
		s.counts["drops that raced an empty"]++
	} else if errcode.Code(found.Code).Refusal() {
		s.unexpected("a lookup of a space", found)
	}
	t.Await(forever, func() bool { return emptied })
	t.Sleep(0, time.Second)
}

// heirsOf returns the IDs that any node knows an emptied space by.
func (s *simulation) heirsOf(id uint64) (heirs []uint64) {
	for _, v := range s.servers {
		if versionAt(v) == 0 {
			continue
		}
		if heir, emptied := v.node.Cluster().View().Heir(id, ""); emptied {
			heirs = append(heirs, heir)
		}
	}
	return heirs
}

// mayHaveVersion1 reports whether a running node has that version, or none knows of a later one.
func (s *simulation) mayHaveVersion1() bool {
	hasVersion1 := slices.ContainsFunc(s.servers, func(v *server) bool { return versionAt(v) == wire.Version1 })
	hasRisen := slices.ContainsFunc(s.servers, func(v *server) bool { return versionAt(v) > wire.Version1 })
	return s.beganAtVersion1 && (hasVersion1 || !hasRisen)
}

// versionAt is the cluster version that a server knows of, or zero.
func versionAt(v *server) uint32 {
	if v.node == nil || v.node.Cluster().View() == nil {
		return 0
	}
	return v.node.Cluster().View().ClusterVersion
}

func (c *client) findSpace(t *world.Task, name string) (space admin.Space, exists bool) {
	var spaces []admin.Space
	_ = json.Unmarshal(c.admin(t, admin.ListSpaces, nil), &spaces) // a bad reply lists none
	if i := slices.IndexFunc(spaces, func(space admin.Space) bool { return space.Name == name }); i >= 0 {
		return spaces[i], true
	}
	return space, false
}
