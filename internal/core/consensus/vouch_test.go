package consensus

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
)

// restore restarts a node from a backup, on a machine that kept its memory or was rebooted.
func (n *node) restore(backup *vfs.MemFS, rebooted bool) {
	n.kill()
	if rebooted {
		n.memory = vfs.NewMem()
	}
	n.disk = backup
	n.start()
}

func eachWayBack(t *testing.T, test func(t *testing.T, rebooted bool)) {
	t.Run("same boot", func(t *testing.T) { test(t, false) })
	t.Run("rebooted", func(t *testing.T) { test(t, true) })
}

func TestARestartedProcessRejoinsWhileAnotherNodeIsDown(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 2)
	w.write(0, 5, 100)
	w.nodes[0].kill()
	w.nodes[1].kill()
	w.nodes[1].start()
	require.Zero(t, w.nodes[1].host.Unvouched())
	w.until("leaders", 400*ms, w.settled)
	w.write(0, 1, 100)
}

func TestARebootedNodeWaitsForBothPeersOrTheOperator(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 2)
	w.write(0, 5, 100)
	w.nodes[0].kill()
	rebooted := w.nodes[1]
	rebooted.cutPower()
	rebooted.start()
	w.run(3 * time.Second)
	require.Nil(t, w.leader(0))

	rebooted.kill()
	rebooted.start()
	w.run(3 * time.Second)
	require.Nil(t, w.leader(0), "restarting the process ended the doubt")
	require.Equal(t, 2, rebooted.host.Unvouched())

	rebooted.host.Vouch()
	w.until("leaders", 2*time.Second, w.settled)
	w.write(0, 1, 100)
	require.Equal(t, 6, w.ledgers[0].commands())
}

func TestAWholeClusterReturnsAfterAPowerCut(t *testing.T) {
	for _, size := range []int{1, 2, 3, 5} {
		w := newWorld(t, 1, size, size, 4)
		l := w.startLoad(0, ms, 700)
		for range 3 {
			w.run(300 * ms)
			for _, n := range w.nodes {
				n.cutPower()
			}
			commands := w.ledgers[0].commands()
			for _, n := range w.nodes {
				w.run(w.upTo(100 * ms))
				n.start()
			}
			w.until("new commits", time.Second, func() bool { return w.ledgers[0].commands() > commands+10 })
		}
		l.stopped = true
		w.until("all to agree", time.Second, w.settled)
	}
}

// Nothing tells them from four of which two have gone back in time.
func TestFourOfFiveWaitAfterAPowerCutForTheFifthOrTheOperator(t *testing.T) {
	for name, remedy := range map[string]func(w *world){
		"the fifth": func(w *world) { w.nodes[0].start() },
		"the operator": func(w *world) {
			for _, n := range w.nodes[1:4] {
				n.host.Vouch()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, 5, 5, 2)
			w.write(0, 5, 100)
			for _, n := range w.nodes {
				n.cutPower()
			}
			for _, n := range w.nodes[1:] {
				n.start()
			}
			w.run(2 * time.Minute)
			require.Nil(t, w.leader(0))
			remedy(w)
			w.until("leaders", 2*time.Second, w.settled)
			w.write(0, 1, 100)
			require.Equal(t, 6, w.ledgers[0].commands())
		})
	}
}

func TestTwoOldDisksOfFiveWaitForTheOnlyWitnessHoweverLongItBoots(t *testing.T) {
	w := newWorld(t, 1, 5, 5, 1)
	witness, first, second := w.nodes[0], w.nodes[1], w.nodes[2]
	firstBackup, secondBackup := first.backup(), second.backup()
	w.isolate(w.nodes[3])
	w.isolate(w.nodes[4])
	w.write(0, 5, 100)
	for _, n := range w.nodes {
		n.cutPower()
	}
	w.heal()
	first.restore(firstBackup, true)
	second.restore(secondBackup, true)
	w.nodes[3].start()
	w.nodes[4].start()
	w.run(10 * time.Minute)
	require.Nil(t, w.leader(0))
	witness.start()
	w.until("the repair", 35*time.Second, w.settled)
	require.Equal(t, 5, first.machines[0].count)
}

// The witness answers all along, so it is not silent, however long the others have waited for two nodes that are cut off.
func TestFourOfFiveWaitForAWitnessThatHasJustAnswered(t *testing.T) {
	w := newWorld(t, 1, 5, 5, 1)
	witness, first, second := w.nodes[0], w.nodes[1], w.nodes[2]
	firstBackup, secondBackup := first.backup(), second.backup()
	w.isolate(w.nodes[3])
	w.isolate(w.nodes[4])
	w.write(0, 5, 100)
	first.restore(firstBackup, true)
	second.restore(secondBackup, true)
	w.run(time.Minute)

	w.drop = func(from, _ *node, _ *message) bool { return from == witness }
	w.heal()
	w.run(3 * time.Second)
	w.drop = nil
	w.until("the repair", 2*time.Second, w.settled)
	require.Equal(t, 5, first.machines[0].count)
}

func TestFourOfFiveWaitIfADiskIsKnownToBeOlder(t *testing.T) {
	w := newWorld(t, 1, 5, 5, 1)
	known, unseen := w.nodes[1], w.nodes[2]
	knownBackup, unseenBackup := known.backup(), unseen.backup()
	w.isolate(w.nodes[3])
	w.isolate(w.nodes[4])
	w.write(0, 5, 100)
	w.nodes[0].kill()
	known.restore(knownBackup, false)
	unseen.restore(unseenBackup, true)
	w.heal()
	w.run(time.Minute)
	require.Nil(t, w.leader(0))
}

func TestOneOfFiveRejoinsAfterARebootWhileAnotherIsDown(t *testing.T) {
	w := newWorld(t, 1, 5, 5, 2)
	w.write(0, 5, 100)
	w.nodes[0].kill()
	w.nodes[1].cutPower()
	w.nodes[1].start()
	w.until("the repair", 2*time.Second, w.settled)
}

func TestTwoOlderDisksOfFiveWaitForTheOnlyWitness(t *testing.T) {
	eachWayBack(t, func(t *testing.T, rebooted bool) {
		w := newWorld(t, 1, 5, 5, 1)
		witness, first, second := w.nodes[0], w.nodes[1], w.nodes[2]
		firstBackup, secondBackup := first.backup(), second.backup()
		w.isolate(w.nodes[3])
		w.isolate(w.nodes[4])
		w.write(0, 5, 100)
		witness.kill()
		first.restore(firstBackup, rebooted)
		second.restore(secondBackup, rebooted)
		w.heal()
		w.run(5 * time.Second)
		require.Nil(t, w.leader(0))

		witness.start()
		w.until("the repair", 2*time.Second, w.settled)
		require.Equal(t, 5, first.machines[0].count)
	})
}

// Everyone answers, but the witness before it has the command, and the leader after it has forgotten.
func TestACommitBetweenTwoAnswersSurvivesTwoOlderDisks(t *testing.T) {
	w := newWorld(t, 1, 5, 5, 1)
	leader, older, witness := w.nodes[0], w.nodes[1], w.nodes[2]
	leaderBackup, olderBackup := leader.backup(), older.backup()
	w.drop = func(from, to *node, m *message) bool { return from == leader && to != older && m.kind == pb.MsgApp }
	w.offerLoad(0, 100)
	w.run(10 * ms)

	w.drop = func(from, _ *node, m *message) bool { return from == leader && m.kind != pb.MsgHeartbeat }
	older.restore(olderBackup, true)
	w.until("three answers", time.Second, func() bool { return len(older.host.replicas[0].vouching.answers) == 3 })
	w.drop = func(from, to *node, _ *message) bool { return from == leader && to != witness || to == older }
	w.until("the commit", 500*ms, func() bool { return w.ledgers[0].commands() == 1 })

	witness.kill()
	leader.restore(leaderBackup, true)
	w.drop = nil
	w.run(5 * time.Second)
	require.Nil(t, w.leader(0))
	witness.start()
	w.until("the repair", 2*time.Second, w.settled)
	require.Equal(t, 1, older.machines[0].count)
}

// With Raft's defaults the older replica would help the one that missed the
// commands to an election, and the commands would be lost.
func TestAnOlderDiskElectsNoLeaderThatLacksCommittedEntries(t *testing.T) {
	eachWayBack(t, func(t *testing.T, rebooted bool) {
		w := newWorld(t, 1, 3, 3, 1)
		leader, older, behind := w.nodes[0], w.nodes[1], w.nodes[2]
		backup := older.backup()
		w.isolate(behind)
		w.write(0, 5, 100)
		leader.kill()
		w.heal()
		older.restore(backup, rebooted)
		w.run(3 * time.Second)
		require.Nil(t, w.leader(0))

		// The leader is back just long enough to answer.
		w.drop = func(from, _ *node, m *message) bool { return from == leader && m.kind != msgAnswer }
		leader.start()
		w.until("the answers", time.Second, func() bool { return older.host.replicas[0].raft != nil })
		leader.kill()
		older.kill()
		older.start()
		w.run(3 * time.Second)
		require.Nil(t, w.leader(0))

		w.drop = nil
		leader.start()
		w.until("a leader", 2*time.Second, w.settled)
		require.Equal(t, 5, older.machines[0].count)
	})
}

func TestAFloorHoldsBackAVote(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 1)
	leader, older, behind := w.nodes[0], w.nodes[1], w.nodes[2]
	backup := older.backup()
	w.drop = func(_, to *node, m *message) bool { return to == behind && m.kind == pb.MsgApp }
	w.write(0, 5, 100)
	w.drop = func(from, _ *node, m *message) bool { return from == leader && m.kind != msgAnswer }
	older.restore(backup, true)
	w.until("the answers", time.Second, func() bool { return older.host.replicas[0].raft != nil })
	leader.kill()
	w.run(3 * time.Second)
	require.Nil(t, w.leader(0))
	require.Equal(t, 1, older.host.Unvouched())
}

func TestALeaderRepairsAFollowerThatLostWhatItAcknowledged(t *testing.T) {
	eachWayBack(t, func(t *testing.T, rebooted bool) {
		for _, commands := range []int{3, 400} {
			w := newWorld(t, 1, 3, 3, 1)
			older := w.follower(0)
			backup := older.backup()
			w.write(0, commands, 1000)
			w.run(time.Second)
			older.restore(backup, rebooted)
			w.until("the repair", 2*time.Second, w.settled)
			require.Equal(t, commands, older.machines[0].count)
		}
	})
}

func TestAnOlderDiskDoesNotCommitEntriesThatWereOverwritten(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 1)
	older := w.leader(0)
	w.isolate(older)
	for range 10 {
		w.offerLoad(0, 100)
	}
	w.run(time.Second)
	backup := older.backup()
	w.heal()
	w.write(0, 3, 100)
	w.until("all to agree", time.Second, w.settled)
	older.restore(backup, true)
	w.until("the repair", 2*time.Second, w.settled)
	require.Equal(t, 3, older.machines[0].count)
}

func TestABackupFromBeforeAReplicaWasMadeOrRemoved(t *testing.T) {
	w := newWorld(t, 1, 4, 3, 1)
	gone, added := w.nodes[2], w.nodes[3]
	withReplica, withoutReplica := gone.backup(), added.backup()
	w.until("the move", 3*time.Second, func() bool { return w.replace(0, w.nodes[0], w.nodes[1], added) })
	w.write(0, 5, 100)

	gone.restore(withReplica, true)
	w.until("the old replica to go", time.Second, w.settled)
	added.restore(withoutReplica, true)
	w.drop = func(_, _ *node, m *message) bool { return m.kind == msgAnswer }
	w.until("a snapshot", 3*time.Second, func() bool { return added.machines[0] != nil })
	require.Equal(t, 1, added.host.Unvouched(), "it may have voted before")
	w.drop = nil
	w.until("the repair", 2*time.Second, w.settled)
}

func TestASoleReplicaThatIsKnownToBeOlderWaitsForTheOperator(t *testing.T) {
	w := newWorld(t, 1, 1, 1, 1)
	n := w.nodes[0]
	backup := n.backup()
	w.write(0, 3, 100)
	n.restore(backup, false)
	w.run(time.Second)
	require.Nil(t, w.leader(0))

	w.ledgers[0] = newLedger()
	n.machines[0].ledger = w.ledgers[0]
	n.host.Vouch()
	w.write(0, 1, 100)
}

func TestOpenRefusesDataThatDoesNotFit(t *testing.T) {
	for name, spoil := range map[string]func(n *node, early *vfs.MemFS) error{
		"no log":       func(n *node, _ *vfs.MemFS) error { return n.disk.RemoveAll("log") },
		"no store":     func(n *node, _ *vfs.MemFS) error { return n.disk.RemoveAll("store") },
		"another node": func(n *node, _ *vfs.MemFS) error { n.id = 77; return nil },
		"an older store": func(n *node, early *vfs.MemFS) error {
			if err := n.disk.RemoveAll("store"); err != nil {
				return err
			}
			_, err := vfs.Clone(early, n.disk, "store", "store")
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, 1, 1, 1)
			n := w.nodes[0]
			early := n.backup()
			w.write(0, 300, 1000)
			w.run(time.Second)
			n.kill()
			require.NoError(t, spoil(n, early))
			require.ErrorIs(t, n.open(), ErrDamaged)
		})
	}
}

// The leader holds an acknowledgement that its sender has forgotten, and is silent
// while the three others, who lack the entry, vouch for the sender.
func TestASilentLeaderCannotCommitOnAForgottenAcknowledgement(t *testing.T) {
	w := newWorld(t, 1, 5, 5, 1)
	leader, older, second := w.nodes[0], w.nodes[1], w.nodes[2]
	backup := older.backup()
	w.drop = func(from, to *node, m *message) bool { return from == leader && to != older && m.kind == pb.MsgApp }
	w.offerLoad(0, 100)
	w.run(10 * ms)

	w.drop = func(from, to *node, _ *message) bool { return from == leader || to == leader }
	older.restore(backup, true)
	w.until("the answers", 1800*ms, func() bool { return older.host.replicas[0].raft != nil })
	w.drop = func(from, to *node, _ *message) bool { return from == leader && to != second }
	w.run(200 * ms)
	require.Zero(t, w.ledgers[0].commands())

	leader.kill()
	second.kill()
	w.drop = nil
	w.write(0, 1, 100)
}

func TestADiskThatLacksAWitnessedStartIsKnownToBeOlder(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 1)
	w.write(0, 1, 100)
	older := w.nodes[1]
	backup := older.backup()
	older.cutPower()
	older.start()
	w.until("the vouching", 3*time.Second, func() bool { return older.host.Unvouched() == 0 })
	w.nodes[2].host.LearnStart(older.id, older.host.StartOf(older.id))
	w.nodes[2].host.HearVouched(older.id)
	w.write(0, 1, 100)
	w.nodes[0].kill()
	w.isolate(older)
	older.restore(backup, true)
	w.run(time.Second)
	older.cutPower() // Its start is now later than the one that it lacks.
	older.start()
	w.heal()
	w.run(3 * time.Second)
	require.Equal(t, 1, older.host.KnownOlder())
}

// The second group has no later history, so the older disk's replica of it mends at once.
func TestAReplicaThatHasMendedEndsNoDisputeInAnotherGroup(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 2)
	down, older, ahead := w.nodes[0], w.nodes[1], w.nodes[2]
	w.write(0, 1, 100)
	w.run(time.Second)
	backup := older.backup()
	down.kill()
	for _, n := range []*node{older, ahead} {
		n.cutPower()
		n.start()
	}
	ahead.host.LearnStart(older.id, older.host.StartOf(older.id))
	w.run(time.Second)
	w.drop = func(_, _ *node, m *message) bool { return m.group == 1 }
	older.host.Vouch()
	ahead.host.Vouch()
	w.write(0, 1, 100)

	w.isolate(older)
	older.restore(backup, true)
	w.run(time.Second)
	older.cutPower() // Its start is now later than the one that it lacks.
	older.start()
	down.start()
	for _, n := range []*node{down, ahead} {
		n.host.LearnStart(older.id, older.host.StartOf(older.id))
	}
	w.drop = nil
	w.heal()
	w.until("the second group's mending", 5*time.Second, func() bool { return older.host.Unvouched() == 1 })
	ahead.cutPower() // It asks that replica too.
	ahead.start()
	w.run(5 * time.Second)
	require.Equal(t, &Dispute{Behind: []NodeID{older.id, down.id}, Ahead: ahead.id, Older: older.id}, older.host.Dispute())
	require.Nil(t, w.leader(0))

	older.host.CatchUp()
	w.write(0, 1, 100)
}

func TestVouchingKeepsWhatTheOnlyWitnessHasAnswered(t *testing.T) {
	w := newWorld(t, 1, 5, 5, 1)
	older, witness := w.nodes[1], w.nodes[2]
	backup := older.backup()
	w.isolate(w.nodes[3])
	w.isolate(w.nodes[4])
	w.write(0, 5, 100)
	for _, n := range w.nodes {
		n.cutPower()
	}
	w.heal()
	older.restore(backup, true)
	for _, n := range w.nodes[2:] {
		n.start()
	}
	for range 2 { // An impatient operator says it again.
		for _, n := range []*node{older, w.nodes[3], w.nodes[4]} {
			w.run(3 * time.Second)
			n.host.Vouch()
		}
	}
	w.run(3 * time.Second)
	witness.host.Vouch()
	w.until("the repair", 10*time.Second, w.settled)
	require.Equal(t, 5, older.machines[0].count)
}
