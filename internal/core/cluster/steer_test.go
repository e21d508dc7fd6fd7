package cluster_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/core/consensus"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/admin"
)

// shardRoles is a cluster of four with one shard, whose replica on leaving can only go to spare.
type shardRoles struct {
	*rig
	leader, staying, leaving, spare *testNode
}

func foundWithSpare(t *testing.T) shardRoles {
	r := shardRoles{rig: found(t, 4, cluster.Config{Shards: 1})}
	r.Run(5 * time.Second)
	r.count(0)
	r.leader = r.rig.leader(0)
	for _, n := range r.nodes {
		switch _, holds := n.Replica(0); {
		case !holds:
			r.spare = n
		case n == r.leader:
		case r.staying == nil:
			r.staying = n
		default:
			r.leaving = n
		}
	}
	return r
}

func (r shardRoles) drain() {
	require.NoError(r.t, r.admin(r.leader, admin.DrainNode, admin.NodeRef{Addr: r.leaving.config.Addr}, nil))
}

// member is n's replica in the leader's membership.
func (r shardRoles) member(n *testNode) (consensus.Member, bool) {
	status, _ := r.leader.Replica(0)
	return status.On(n.Self())
}

func (r shardRoles) holding(n *testNode) int {
	var members []admin.Member
	require.NoError(r.t, r.admin(r.leader, admin.ListMembers, nil, &members))
	return members[slices.IndexFunc(members, func(m admin.Member) bool { return m.ID == catalog.MemberName(uint64(n.Self())) })].Replicas
}

func TestAVoterStaysWhileItsSuccessorIsDown(t *testing.T) {
	r := foundWithSpare(t)
	r.drain()
	require.True(t, r.RunUntil(5*time.Second, func() bool {
		member, ok := r.member(r.spare)
		return ok && !member.Learner
	}))
	r.spare.Kill()
	r.Run(10 * time.Second)
	_, stays := r.member(r.leaving)
	assert.True(t, stays)
	assert.Positive(t, r.holding(r.leaving))

	r.spare.Start()
	r.within(10*time.Second, "it is drained", func() bool { return r.holding(r.leaving) == 0 })
}

func TestStatusListsTheCommittedVotersOfAShardWithNoLeader(t *testing.T) {
	r := foundWithSpare(t)
	r.drain()
	require.True(t, r.RunUntil(5*time.Second, func() bool {
		_, ok := r.member(r.spare)
		return ok
	}))
	r.leader.Kill()
	r.staying.Kill()
	r.Run(time.Second)
	shard := r.status(r.leaving).Shards[0]
	assert.Empty(t, shard.Leader)
	assert.ElementsMatch(t, []string{r.leader.config.Addr, r.staying.config.Addr, r.leaving.config.Addr}, shard.Replicas)
	assert.Equal(t, []string{r.spare.config.Addr}, shard.Learners)
}

// The empty node never gets a copy, because it is stopped as soon as it has joined.
func TestAMovedNodeKeepsItsVoteUntilTheOneAtItsOldAddressHasACopy(t *testing.T) {
	r := foundWithSpare(t)
	moved, old := r.leaving, r.leaving.config.Addr
	moved.Kill()
	moved.Move(addr(10))
	moved.config.Addr = addr(10)
	empty := r.add(func(c *cluster.Config) { c.Addr = old })
	require.True(t, r.RunUntil(5*time.Second, func() bool { return empty.View() != nil }))
	empty.Kill()
	r.Run(2 * time.Second)
	moved.Start()
	r.Run(5 * time.Second)
	assert.Contains(t, r.status(r.leader).Shards[0].Replicas, addr(10))
	r.leader.Kill()
	assert.EqualValues(t, 2, r.count(0))
}

// The successor is the only voter left, and must not wake up believing that it is one of two.
func TestADrainEndsOnlyOnceTheNewMembershipIsOnDisk(t *testing.T) {
	r := shardRoles{rig: found(t, 3, cluster.Config{Shards: 1, Replicas: 1})}
	r.Run(5 * time.Second)
	r.count(0)
	r.leaving = r.rig.leader(0)
	for _, n := range r.nodes {
		if _, keepsCatalog := n.Replica(1); keepsCatalog {
			r.leader = n
		} else if n != r.leaving {
			r.spare = n
		}
	}
	r.drain()
	require.True(t, r.RunUntil(10*time.Second, func() bool {
		status, _ := r.spare.Replica(0)
		return status.Leading && len(status.Members) == 1
	}))
	r.spare.Disk.Stuck++
	r.Run(3 * time.Second)
	assert.Positive(t, r.holding(r.leaving))
	r.spare.Disk.Stuck--
	r.within(5*time.Second, "it is drained", func() bool { return r.holding(r.leaving) == 0 })
}

// The moved node is silent throughout, and the disk that is lost is the only one.
func TestAShardOutlivesALostDiskAtAnyStageOfReplacingAMovedNode(t *testing.T) {
	for stage := time.Duration(0); stage < 600*time.Millisecond; stage += 15 * time.Millisecond {
		t.Run(stage.String(), func(t *testing.T) {
			r := foundWithSpare(t)
			moved, old := r.leaving, r.leaving.config.Addr
			moved.Kill()
			moved.Move(addr(10))
			moved.config.Addr = addr(10)
			r.add(func(c *cluster.Config) { c.Addr = old })
			r.Run(stage)
			r.staying.PowerOff()
			r.Run(time.Second)
			moved.Start()
			r.Run(5 * time.Second)
			assert.EqualValues(t, 2, r.count(0))
		})
	}
}
