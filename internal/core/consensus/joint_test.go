package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// swap is replace with joint changes. It ends some of them by going back to the old voters.
func (w *world) swap(group uint32, want ...*node) bool {
	leader := w.leader(group)
	if leader == nil {
		return false
	}
	status, _ := leader.host.Status(group)
	wanted := func(m Member) bool { return slices.ContainsFunc(want, func(n *node) bool { return n.id == m.Node }) }
	old, hasOld := status.find(func(m Member) bool { return !m.Learner && !wanted(m) })
	successor, hasSuccessor := status.find(func(m Member) bool { return m.Learner && wanted(m) })
	if !status.Joint() && (!hasOld || !hasSuccessor || status.voters() != len(want)) {
		return w.replace(group, want...)
	}
	defer leader.flush()
	back := w.random.IntN(4) == 0
	switch gone, _ := status.find(func(m Member) bool { return m.Incoming && back || m.Outgoing && !back }); {
	case !status.Joint():
		_ = leader.host.Swap(group, successor.Node, old.Node)
	case gone.Node == leader.id:
		_ = leader.host.Transfer(group, 0)
	default:
		_ = leader.host.Remove(group, gone.Node)
	}
	return false
}

func TestChaosWithJointChanges(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*chaosSeeds; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			runChaosWith(t, seed, (*world).swap)
		})
	}
}

// joinedWorld is a group in which node 3 is taking the place of node 2, and node 0 leads.
func joinedWorld(t *testing.T) *world {
	w := newWorld(t, 1, 4, 3, 1)
	w.write(0, 5, 100)
	w.until("the joint membership", time.Second, func() bool {
		if status, _ := w.nodes[0].host.Status(0); !status.Joint() {
			return w.swap(0, w.nodes[0], w.nodes[1], w.nodes[3])
		}
		return true
	})
	w.run(time.Second)
	return w
}

func TestAJointMembershipNeedsBothMajoritiesAlsoAfterARestart(t *testing.T) {
	for _, down := range [][2]int{{0, 1}, {0, 2}, {0, 3}, {1, 2}, {1, 3}, {2, 3}} {
		t.Run(fmt.Sprint(down), func(t *testing.T) {
			w := joinedWorld(t)
			w.run(20 * time.Second) // A checkpoint now holds the membership.
			for i, n := range w.nodes {
				if n.kill(); !slices.Contains(down[:], i) {
					n.start()
				}
			}
			w.run(3 * time.Second)
			require.Equal(t, down == [2]int{2, 3}, w.leader(0) != nil)
		})
	}
}

func TestAJointMembershipEndsWithTheRemovalOfEitherOfItsTwo(t *testing.T) {
	for gone, stays := range map[int]int{2: 3, 3: 2} {
		w := joinedWorld(t)
		leader := w.nodes[0]
		require.ErrorIs(t, leader.host.Remove(0, w.nodes[1].id), ErrBusy)
		require.ErrorIs(t, leader.host.KeepBoth(0), ErrBusy)
		w.nodes[gone].kill()
		require.NoError(t, leader.host.Remove(0, w.nodes[gone].id))
		leader.flush()
		w.run(time.Second)
		leader.kill()
		w.until("a leader", time.Second, func() bool { return w.leader(0) != nil })
		w.write(0, 1, 100)
		status, _ := w.nodes[stays].host.Status(0)
		require.False(t, status.Joint())
		require.Len(t, status.Members, 3)
	}
}

func TestASuccessorIsKeptForTheSakeOfUnsoundVotersOnlyIfItIsSound(t *testing.T) {
	w := joinedWorld(t)
	leader, successor := w.nodes[0], w.nodes[3]
	r := leader.host.replicas[0]
	reportStuck := func(n *node) {
		member, _ := r.members.On(n.id)
		r.leadership.follower(member.ID).stuckUntil = leader.host.ticks + recoveryTicks
	}
	reportStuck(w.nodes[1])
	reportStuck(w.nodes[2])
	require.ErrorIs(t, leader.host.Remove(0, successor.id), ErrUnsafe)
	reportStuck(successor)
	require.ErrorIs(t, leader.host.Remove(0, w.nodes[2].id), ErrUnsafe)
	require.NoError(t, leader.host.Remove(0, successor.id))
	leader.flush()
	w.run(time.Second)
	status, _ := leader.host.Status(0)
	require.False(t, status.Joint())
}
