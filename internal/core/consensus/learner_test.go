package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A learner that tells of a smaller membership must not free an older disk from the
// entries that the larger one committed.
func TestALearnersMembershipComesWithItsFloor(t *testing.T) {
	eachWayBack(t, func(t *testing.T, rebooted bool) {
		w := newWorld(t, 1, 4, 3, 1)
		older, behind, removed, learner := w.nodes[0], w.nodes[1], w.nodes[2], w.nodes[3]
		require.Equal(t, older, w.leader(0))
		w.write(0, 1, 100)
		w.addLearner(learner)
		backup := older.backup()

		w.drop = func(_, to *node, m *message) bool { return to == behind && m.kind == pb.MsgApp }
		w.write(0, 5, 100)
		require.NoError(t, older.host.Remove(0, removed.id))
		w.until("the removal", time.Second, func() bool { return learner.host.replicas[0].members.voters() == 2 })
		removed.kill()
		older.kill()
		w.run(10 * ms)
		w.drop = nil
		older.restore(backup, rebooted)
		w.run(5 * time.Second)
		if leader := w.leader(0); leader != nil {
			require.Equal(t, 6, leader.machines[0].count, "a leader lacks committed commands\n%s", w)
		}
	})
}

func TestANewLearnerCostsACheckpointOfItsGroupAlone(t *testing.T) {
	const groups = 4
	w := newWorld(t, 1, 4, 3, groups)
	for group := range uint32(groups) {
		w.write(group, 3, 100)
	}
	leader, learner := w.leader(0), w.nodes[3]
	require.NoError(t, leader.host.AddLearner(0, learner.id))
	w.until("the learner", 2*time.Second, func() bool { return learner.machines[0] != nil && w.settled() })
	other := leader.host.replicas[1]
	require.Less(t, other.saved.Applied, other.applied.index)
	w.until("the usual checkpoint", time.Minute, func() bool { return other.saved.Applied == other.applied.index })
}

// addLearner gives the group a learner that has caught up, and lets all checkpoint.
func (w *world) addLearner(learner *node) {
	require.NoError(w.t, w.leader(0).host.AddLearner(0, learner.id))
	w.until("the learner", 2*time.Second, func() bool { return learner.machines[0] != nil && w.settled() })
	for _, n := range w.nodes {
		if n.host != nil {
			n.host.checkpoints.wanted = true
		}
	}
	w.run(time.Second)
}

func TestAReplicaWhoseKnownVotersAreGoneAsksItsLearner(t *testing.T) {
	eachWayBack(t, func(t *testing.T, rebooted bool) {
		w := newWorld(t, 1, 5, 3, 1)
		older, learner, added := w.nodes[2], w.nodes[3], w.nodes[4]
		w.addLearner(learner)
		backup := older.backup()
		w.until("the move", 5*time.Second, func() bool { return w.replace(0, learner, older, added) })
		w.write(0, 5, 100)
		w.until("the old replicas to go", time.Second, w.settled)
		require.Equal(t, learner, w.leader(0))
		_, term := learner.host.Leader(0)
		older.restore(backup, rebooted)
		r := older.host.replicas[0]
		w.drop = func(_, to *node, m *message) bool { return to == older && m.kind != msgAnswer }
		w.until("the answers", time.Second, func() bool { return r.raft != nil })
		require.Greater(t, r.state.Term, term, "a removed voter may hold a forgotten vote, and was not fenced")
		w.drop = nil
		w.until("the repair", 2*time.Second, w.settled)
		require.Equal(t, 5, older.machines[0].count)
	})
}

func TestAReplicaWhoseKnownVotersAreGoneAsksALeaderOfALowerTerm(t *testing.T) {
	w := newWorld(t, 1, 5, 3, 1)
	away := w.nodes[2]
	w.isolate(away)
	away.host.replicas[0].raiseTerm(20)
	away.flush()
	w.run(100 * ms)
	away.cutPower()
	w.until("the move", 10*time.Second, func() bool { return w.replace(0, w.nodes[3], w.nodes[4], away) })
	w.run(time.Second)
	w.heal()
	away.start()
	w.until("the repair", 2*time.Second, w.settled)
}

func TestALearnersUncommittedEntriesSetNoFloor(t *testing.T) {
	w := newWorld(t, 1, 4, 3, 1)
	leader, learner := w.nodes[0], w.nodes[3]
	w.addLearner(learner)
	w.drop = func(_, to *node, m *message) bool { return to != learner && m.kind == pb.MsgApp }
	leader.stuck = true
	w.offerLoad(0, 100)
	w.run(10 * ms)
	require.Greater(t, learner.host.replicas[0].stable, leader.host.replicas[0].stable)
	for _, n := range w.nodes {
		n.cutPower()
	}
	// The learner's answers come first.
	w.drop = func(from, _ *node, m *message) bool { return from != learner && m.kind == msgAnswer }
	for _, n := range w.nodes {
		n.start()
	}
	w.run(100 * ms)
	w.drop = nil
	w.until("the answers", time.Second, func() bool { return leader.host.replicas[0].raft != nil })
	require.Zero(t, leader.host.Unvouched(), "no voter has more than it has")
	w.until("a leader", 2*time.Second, w.settled)
}

// A replica's ID is the index of the entry that added it, so a lost entry may name a higher one.
func TestAskingDeletesNoReplicaForALearnerThatNeverWas(t *testing.T) {
	w := newWorld(t, 1, 4, 3, 1)
	older, learner := w.nodes[0], w.nodes[3]
	w.isolate(older)
	for range 10 {
		w.offerLoad(0, 100)
	}
	require.NoError(t, older.host.AddLearner(0, learner.id))
	older.flush()
	w.run(time.Second)
	backup := older.backup()
	w.heal()
	w.until("all to agree", time.Second, w.settled)
	w.addLearner(learner)
	older.restore(backup, true)
	w.until("the repair", 2*time.Second, w.settled)
}

// The two that do not answer may have committed the promotion, and an entry after it, as two of three.
func TestHalfOfFourVotersCannotVouch(t *testing.T) {
	w := newWorld(t, 1, 4, 3, 1)
	w.until("the promotion", 3*time.Second, func() bool { return w.replace(0, w.nodes...) })
	w.write(0, 1, 100)
	silent, rebooted := w.nodes[0], w.nodes[1]
	silent.kill()
	rebooted.cutPower()
	rebooted.start()
	w.run(3 * time.Second)
	require.Nil(t, w.leader(0))
	silent.start()
	w.until("a leader", 2*time.Second, w.settled)
}

// Its last word that it lacks its replicas comes after the news of its death.
func TestADeadLearnerKeepsNoSnapshotWaiting(t *testing.T) {
	w := newWorld(t, 1, 3, 1, maxSending)
	leader, dead, next := w.nodes[0], w.nodes[1], w.nodes[2]
	dead.kill()
	for group := range uint32(maxSending) {
		require.NoError(t, leader.host.AddLearner(group, dead.id))
	}
	w.run(time.Second)
	w.checkpoint()
	for _, r := range leader.host.inOrder() {
		learner, _ := r.members.On(dead.id)
		leader.host.Heard(dead.id)
		leader.host.receive(dead.id, &message{kind: msgMissing, group: r.group, from: learner.ID, to: r.id, term: r.state.Term})
		require.NoError(t, leader.host.AddLearner(r.group, next.id))
	}
	w.until("the next learner's snapshots", 5*time.Second, func() bool { return len(next.host.replicas) == maxSending })
}
