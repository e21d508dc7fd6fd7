package cluster_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/protocol/admin"
)

// atEachStage runs a test for each step of a move, which advance takes it to. A step
// is a change of shard 0's members on some node, so none is too short to be hit.
func atEachStage(t *testing.T, stages int, test func(t *testing.T, advance func(*rig))) {
	for stage := range stages {
		t.Run(fmt.Sprint("stage ", stage), func(t *testing.T) {
			test(t, func(r *rig) {
				for range stage {
					before := r.memberships()
					r.RunUntil(3*time.Second, func() bool { return !slices.Equal(r.memberships(), before) })
				}
			})
		})
	}
}

func (r *rig) memberships() (indexes []uint64) {
	for _, n := range r.running() {
		status, _ := n.Replica(0)
		indexes = append(indexes, status.Index)
	}
	return indexes
}

func (n *testNode) startEmpty(join *testNode) {
	n.Kill()
	n.Disk.Wipe()
	n.config.Found, n.config.Join = false, []string{join.config.Addr}
	n.Start()
}

func TestAShardOutlivesAReplacementThatFailsAtAnyStage(t *testing.T) {
	atEachStage(t, 11, func(t *testing.T, advance func(*rig)) {
		r := found(t, 3, cluster.Config{Shards: 1})
		r.count(0)
		bad := r.nodes[2]
		bad.startEmpty(r.nodes[0])
		advance(r)
		bad.PowerOff()
		r.Run(2 * time.Second)
		require.EqualValues(t, 2, r.count(0))

		bad.startEmpty(r.nodes[0])
		r.whole(10 * time.Second)
		r.nodes[0].PowerOff()
		require.EqualValues(t, 3, r.count(0))
	})
}

func TestAShardOutlivesADeadNodesSpareAtAnyStage(t *testing.T) {
	atEachStage(t, 11, func(t *testing.T, advance func(*rig)) {
		r := foundWithSpare(t)
		r.leaving.Kill()
		require.NoError(t, r.admin(r.leader, admin.RemoveNode, admin.NodeRef{Addr: r.leaving.config.Addr}, nil))
		advance(r.rig)
		r.spare.PowerOff()
		r.Run(2 * time.Second)
		require.EqualValues(t, 2, r.count(0))
	})
}

func drainBesideDeadVoter(t *testing.T, lasting time.Duration) shardRoles {
	r := foundWithSpare(t)
	r.staying.Kill()
	r.Run(2 * time.Second)
	r.drain()
	r.Run(lasting)
	return r
}

func TestADrainBesideADeadVoterDoesNotNeedTheSuccessor(t *testing.T) {
	for _, lasting := range []time.Duration{2 * time.Second, 15 * time.Second} {
		t.Run(lasting.String(), func(t *testing.T) {
			r := drainBesideDeadVoter(t, lasting)
			r.spare.PowerOff()
			r.Run(2 * time.Second)
			require.EqualValues(t, 2, r.count(0))
		})
	}
}

func TestADrainBesideADeadVoterReplacesThatOneFirst(t *testing.T) {
	r := drainBesideDeadVoter(t, 15*time.Second)
	r.leaving.Kill()
	r.Run(2 * time.Second)
	require.EqualValues(t, 2, r.count(0))

	r.leaving.Start()
	r.add(func(c *cluster.Config) { c.Join = []string{r.leader.Addr()} })
	r.Run(time.Second)
	r.within(time.Minute, "the drain ends", func() bool { return r.leaving.Stats().Replicas == 0 })
}

func TestAShardOutlivesAZoneAtAnyStageOfAMoveWithinIt(t *testing.T) {
	for leaving := range 3 { // One of them leads.
		t.Run(fmt.Sprint("zone ", leaving), func(t *testing.T) {
			atEachStage(t, 13, func(t *testing.T, advance func(*rig)) {
				r := newRig(t, cluster.Config{Shards: 1})
				for i := range 3 {
					r.add(func(c *cluster.Config) { c.Zone = fmt.Sprint("zone", i) })
				}
				r.whole(5 * time.Second)
				r.count(0)
				old := r.nodes[leaving]
				successor := r.add(func(c *cluster.Config) { c.Zone = old.config.Zone })
				require.True(t, r.RunUntil(5*time.Second, func() bool { return successor.View() != nil }))
				require.NoError(t, r.admin(old, admin.DrainNode, admin.NodeRef{Addr: old.config.Addr}, nil))
				advance(r)
				old.PowerOff()
				successor.PowerOff()
				r.Run(2 * time.Second)
				require.EqualValues(t, 2, r.count(0))
			})
		})
	}
}

func TestAVoterKeepsItsCopyWhenItsSuccessorIsGivenUp(t *testing.T) {
	r := foundWithSpare(t)
	before, _ := r.member(r.leaving)
	r.drain()
	require.True(t, r.RunUntil(5*time.Second, func() bool {
		member, _ := r.member(r.spare)
		return member.Incoming
	}))
	r.spare.startEmpty(r.leader)
	require.True(t, r.RunUntil(10*time.Second, func() bool {
		status, _ := r.leader.Replica(0)
		return !status.Joint()
	}))
	after, _ := r.member(r.leaving)
	assert.Equal(t, before, after)
	r.within(10*time.Second, "it is drained", func() bool { return r.holding(r.leaving) == 0 })
	assert.EqualValues(t, 2, r.count(0))
}

func TestARestoreOutlivesAJoiningNodesFolderAtAnyStage(t *testing.T) {
	for victim := 1; victim <= 2; victim++ {
		t.Run(fmt.Sprint("node ", victim), func(t *testing.T) {
			atEachStage(t, 12, func(t *testing.T, advance func(*rig)) {
				r, _ := restore(t, 1)
				r.add(nil)
				r.add(nil)
				advance(r)
				r.nodes[victim].startEmpty(r.nodes[0])
				r.whole(30 * time.Second)
				require.EqualValues(t, 2, r.count(0))
			})
		})
	}
}

// A restore of five passes through three voters. The same machine fails twice there.
func TestARestoreOfFiveOutlivesAMachineThatFailsAgainAtItsVote(t *testing.T) {
	r, _ := restoreAs(t, 1, 5)
	first, bad := r.nodes[0], r.add(nil)
	for range 3 {
		r.add(nil)
	}
	votes := func() bool {
		status, _ := first.Replica(0)
		member, ok := status.On(bad.Self())
		return ok && !member.Learner
	}
	require.True(t, r.RunUntil(10*time.Second, func() bool {
		status, _ := first.Replica(0)
		return status.Joint()
	}))
	var learners []*testNode
	status, _ := first.Replica(0)
	for _, n := range r.nodes[1:] {
		if member, _ := status.On(n.Self()); member.Incoming {
			bad = n
		} else {
			learners = append(learners, n)
			n.Kill()
		}
	}
	for range 2 {
		bad.startEmpty(first)
		require.True(t, r.RunUntil(10*time.Second, votes))
	}
	bad.startEmpty(first)
	for _, n := range learners {
		n.Start()
	}
	r.whole(30 * time.Second)
	require.EqualValues(t, 2, r.count(0))
}
