package cluster_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

func TestLostLeaderIsReplacedQuickly(t *testing.T) {
	cases := map[string]struct {
		harm  func(*rig, *testNode)
		limit time.Duration
	}{
		"killed":  {func(_ *rig, n *testNode) { n.Kill() }, 150 * time.Millisecond},
		"frozen":  {func(_ *rig, n *testNode) { n.Life().Freeze() }, 750 * time.Millisecond},
		"cut off": {func(r *rig, n *testNode) { r.Net.Isolate(n.Machine) }, 750 * time.Millisecond},
		"deaf":    {func(r *rig, n *testNode) { r.Net.Cut(r.Machines, []*world.Machine{n.Machine}) }, 850 * time.Millisecond},
		"mute":    {func(r *rig, n *testNode) { r.Net.Cut([]*world.Machine{n.Machine}, r.Machines) }, 750 * time.Millisecond},
		"stuck disk": {func(_ *rig, n *testNode) {
			n.Disk.Stuck++
			n.Life().Post(func() { n.counters[0].group.Propose([]byte{1}) })
		}, 900 * time.Millisecond},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			r := found(t, 3, cluster.Config{Shards: 16})
			gateway := r.add(func(c *cluster.Config) { c.GatewayOnly = true })
			r.whole(2 * time.Second)
			r.Run(time.Second)
			r.count(0)
			lost := r.leader(0)
			c.harm(r, lost)
			r.within(c.limit, "a gateway knows the new leader", func() bool {
				gateway.Life().Post(func() { gateway.Refresh(0) })
				leader, ok := gateway.Leader(0)
				return ok && leader != lost.Self()
			})
		})
	}
}

func TestPauseOfAFollowerOrOfAllCausesNoElection(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 1})
	r.Run(time.Second)
	term := r.status(r.nodes[0]).Shards[0].Term
	pause := func(nodes ...*testNode) {
		for _, n := range nodes {
			r.After(3*time.Second, n.Life().Freeze())
		}
		r.Run(5 * time.Second)
	}
	pause(r.nodes...)
	for _, n := range r.nodes {
		if n != r.leader(0) {
			pause(n)
		}
	}
	assert.Equal(t, term, r.status(r.nodes[0]).Shards[0].Term)
}

func TestResignHandsOverEveryLeadership(t *testing.T) {
	r := found(t, 3, cluster.Config{})
	r.Run(time.Second)
	n, done := r.nodes[0], false
	r.within(200*time.Millisecond, "it has resigned", func() bool {
		n.Life().Post(func() { done = n.Resign() })
		return done
	})
	r.Run(10 * time.Second)
	assert.Zero(t, n.Stats().Leaders)
	least, most := spread(r.nodes[1:], leaders)
	assert.Equal(t, [2]int{32, 32}, [2]int{least, most})
}

func TestWholeClusterReturnsAfterAPowerCut(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 8})
	r.count(3)
	for _, n := range r.nodes {
		n.PowerOff()
	}
	for _, n := range r.nodes {
		n.Start()
	}
	r.whole(2 * time.Second)
	assert.EqualValues(t, 2, r.count(3))
}

func TestStatusNamesVouchWhenItIsNeeded(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 4})
	r.count(3)
	r.nodes[2].PowerOff()
	r.nodes[1].PowerOff()
	r.nodes[1].Start()
	r.Run(5 * time.Second)
	status := r.status(r.nodes[0])
	assert.Equal(t, "unvouched", status.Nodes[1].State)
	assert.Empty(t, status.Shards[3].Leader)
	assert.Contains(t, strings.Join(status.Advice, "\n"), "shardline node vouch")
	require.NoError(t, r.admin(r.nodes[1], admin.VouchNode, nil, nil))
	assert.EqualValues(t, 2, r.count(3))
}

func TestStatusNamesTheNodesThatMustNotReboot(t *testing.T) {
	for _, replicas := range []int{3, 5} {
		t.Run(strconv.Itoa(replicas), func(t *testing.T) {
			r := found(t, replicas, cluster.Config{Shards: 4, Replicas: replicas})
			alive := r.nodes
			for len(alive) > replicas/2+1 {
				assert.NotContains(t, strings.Join(r.status(alive[0]).Advice, "\n"), "Do not reboot")
				alive[len(alive)-1].PowerOff()
				alive = alive[:len(alive)-1]
				r.Run(5 * time.Second)
			}
			status := r.status(alive[0])
			var addrs []string
			for _, node := range status.Nodes[:len(alive)] {
				addrs = append(addrs, node.Addr)
			}
			assert.Contains(t, strings.Join(status.Advice, "\n"), "Do not reboot "+strings.Join(addrs, ", ")+" until")
		})
	}
}

func TestNearlyFullDiskIsSeenByEveryLeader(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 4})
	allSay := func(full bool) func() bool {
		return func() bool {
			return r.nodes[0].DiskFull(0) == full && r.nodes[1].DiskFull(0) == full && r.nodes[2].DiskFull(0) == full
		}
	}
	r.nodes[2].Disk.NearlyFull++
	r.within(time.Second, "all refuse", allSay(true))
	assert.True(t, r.status(r.nodes[0]).Nodes[2].DiskFull)
	r.nodes[2].Disk.NearlyFull--
	r.within(time.Second, "all accept", allSay(false))
}

func TestIdleNodesFallQuiet(t *testing.T) {
	r := found(t, 3, cluster.Config{})
	r.Run(3 * time.Second)
	busy := func() bool { return slices.ContainsFunc(r.nodes, func(n *testNode) bool { return !n.Quiet() }) }
	assert.False(t, r.RunUntil(10*time.Second, busy))
	r.count(0)
	assert.False(t, r.leader(0).Quiet())
}

func TestAStoppingNodeGivesItsShardsToThoseThatLeadFewest(t *testing.T) {
	r := found(t, 3, cluster.Config{})
	r.Run(time.Second)
	resign := func(n *testNode) {
		done := false
		r.within(200*time.Millisecond, "it has resigned", func() bool {
			n.Life().Post(func() { done = n.Resign() })
			return done
		})
	}
	resign(r.nodes[0])
	r.nodes[0].Kill()
	r.nodes[0].Start()
	r.Run(1500 * time.Millisecond)
	require.Zero(t, r.nodes[0].Stats().Leaders)
	resign(r.nodes[1])
	r.Run(100 * time.Millisecond)
	assert.InDelta(t, 32, r.nodes[0].Stats().Leaders, 1)
}
