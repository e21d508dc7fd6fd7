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
// drops it through another. The name must be free from then on.
func (s *simulation) raceSpaces(t *world.Task, c *client) {
	space, emptied := c.createSpace(t, admin.Space{Name: s.newName()}), false
	s.Spawn(func(t *world.Task) {
		c.admin(t, admin.EmptySpace, space)
		emptied = true
	})
	t.Sleep(0, world.Pick(s.World, time.Millisecond, 20*time.Millisecond, time.Second))
	dropper, wasEmptied := s.anyClient(), emptied
	if found := dropper.do(t, wire.Request{Op: wire.OpSpace, Name: space.Name}); found.Code == "" {
		s.require(!wasEmptied || found.Space != space.ID, "a name was resolved to a retired ID", func() string { return space.Name })
		dropper.admin(t, admin.DropSpace, admin.Space{ID: found.Space})
		_, listed := c.findSpace(t, space.Name)
		t.Await(forever, func() bool { return emptied })
		s.require(!listed, "a space is listed after its drop", func() string { return space.Name })
		s.counts["drops that raced an empty"]++
	} else if errcode.Code(found.Code).Refusal() {
		s.unexpected("a lookup of a space", found)
	}
	t.Await(forever, func() bool { return emptied })
	t.Sleep(0, time.Second)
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
