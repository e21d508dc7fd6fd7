package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// moveBehind gives the third node's vote to the fourth, and then stops that one. The first node never hears of it.
func moveBehind(w *world) {
	w.nodes[0].kill()
	w.write(0, 3, 100)
	w.until("the move", 5*time.Second, func() bool { return w.replace(0, w.nodes[1], w.nodes[0], w.nodes[3]) })
	w.write(0, 3, 100)
	w.until("all to agree", 5*time.Second, w.settled)
	w.nodes[3].kill()
}

func requireAllCommands(t *testing.T, w *world, n *node) {
	w.write(0, 1, 100)
	w.until("all to agree", 5*time.Second, w.settled)
	require.Equal(t, w.ledgers[0].commands(), n.machines[0].count)
}

func TestAnUnknownVoterThatMissedAnAcceptedLossIsElected(t *testing.T) {
	w := newWorld(t, 1, 4, 3, 1)
	older, gone, added := w.nodes[0], w.nodes[1], w.nodes[3]
	w.checkpoint()
	backup := older.backup()
	w.write(0, 3, 100)
	moveBehind(w)
	gone.kill()
	older.restore(backup, false)
	older.skipLostTerms()
	older.host.Vouch()
	older.flush()
	w.run(time.Second)
	added.start()
	requireAllCommands(t, w, older)
}

func TestAnUnknownVoterThatMissedTwoElectionsIsElected(t *testing.T) {
	w := newWorld(t, 1, 4, 3, 1)
	behind, gone, added := w.nodes[0], w.nodes[1], w.nodes[3]
	moveBehind(w)
	_, term := gone.host.Leader(0)
	w.drop = func(_, to *node, m *message) bool { return to == behind && m.isFromLeader() }
	behind.start()
	w.until("two elections", time.Minute, func() bool { return behind.host.replicas[0].state.Term >= term+2 })
	gone.kill()
	w.run(time.Second)
	w.drop = nil
	added.start()
	requireAllCommands(t, w, behind)
}

func TestAnUnknownLeaderInAnEarlierTermCatchesAVoterUp(t *testing.T) {
	w := newWorld(t, 1, 4, 3, 1)
	behind, added := w.nodes[0], w.nodes[3]
	moveBehind(w)
	added.start()
	w.until("the transfer", 5*time.Second, func() bool {
		if leader := w.leader(0); leader != nil && leader != added {
			_ = leader.host.Transfer(0, added.id)
			leader.flush()
		}
		return w.leader(0) == added
	})
	_, term := added.host.Leader(0)
	behind.start()
	behind.host.replicas[0].raiseTerm(term + 1)
	behind.flush()
	w.until("all to agree", 5*time.Second, w.settled)
	requireAllCommands(t, w, behind)
}
