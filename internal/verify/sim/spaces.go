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
// drops it through another. Only a new space may have the name from then on: a client that lost its
// node has sent its create twice, and the first copy may still run.
func (s *simulation) raceSpaces(t *world.Task, c *client) {
	space, emptied := c.createSpace(t, admin.Space{Name: s.newName()}), false
	var heir admin.Space
	s.Spawn(func(t *world.Task) {
		_ = json.Unmarshal(c.admin(t, admin.EmptySpace, space), &heir) // an empty that came second names none
		emptied = true
	})
	t.Sleep(0, world.Pick(s.World, time.Millisecond, 20*time.Millisecond, time.Second))
	dropper, wasEmptied := s.anyClient(), emptied
	if found := dropper.do(t, wire.Request{Op: wire.OpSpace, Name: space.Name}); found.Code == "" {
		s.require(!wasEmptied || found.Space != space.ID, "a name was resolved to a retired ID", func() string { return space.Name })
		dropper.admin(t, admin.DropSpace, admin.Space{ID: found.Space})
		listed, exists := c.findSpace(t, space.Name)
		t.Await(forever, func() bool { return emptied })
		s.Logf("the space %+v became %+v, and after its drop the name is %+v", space, heir, listed)
		s.require(!exists || listed.ID != space.ID && listed.ID != heir.ID, "a space is listed after its drop", func() string { return space.Name })
		s.counts["drops that raced an empty"]++
	} else if errcode.Code(found.Code).Refusal() {
		s.unexpected("a lookup of a space", found)
	}
	t.Await(forever, func() bool { return emptied })
	t.Sleep(0, time.Second)
}

func (c *client) findSpace(t *world.Task, name string) (space admin.Space, exists bool) {
	var spaces []admin.Space
	_ = json.Unmarshal(c.admin(t, admin.ListSpaces, nil), &spaces) // a bad reply lists none
	if i := slices.IndexFunc(spaces, func(space admin.Space) bool { return space.Name == name }); i >= 0 {
		return spaces[i], true
	}
	return space, false
}
