package cluster_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/protocol/admin"
)

// runningRehearsal runs on clones of a cluster's machines with their memory, so no node takes a new start.
// The originals sleep meanwhile. One node is its own clone, and the others' run at their addresses.
type runningRehearsal struct {
	*rig
	originals, copies []*testNode
	// ownDisk is a copy of the clone from before the rehearsal.
	clone, ownDisk *testNode
	thaws          []func()
}

// foundForCloning returns three voters and some gateways, whose shard has counted to one.
func foundForCloning(t *testing.T, gateways int) *rig {
	r := found(t, 3, cluster.Config{Shards: 1})
	for range gateways {
		r.add(func(c *cluster.Config) { c.GatewayOnly = true })
		r.whole(5 * time.Second)
	}
	for _, n := range r.nodes {
		r.restartAfter(func() { n.SetBootID(n.Addr()) }, n)
	}
	r.whole(10 * time.Second)
	r.requireCounts(1)
	r.Run(time.Second)
	return r
}

func (r *rig) rehearseRunning(clone int) *runningRehearsal {
	copies := r.copies(true, r.nodes...)
	nodes := r.nodes[:len(copies)]
	h := &runningRehearsal{rig: r, clone: nodes[clone], ownDisk: copies[clone]}
	h.originals, h.copies = slices.Delete(slices.Clone(nodes), clone, clone+1), slices.Delete(copies, clone, clone+1)
	for i, n := range h.originals {
		twin := h.copies[i]
		h.thaws = append(h.thaws, n.Life().Freeze())
		twin.config = n.config
		n.Move(fmt.Sprint("asleep", i))
		twin.Move(n.config.Addr)
		twin.SetBootID(n.config.Addr)
		twin.Start()
		require.Zero(r.t, twin.Stats().Consensus.Unvouched, "the copy knows that it is one")
	}
	r.nodes = append(slices.Clone(h.copies), h.clone)
	r.whole(10 * time.Second)
	for count := range uint64(5) {
		r.requireCounts(2 + count)
	}
	for i := range 3 {
		require.NoError(r.t, r.admin(h.clone, admin.CreateSpace, admin.Space{Name: fmt.Sprint("rehearsed", i)}, nil))
	}
	require.NoError(r.t, r.admin(h.clone, admin.EmptySpace, admin.Space{ID: 1}, nil))
	r.Run(100 * time.Millisecond)
	return h
}

// wakeOriginals ends the rehearsal, but for the clone.
func (h *runningRehearsal) wakeOriginals() {
	for i, n := range h.originals {
		h.copies[i].PowerOff()
		h.copies[i].Move(fmt.Sprint("gone", i))
		n.Move(n.config.Addr)
	}
	for _, thaw := range h.thaws {
		thaw()
	}
	h.nodes = h.originals
}

// meet has the originals write, and requires them to go on with all that they had once the clone has arrived.
func (h *runningRehearsal) meet(writes uint64, arrive func()) {
	h.Run(3 * time.Second)
	for count := range writes {
		h.requireCounts(2 + count)
	}
	arrive()
	h.Run(15 * time.Second)
	for _, n := range h.originals {
		require.NotNil(h.t, n.Life(), "%v", n.err)
		require.False(h.t, n.View().WasSpace(1), "%s took the clone's catalog", n.Addr())
		if !n.config.GatewayOnly {
			require.Equal(h.t, 2, n.Stats().Consensus.Replicas)
			require.Equal(h.t, 1+writes, n.counters[0].value)
		}
	}
	if !h.clone.config.GatewayOnly {
		assert.Contains(h.t, strings.Join(h.status(h.originals[0]).Advice, "\n"), "clone")
	}
	h.requireCounts(2 + writes)

	h.nodes = append(h.nodes, h.clone)
	h.reboot(h.clone, h.ownDisk.Disk.Backup())
	h.whole(20 * time.Second)
	h.requireCounts(3 + writes)
}

func TestTheOriginalsGoOnBesideAUsedCloneOfARunningMachine(t *testing.T) {
	arrivals := map[string]func(clone *testNode){
		"it runs on":           func(*testNode) {},
		"its process restarts": func(clone *testNode) { clone.Kill(); clone.Start() },
		"it reboots":           func(clone *testNode) { clone.PowerOff(); clone.Start() },
	}
	for name, arrive := range arrivals {
		for _, writes := range []uint64{0, 20} {
			t.Run(fmt.Sprintf("%s after %d writes", name, writes), func(t *testing.T) {
				h := foundForCloning(t, 0).rehearseRunning(2)
				heal := h.Net.Isolate(h.clone.Machine)
				h.wakeOriginals()
				h.meet(writes, func() { heal(); arrive(h.clone) })
			})
		}
	}
}

// The clone never misses a heartbeat. It is each of the voters in turn, and then a gateway.
func TestTheOriginalsGoOnBesideASuspendedClone(t *testing.T) {
	for clone := range 4 {
		for _, writes := range []uint64{0, 20} {
			t.Run(fmt.Sprintf("node %d after %d writes", clone, writes), func(t *testing.T) {
				h := foundForCloning(t, 1).rehearseRunning(clone)
				resume := h.clone.Life().Freeze()
				h.wakeOriginals()
				h.meet(writes, resume)
			})
		}
		t.Run(fmt.Sprintf("node %d as they wake", clone), func(t *testing.T) {
			h := foundForCloning(t, 1).rehearseRunning(clone)
			h.wakeOriginals()
			h.meet(0, func() {})
		})
	}
}

func TestASuspendedCloneDoesNotFinishItsEmptyOnTheOriginals(t *testing.T) {
	for clone := range 4 {
		t.Run(fmt.Sprint("node ", clone), func(t *testing.T) {
			r := foundForCloning(t, 1)
			var space admin.Space
			require.NoError(t, r.admin(r.nodes[0], admin.CreateSpace, admin.Space{Name: "kept"}, &space))
			r.Run(time.Second)
			h := r.rehearseRunning(clone)
			note := admin.Setting{Key: fmt.Sprint(admin.DropPrefix, space.ID), Value: admin.EmptySpace}
			require.False(t, h.clone.AllowsDrop(space.ID))
			require.NoError(t, r.admin(h.clone, admin.PutSetting, note, nil))
			require.True(t, h.clone.AllowsDrop(space.ID))
			heal := h.Net.Isolate(h.clone.Machine)
			h.clone.Admin(admin.EmptySpace, fmt.Appendf(nil, `{"id": %d}`, space.ID), func([]byte, error) {})
			resume := h.clone.Life().Freeze()
			h.wakeOriginals()
			h.Run(3 * time.Second)
			heal()
			resume()
			h.Run(10 * time.Second)
			for _, n := range h.originals {
				require.False(t, n.AllowsDrop(space.ID), n.Addr())
			}
		})
	}
}
