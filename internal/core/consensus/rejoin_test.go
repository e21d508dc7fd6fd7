package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/shardline/shardline/internal/core/env"
)

// cloneRunning returns two worlds of one seed, whose first node leads.
func cloneRunning(t *testing.T, nodes int) (original, rehearsal *world) {
	original, rehearsal = newWorld(t, 1, nodes, 3, 1), newWorld(t, 1, nodes, 3, 1)
	for _, w := range []*world{original, rehearsal} {
		w.makeLeader(0, w.nodes[0])
		w.write(0, 5, 100)
	}
	return original, rehearsal
}

// takeClone stops the third node, and puts the rehearsal's in its place.
func (w *world) takeClone(rehearsal *world, onItsWay func(*node)) (own, clone *node) {
	rehearsal.run(time.Second)
	rehearsal.isolate(rehearsal.nodes[2])
	onItsWay(rehearsal.nodes[2])
	rehearsal.run(time.Second)
	return w.resumeClone(rehearsal)
}

// resumeClone does the same, but the clone sleeps on its way.
func (w *world) resumeClone(rehearsal *world) (own, clone *node) {
	own, clone = w.nodes[2], rehearsal.nodes[2]
	own.kill()
	w.run(rehearsal.now)
	w.nodes[2], rehearsal.nodes[2], clone.world = clone, own, w
	clone.schedule(env.TickInterval, clone.tick)
	for _, other := range w.nodes {
		clone.breakConnection(other)
	}
	return own, clone
}

// breakConnection is noticed at this end only, and is too brief to make the other node unreachable.
func (n *node) breakConnection(other *node) {
	if n != other {
		n.schedule(0, func() { n.host.Disconnected(other.id) })
	}
}

func TestAForkWithinOneTermIsFound(t *testing.T) {
	original, rehearsal := cloneRunning(t, 3)
	original.write(0, 20, 100)
	rehearsal.write(0, 5, 200)
	_, clone := original.takeClone(rehearsal, func(*node) {})
	commit := clone.host.replicas[0].state.Commit
	original.run(10 * time.Second)
	require.True(t, original.nodes[0].host.Shuns(clone.id))
	require.Equal(t, commit, clone.host.replicas[0].state.Commit)
	original.write(0, 1, 100)
}

// The originals neither write nor elect, so they have no landmark to show.
func TestIdleOriginalsAreNotOverwrittenFromARunningClone(t *testing.T) {
	for name, onItsWay := range map[string]func(*node){
		"it runs on":           func(*node) {},
		"its process restarts": func(n *node) { n.kill(); n.start() },
		"it reboots":           func(n *node) { n.cutPower(); n.start() },
	} {
		t.Run(name, func(t *testing.T) {
			original, rehearsal := cloneRunning(t, 3)
			rehearsal.makeLeader(0, rehearsal.nodes[2])
			rehearsal.write(0, 5, 100)
			own, clone := original.takeClone(rehearsal, onItsWay)
			original.run(10 * time.Second)
			require.Equal(t, 5, original.ledgers[0].commands())
			require.Same(t, original.nodes[0], original.leader(0))
			require.Equal(t, clone.id, clone.host.Dispute().Ahead)

			clone.kill()
			original.nodes[2], rehearsal.nodes[2] = own, clone
			own.start()
			original.until("all follow the leader", 5*time.Second, original.settled)
			original.write(0, 1, 100)
			require.Equal(t, 6, original.ledgers[0].commands())
		})
	}
}

func TestASuspendedCloneThatLedOverwritesNothing(t *testing.T) {
	moveTo := func(w *world, voters ...*node) {
		w.until("the move", 10*time.Second, func() bool { return w.swap(0, voters...) })
	}
	for name, rehearse := range map[string]func(*world){
		"it only wrote":     func(*world) {},
		"a replica moved":   func(w *world) { moveTo(w, w.nodes[1:]...) },
		"it moved and back": func(w *world) { moveTo(w, w.nodes[1:]...); moveTo(w, w.nodes[:3]...) },
	} {
		t.Run(name, func(t *testing.T) {
			original, rehearsal := cloneRunning(t, 4)
			rehearsal.makeLeader(0, rehearsal.nodes[2])
			rehearsal.write(0, 5, 100)
			rehearse(rehearsal)
			rehearsal.run(time.Second)
			original.resumeClone(rehearsal)
			original.run(time.Minute)
			for _, n := range original.nodes[:2] {
				status, has := n.host.Status(0)
				require.True(t, has, "its replica was deleted")
				require.Equal(t, original.nodes[0].id, status.Leader)
			}
			original.write(0, 1, 100)
			require.Equal(t, 6, original.ledgers[0].commands())
		})
	}
}

func TestANewConnectionCostsASoundMajorityNoAskAndNoElection(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 1)
	leader, follower, elections := w.leader(0), w.follower(0), w.elections()
	w.write(0, 5, 100)
	w.drop = func(_, _ *node, m *message) bool {
		require.NotEqual(t, msgAsk, m.kind)
		return false
	}
	leader.breakConnection(follower)
	follower.breakConnection(leader)
	w.write(0, 5, 100)
	w.until("all follow the leader", time.Second, w.settled)
	require.Equal(t, elections, w.elections())
	for _, n := range w.nodes {
		require.Nil(t, n.host.replicas[0].rejoining)
	}
}

// The originals have lost their leader, and cannot elect yet. For a moment the clone reaches only the first.
func TestACloneThatMeetsOneOriginalFirstIsNotElected(t *testing.T) {
	for name, apart := range map[string]bool{"they reach each other": false, "they are apart too": true} {
		t.Run(name, func(t *testing.T) {
			original, rehearsal := cloneRunning(t, 3)
			for _, w := range []*world{original, rehearsal} {
				w.makeLeader(0, w.nodes[2])
			}
			rehearsal.write(0, 5, 100)
			original.drop = func(from, _ *node, m *message) bool { return m.kind == pb.MsgPreVote && (apart || from.slot != 2) }
			original.cut[[2]int{0, 1}] = apart
			original.isolate(original.nodes[2])
			_, clone := original.takeClone(rehearsal, func(*node) {})
			original.cut[[2]int{0, 2}], original.cut[[2]int{2, 0}] = false, false
			original.run(300 * ms)
			original.heal()
			original.run(100 * ms)
			original.drop = func(from, _ *node, m *message) bool { return m.kind == pb.MsgPreVote && from != clone }
			original.run(3 * time.Second)
			require.Nil(t, original.leader(0))
			original.drop = nil
			original.until("a leader", 5*time.Second, func() bool { return original.leader(0) != nil })
			original.write(0, 1, 100)
			require.Equal(t, 6, original.ledgers[0].commands())
		})
	}
}
