package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
)

func TestReplicasMoveUnderLoadAndNeverReuseAnID(t *testing.T) {
	for _, size := range []int{1, 3} {
		w := newWorld(t, 1, 2*size, size, 1)
		l := w.startLoad(0, 2*ms, 200)
		var highest uint64
		for round := range 4 {
			target := w.nodes[(round+1)%2*size:][:size]
			w.until("the move", 5*time.Second, func() bool { return w.replace(0, target...) })
			status, _ := w.leader(0).host.Status(0)
			require.Greater(t, status.Members[0].ID, highest)
			highest = status.Members[size-1].ID
		}
		require.LessOrEqual(t, l.longestStall, 10*ms)
		l.stopped = true
		w.until("the old replicas to go", time.Second, w.settled)
		w.run(time.Second)
		saved, err := w.nodes[size].engine.Groups()
		require.NoError(t, err)
		require.Empty(t, saved)
	}
}

func TestAWipedNodeReturnsUnderANewIdentity(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 20)
	w.write(0, 5, 100)
	wiped := w.nodes[0]
	wiped.kill()
	wiped.wipe()
	wiped.start()
	w.until("the rebuild", 3*time.Second, func() bool {
		done := true
		for group := range uint32(20) {
			done = w.replace(group, w.nodes...) && done
		}
		return done
	})
	require.Equal(t, 5, wiped.machines[0].count)
}

func TestUnsafeChangesAreRefused(t *testing.T) {
	w := newWorld(t, 1, 4, 3, 1)
	leader, live, dead, spare := w.nodes[0], w.nodes[1], w.nodes[2], w.nodes[3]
	dead.kill()
	spare.frozen = true
	w.run(100 * ms)
	require.ErrorIs(t, live.host.AddLearner(0, spare.id), ErrNotLeader)
	require.ErrorIs(t, leader.host.Remove(0, leader.id), ErrUnsafe)
	require.ErrorIs(t, leader.host.Remove(0, live.id), ErrUnsafe)
	require.ErrorIs(t, leader.host.Promote(0, spare.id), ErrNotMember)
	require.NoError(t, leader.host.AddLearner(0, spare.id))
	require.ErrorIs(t, leader.host.Remove(0, dead.id), ErrBusy)
	w.run(100 * ms)
	require.ErrorIs(t, leader.host.Promote(0, spare.id), ErrBehind)
	require.Error(t, spare.host.Bootstrap(1, 0, []NodeID{spare.id, spare.id}))
	require.ErrorIs(t, spare.host.Bootstrap(1, 0, []NodeID{leader.id}), ErrNotMember)
}

func TestAReplicaThatMissedItsRemovalFindsOut(t *testing.T) {
	w := newWorld(t, 1, 4, 3, 0)
	gone := w.nodes[2]
	empty := gone.backup()
	w.addGroup(0, w.nodes[:3])
	w.until("a leader", time.Second, w.settled)
	w.drop = func(_, to *node, _ *message) bool { return to == gone }
	w.until("the move", 3*time.Second, func() bool { return w.replace(0, w.nodes[0], w.nodes[1], w.nodes[3]) })
	w.run(time.Second)
	w.drop = nil
	require.Len(t, gone.host.Groups(), 1)
	w.until("the sweep", (sweepTicks+5)*20*ms, w.settled)

	require.NoError(t, gone.host.Bootstrap(0, 0, []NodeID{1, 2, 3}))
	require.Empty(t, gone.host.Groups())
	w.run(100 * ms)
	gone.kill()
	gone.start()
	require.NoError(t, gone.host.Bootstrap(0, 0, []NodeID{1, 2, 3}))
	require.Empty(t, gone.host.Groups())

	gone.restore(empty, true)
	require.NoError(t, gone.host.Bootstrap(0, 0, []NodeID{1, 2, 3}))
	w.until("the remade replica to go", time.Second, w.settled)
}

func TestAFollowerThatMissedItsLeadersRemovalVotesAgain(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 1)
	gone, heir, unaware := w.nodes[0], w.nodes[1], w.nodes[2]
	w.run(time.Second)
	w.drop = func(_, to *node, _ *message) bool { return to == unaware }
	require.NoError(t, gone.host.Transfer(0, heir.id))
	w.until("the transfer", time.Second, func() bool { return w.leader(0) == heir })
	require.ErrorIs(t, heir.host.Remove(0, gone.id), ErrUnsafe)
	// A leader of release 0.6 does not wait for the follower.
	r := heir.host.replicas[0]
	require.NoError(t, r.raft.ProposeConfChange(&pb.ConfChange{Type: pb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(gone.id))}))
	r.touch()
	w.until("the removal", time.Second, func() bool { return len(gone.machines) == 0 })
	w.until("the leader to give up", 3*time.Second, func() bool { return w.leader(0) == nil })
	w.drop = nil
	w.until("a leader", 2*time.Second, w.settled)
}

func TestPruneNeedsProof(t *testing.T) {
	w := newWorld(t, 1, 4, 3, 1)
	first, _ := w.nodes[0].host.Status(0)
	gone, added := w.nodes[2], w.nodes[3]
	w.isolate(gone)
	w.until("the move", 3*time.Second, func() bool { return w.replace(0, w.nodes[0], w.nodes[1], added) })
	latest, _ := w.leader(0).host.Status(0)
	added.host.Prune(0, first.Membership)
	added.host.Prune(0, latest.Membership)
	gone.host.Prune(0, latest.Membership)
	w.run(100 * ms)
	require.Len(t, added.host.Groups(), 1)
	require.Empty(t, gone.host.Groups())
}

func TestAFirstMemberThatNeverBootstrapsGetsASnapshot(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 0)
	w.ledgers[0] = newLedger()
	for _, n := range w.nodes[1:] {
		require.NoError(t, n.host.Bootstrap(0, 0, []NodeID{1, 2, 3}))
	}
	w.until("all three", 6*time.Second, w.settled)
}

func FuzzPacket(f *testing.F) {
	packet, _ := encodePacket(0, []message{
		{kind: pb.MsgApp, group: 7, index: 9, flag: true, entries: []*pb.Entry{newEntry(10, 2, pb.EntryNormal, []byte("x"))}},
		{kind: msgAnswer, body: []byte("[]")},
	})
	f.Add(packet[packetOverhead:])
	f.Fuzz(func(t *testing.T, body []byte) {
		d := decoder{rest: body}
		for m := d.next(); m != nil; m = d.next() {
			again, _ := encodePacket(0, []message{*m})
			reader := openPacket(again)
			require.Equal(t, m.append(nil), reader.next().append(nil))
			again[len(again)-1] ^= 1
			require.True(t, openPacket(again).bad)
		}
	})
}

func TestReadsDoNotHangWhenTheLeaderBecomesTheSoleVoter(t *testing.T) {
	w := newWorld(t, 1, 2, 2, 1)
	leader, other := w.leader(0), w.follower(0)
	w.drop = func(_, _ *node, m *message) bool { return m.kind == pb.MsgHeartbeat }
	m := leader.machines[0]
	for range maxReadRounds {
		m.read()
		leader.flush()
	}
	require.NoError(t, leader.host.Remove(0, other.id))
	w.until("the removal", time.Second, func() bool { return len(other.machines) == 0 && w.settled() })
	m.read()
	w.until("a read", time.Second, func() bool { return m.confirmed == m.ticket })
}

// A fourth voter that is in doubt after a restart needs three sound answers, which a group
// with a dead member does not have.
func TestALearnerIsPromotedOnlyOnceItsDoubtHasEndedOnDisk(t *testing.T) {
	w := newWorld(t, 1, 4, 3, 1)
	leader, dead, spare := w.nodes[0], w.nodes[2], w.nodes[3]
	dead.kill()
	spare.kill()
	spare.start() // It may now have forgotten a replica, so its new ones start in doubt.
	w.run(100 * ms)
	w.startLoad(0, ms/2, 100)
	// The learner gets its snapshot, but not the entries that its floor includes.
	w.drop = func(_, to *node, m *message) bool { return to == spare && m.kind == pb.MsgApp && len(m.entries) > 0 }
	require.NoError(t, leader.host.AddLearner(0, spare.id))
	leader.flush()
	for range 100 {
		w.run(2 * ms)
		require.Error(t, leader.host.Promote(0, spare.id))
	}
	require.Equal(t, 1, spare.host.Unvouched())

	w.drop = nil
	w.until("the promotion", time.Second, func() bool { return leader.host.Promote(0, spare.id) == nil })
	spare.kill()
	spare.start()
	require.Zero(t, spare.host.Unvouched())
}

// A newborn node trusts a new replica at once, but a restart does so only if the log has its state.
func TestALearnerIsPromotedOnlyOnceItsFirstStateIsOnDisk(t *testing.T) {
	for seed := range uint64(5) {
		w := newWorld(t, seed, 4, 3, 1)
		leader, dead, successor := w.leader(0), w.follower(0), w.nodes[3]
		dead.kill()
		successor.syncTime = 250 * ms
		require.NoError(t, leader.host.AddLearner(0, successor.id))
		w.until("the promotion", 10*time.Second, func() bool { return leader.host.Promote(0, successor.id) == nil })
		w.run(10 * ms)
		successor.kill()
		successor.syncTime = ms
		successor.start()
		w.write(0, 1, 10)
		w.until("all to agree", 5*time.Second, w.settled)
	}
}

func TestAVoterLeavesOnlyIfASoundMajorityStays(t *testing.T) {
	w := newWorld(t, 1, 5, 5, 1, repairing())
	leader, sound, other, sick := w.nodes[0], w.nodes[1], w.nodes[2], w.nodes[3:]
	w.write(0, 5, 100)
	w.checkpoint()
	w.drop = func(_, _ *node, m *message) bool { return m.kind == msgOffer }
	for _, n := range sick {
		n.restartWithoutStore()
	}
	w.run(time.Second)
	require.ErrorIs(t, leader.host.Remove(0, sound.id), ErrUnsafe)
	require.NoError(t, leader.host.Remove(0, sick[0].id))
	w.run(time.Second)
	require.NoError(t, leader.host.Remove(0, other.id))
	w.run(time.Second)
	require.ErrorIs(t, leader.host.Remove(0, sound.id), ErrUnsafe)
}
