package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
)

// loseTime has the first node go back to a backup, and the second go for good, after they have run inLostTime
// without the third. The loss is accepted. The fourth node is cut off until the caller heals the network.
func loseTime(t *testing.T, inLostTime func(w *world)) *world {
	w := newWorld(t, 1, 4, 3, 1)
	older, gone, away := w.nodes[0], w.nodes[1], w.nodes[2]
	w.write(0, 3, 100)
	w.checkpoint()
	away.kill()
	backup, ledger := older.backup(), w.ledgers[0]
	commands := ledger.commands()
	inLostTime(w)
	w.isolate(w.nodes[3])
	gone.kill()
	older.kill()
	w.run(10 * ms)
	ledger.chain = ledger.chain[:commands+1]
	older.restore(backup, false)
	away.start()
	older.skipLostTerms()
	older.host.Vouch()
	older.flush()
	w.write(0, 1, 100)
	return w
}

// requireRefill waits for the fourth node to take the lost one's place, and fails if it is ever credited with a history that it lacks.
func requireRefill(t *testing.T, w *world) {
	added := w.nodes[3]
	w.heal()
	w.until("the move", 2*time.Minute, func() bool {
		if leader, r := w.leader(0), added.host.replicas[0]; leader != nil && r != nil {
			lead := leader.host.replicas[0]
			if f := lead.leadership.follower(r.id); f != nil && f.match >= r.log.base.index {
				require.Equal(t, lead.log.term(f.match), r.log.term(f.match), "the match at %d", f.match)
			}
		}
		return w.replace(0, w.nodes[0], w.nodes[2], added)
	})
	w.write(0, 3, 100)
	w.until("all to agree", 5*time.Second, w.settled)
	require.Equal(t, w.ledgers[0].commands(), added.machines[0].count)
}

func TestAReplicaOfTheLostTimeIsReplaced(t *testing.T) {
	// With two entries before it, the learner gets the same ID again.
	for before := range 5 {
		for _, after := range []int{0, 1, 20} {
			t.Run(fmt.Sprint(before, " entries before and ", after, " after"), func(t *testing.T) {
				w := loseTime(t, func(w *world) {
					w.write(0, before, 100)
					w.addLearner(w.nodes[3])
					w.write(0, after, 100)
					w.run(time.Second)
				})
				require.NoError(t, w.leader(0).host.AddLearner(0, w.nodes[3].id))
				w.write(0, 5, 100)
				requireRefill(t, w)
			})
		}
	}
}

func TestARemovalInTheLostTimeKeepsNoReplicaOut(t *testing.T) {
	requireRefill(t, loseTime(t, func(w *world) {
		w.write(0, 10, 100)
		w.addLearner(w.nodes[3])
		require.NoError(t, w.leader(0).host.Remove(0, w.nodes[3].id))
		w.until("the removal", 2*time.Second, func() bool { return w.nodes[3].machines[0] == nil })
	}))
}

func TestAVoterOfTheLostTimeDeletesNoReplica(t *testing.T) {
	for before := range 5 {
		w := loseTime(t, func(w *world) {
			w.write(0, before, 100)
			w.until("the move", 5*time.Second, func() bool { return w.replace(0, w.nodes[0], w.nodes[1], w.nodes[3]) })
			w.run(time.Second)
		})
		forgotten, stale := w.nodes[2], w.nodes[3].host.replicas[0]
		kept := forgotten.host.replicas[0]
		w.heal()
		w.run(time.Second)
		stale.tellRemoved(forgotten.id, kept.id)
		stale.host.send(forgotten.id, message{kind: pb.MsgPreVote, from: stale.id, to: kept.id + 100, term: kept.state.Term + 1})
		requireRefill(t, w)
		require.False(t, kept.removed)
	}
}

func TestAVoterInDoubtTakesNoMembershipFromTheLostTime(t *testing.T) {
	w := loseTime(t, func(w *world) {
		w.write(0, 2, 100)
		w.until("the move", 5*time.Second, func() bool { return w.replace(0, w.nodes[0], w.nodes[1], w.nodes[3]) })
		w.run(time.Second)
	})
	rebooted, stale := w.nodes[0], w.nodes[3]
	require.NoError(t, w.leader(0).host.AddLearner(0, stale.id))
	w.write(0, 1, 100)
	w.checkpoint()
	members := rebooted.host.replicas[0].members
	added, _ := members.On(stale.id)
	require.Equal(t, stale.host.replicas[0].id, added.ID)

	w.drop = func(_, to *node, m *message) bool { return to == stale && m.isFromLeader() }
	w.heal()
	rebooted.cutPower()
	rebooted.start()
	w.run(time.Second)
	v := rebooted.host.replicas[0].vouching
	require.Contains(t, v.answers, added.ID)
	require.Equal(t, members, v.memberships[0])
}

// skipLostTerms does to the replicas in doubt what release 0.3 did when it accepted a loss.
func (n *node) skipLostTerms() {
	for _, r := range n.host.inOrder() {
		if r.takesOperatorsWord() {
			r.raiseTerm(TermAfterLoss(r.state.Term, n.Wall()))
		}
	}
}
