package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnAttestationConfirmsOnlyTheLeaderOfItsTerm(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 1)
	w.write(0, 1, 100)
	w.until("all to apply", 100*ms, w.settled)
	old := w.leader(0)
	confirmedBy := func(n *node) bool { return old.host.replicas[0].ConfirmedBy(n.host.AttestTerm(0)) }
	require.True(t, confirmedBy(w.follower(0)))
	require.False(t, confirmedBy(old), "a leader cannot attest for itself")
	require.False(t, old.host.replicas[0].ConfirmedBy(TermAttestation{}))

	// The leader has not heard that the follower has moved on.
	follower := w.follower(0)
	replica := follower.host.replicas[0]
	replica.raiseTerm(replica.state.Term + 1)
	require.True(t, old.host.replicas[0].leads())
	require.False(t, confirmedBy(follower))
}

func TestOneAttestationIsNoMajorityOfFive(t *testing.T) {
	w := newWorld(t, 1, 5, 5, 1)
	w.write(0, 1, 100)
	w.until("all to apply", 100*ms, w.settled)
	require.False(t, w.leader(0).host.replicas[0].ConfirmedBy(w.follower(0).host.AttestTerm(0)))
}

func TestAReplicaInDoubtAttestsNothing(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 1)
	w.write(0, 1, 100)
	follower := w.follower(0)
	w.isolate(follower)
	follower.cutPower()
	follower.start()
	w.run(time.Second)
	require.Zero(t, follower.host.AttestTerm(0))
}

func TestHearsayOfASupersededProcessConfirmsNothing(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 1)
	w.write(0, 1, 100)
	w.until("all to apply", 100*ms, w.settled)
	leader, follower := w.leader(0).host, w.follower(0).host
	word := follower.AttestTerm(0)
	word.IsHearsay = true
	require.True(t, leader.replicas[0].ConfirmedBy(word))
	leader.LearnStart(follower.config.Self, word.Start+1)
	require.False(t, leader.replicas[0].ConfirmedBy(word))
}
