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
		require.NoError(t, older.host.AddLearner(0, learner.id))
		w.until("the learner", 2*time.Second, func() bool { return learner.machines[0] != nil && w.settled() })
		w.run(time.Second)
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
