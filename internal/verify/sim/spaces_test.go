package sim

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/protocol/wire"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

func onCluster(t *testing.T, nodes, gateways int, script func(*simulation, *world.Task)) {
	t.Helper()
	_, err := perform(1, nil, func(s *simulation, task *world.Task) {
		s.shape = shape{nodes: nodes, gateways: gateways, replicas: 3, shards: 8, logBytes: 1 << 20, rebuildAfter: time.Minute}
		s.startServers()
		s.mend(task)
		script(s, task)
	})
	require.NoError(t, err)
}

func TestADropFindsASpaceThatWasEmptiedAfterItsLookup(t *testing.T) {
	onCluster(t, 3, 0, func(s *simulation, task *world.Task) {
		c := s.newClient()
		for _, test := range []struct {
			before, after int
			named         bool // The released libraries send only the ID.
		}{{0, 1, false}, {3, 20, false}, {3, 50, true}} {
			space := c.createSpace(task, admin.Space{Name: s.newName()})
			empty := func(times int) {
				for range times {
					_ = json.Unmarshal(c.admin(task, admin.EmptySpace, space), &space) // a bad reply fails below
				}
			}
			empty(test.before)
			drop := admin.Space{ID: space.ID}
			if test.named {
				drop.Name = space.Name
			}
			empty(test.after)
			c.admin(task, admin.DropSpace, drop)
			if _, exists := c.findSpace(task, space.Name); exists {
				s.Failf("%+v: the drop left the space in place", test)
			}

			space = c.createSpace(task, admin.Space{Name: space.Name})
			empty(1)
			c.admin(task, admin.DropSpace, drop)
			if now, _ := c.findSpace(task, space.Name); now.ID != space.ID {
				s.Failf("%+v: a repeat of the drop hit a later space of that name", test)
			}
			c.admin(task, admin.DropSpace, space)
		}
		if left := c.admin(task, admin.ListSettings, nil); string(left) != "[]" {
			s.Failf("settings are left: %s", left)
		}
	})
}

func TestACutOffNodeGivesNoOldSpaceID(t *testing.T) {
	onCluster(t, 3, 1, func(s *simulation, task *world.Task) {
		gateway, owner := s.servers[3], s.newClientAt(s.servers[0])
		space, asker := owner.createSpace(task, admin.Space{Name: "x"}), s.newClientAt(gateway)
		lookUp := wire.Request{Op: wire.OpSpace, Name: "x"}
		asker.must(task, lookUp)
		heal := s.Net.Isolate(gateway.Machine)
		_ = json.Unmarshal(owner.admin(task, admin.EmptySpace, space), &space) // a bad reply fails below
		s.After(3*time.Second, heal)
		if got := asker.must(task, lookUp).Space; got != space.ID {
			s.Failf("the name has the ID %d, but a node said %d", space.ID, got)
		}
	})
}

func TestANameIsResolvedWhileTheCatalogIsDown(t *testing.T) {
	onCluster(t, 6, 1, func(s *simulation, task *world.Task) {
		asker, down := s.newClientAt(s.servers[6]), 0
		space := asker.createSpace(task, admin.Space{Name: "x"})
		for _, v := range s.servers {
			if _, keeps := v.node.Cluster().Replica(uint32(s.shape.shards)); keeps && down < 2 {
				down++
				v.Kill()
			}
		}
		began := s.Now()
		if got := asker.must(task, wire.Request{Op: wire.OpSpace, Name: "x"}).Space; got != space.ID || s.Now()-began > progressTime {
			s.Failf("the name has the ID %d, but a node said %d after %v", space.ID, got, s.Now()-began)
		}
	})
}

// The first node holds the create until it is healed, long after the client has got it through another.
func TestACreateThatWasSentToTwoNodesRunsOnce(t *testing.T) {
	onCluster(t, 3, 1, func(s *simulation, task *world.Task) {
		body, _ := json.Marshal(admin.Space{Name: "x"}) // plain data
		create := wire.Request{Op: wire.OpAdmin, Name: admin.CreateSpace, Body: body}
		first := s.newClientAt(s.servers[3])
		second := &client{s: s, id: first.id, only: s.servers[0]}
		second.watch()
		heal := s.Net.Isolate(s.servers[3].Machine)
		held := first.start(create, forever)
		second.must(task, create)
		space, _ := second.findSpace(task, "x")
		second.admin(task, admin.DropSpace, space)
		heal()
		held.wait(task)
		if again, exists := second.findSpace(task, "x"); exists {
			s.Failf("%+v was dropped, and came back as %+v", space, again)
		}
	})
}

func TestACutOffNodeSendsACommandOnSpacesElsewhere(t *testing.T) {
	onCluster(t, 3, 0, func(s *simulation, task *world.Task) {
		c := s.newClient()
		space := c.createSpace(task, admin.Space{Name: "x"})
		for _, command := range []string{admin.ListSpaces, admin.CreateSpace, admin.EmptySpace} {
			body, _ := json.Marshal(space) // plain data
			first := c.conn
			heal := s.Net.Isolate(first.server.Machine)
			call := c.start(wire.Request{Op: wire.OpAdmin, Name: command, Body: body}, forever)
			if !task.Await(2*time.Second, func() bool { return c.conn != first }) {
				s.Failf("the client of %s was not sent elsewhere", command)
			}
			heal()
			call.wait(task)
			s.mend(task)
		}
	})
}
