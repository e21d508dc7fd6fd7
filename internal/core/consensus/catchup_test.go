package consensus

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
)

func TestALaggingFollowerIsServedFromTheLogOnDisk(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 1, func(c *Config) { c.RetainBytes = 8 << 20 })
	leader, lagging := w.leader(0), w.follower(0)
	lagging.kill()
	w.write(0, 500, 4000)
	w.run(time.Second)
	stats := leader.host.Stats()
	require.Greater(t, stats.Checkpoints, uint64(10))
	require.LessOrEqual(t, stats.CacheBytes, int64(64<<10))
	require.Greater(t, stats.LogBytes, int64(2_000_000))

	// The other follower has kept the log too.
	leader.kill()
	lagging.start()
	w.until("the follower to catch up", time.Second, w.settled)
	require.Zero(t, w.snapshots())

	leader.start()
	w.until("the log to be released", 3*time.Second, func() bool { return w.leader(0).host.Stats().LogBytes < 400<<10 })
}

func TestAFarBehindFollowerNeedsOneSnapshotUnderSteadyWrites(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 1, func(c *Config) { c.RetainBytes = 128 << 10 })
	leader, lagging := w.leader(0), w.follower(0)
	lagging.kill()
	l := w.startLoad(0, 2*ms, 12000)
	w.run(1200 * ms)
	require.Less(t, leader.host.Stats().LogBytes, int64(1<<20))

	// Far more than RetainBytes is written while the snapshot crawls to its disk.
	lagging.syncTime = 100 * ms
	lagging.start()
	w.until("the snapshot", 5*time.Second, func() bool { return w.snapshots() == 1 })
	require.Greater(t, leader.host.Stats().SnapshotBytes, uint64(chunkWindow*chunkBytes))
	lagging.syncTime = ms
	w.run(time.Second)
	l.stopped = true
	w.until("the follower to catch up", time.Second, w.settled)
	require.EqualValues(t, 1, w.snapshots())
	require.LessOrEqual(t, l.longestStall, 10*ms)
}

func TestASnapshotSurvivesLossAndRestarts(t *testing.T) {
	for seed := range uint64(4) {
		w := newWorld(t, seed, 4, 3, 1)
		w.write(0, 100, 60000)
		added := w.nodes[3]
		w.lossPercent, w.maxDelay = 20, 20*ms
		moved := func() bool { return w.replace(0, w.nodes...) }
		w.until("a chunk", 10*time.Second, func() bool {
			return moved() || len(added.host.receiving) > 0 && added.host.receiving[0].next > 0
		})
		victim := []*node{added, w.leader(0)}[seed%2]
		victim.cutPower()
		victim.start()
		w.until("the new voter", 20*time.Second, moved)
		require.Equal(t, 100, added.machines[0].count)
	}
}

func TestARestartReplaysLittle(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 1, func(c *Config) { c.RetainBytes = 8 << 20 })
	w.follower(0).kill()
	w.write(0, 500, 4000)
	n := w.leader(0)
	n.kill()
	n.start()
	require.Less(t, len(n.host.replicas[0].log.refs), 60)
	w.until("a leader", time.Second, w.settled)
	require.Equal(t, 500, n.machines[0].count)
}

func TestAGroupWithoutAMajorityDoesNotPinTheLog(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 2)
	n := w.leader(1)
	w.drop = func(_, _ *node, m *message) bool { return m.group == 1 }
	w.offerLoad(1, 100)
	w.run(checkpointTicks * 20 * ms)
	w.write(0, 1000, 4000)
	require.Less(t, n.host.Stats().LogBytes, int64(1<<20))

	n.cutPower()
	n.start()
	require.EqualValues(t, firstIndex+2, n.host.replicas[1].log.lastIndex(), "the entry was dropped, not copied")
}

func TestAFullDiskLosesNothing(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 1)
	l := w.startLoad(0, 2*ms, 1000)
	w.run(200 * ms)
	for _, n := range w.nodes {
		n.full.Store(true)
	}
	w.run(time.Second)
	commands := w.ledgers[0].commands()
	w.run(time.Second)
	require.Equal(t, commands, w.ledgers[0].commands())
	require.True(t, w.leader(0).host.Stuck())

	restarted := w.nodes[0]
	restarted.kill()
	restarted.full.Store(true)
	err := restarted.open()
	require.ErrorContains(t, err, "no space")
	require.NotErrorIs(t, err, ErrDamaged)

	for _, n := range w.nodes {
		n.resume()
	}
	restarted.start()
	w.until("new commits", 2*time.Second, func() bool { return w.ledgers[0].commands() > commands+10 })
	l.stopped = true
	w.until("all to agree", time.Second, w.settled)
}

func TestRunningOutOfFilesOnlyDelaysReadsOfTheLog(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 1, func(c *Config) { c.CacheBytes = 1 })
	leader, lagging := w.leader(0), w.follower(0)
	w.write(0, 5, 100)
	lagging.kill()
	w.write(0, 5, 100)
	w.run(100 * ms)
	leader.noFiles.Store(true)
	lagging.start()
	lagging.noFiles.Store(true)
	w.run(time.Second)
	require.Zero(t, lagging.machines[0].count)
	leader.noFiles.Store(false)
	lagging.noFiles.Store(false)
	w.until("the follower to catch up", time.Second, w.settled)
}

func TestALeaderThatCannotCheckpointStopsApplyingAndHandsOver(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 1)
	old := w.leader(0)
	old.storeFull.Store(true)
	l := w.startLoad(0, 5*ms, 40000)
	w.until("a new leader", 3*time.Second, func() bool { return w.leader(0) != nil && w.leader(0) != old })
	w.run(200 * ms)
	require.LessOrEqual(t, l.longestStall, 400*ms)
	require.Less(t, old.engine.Unsaved(), int64(6<<20))
	l.stopped = true
	old.resume()
	w.until("all to agree", 2*time.Second, w.settled)
}

func TestAThawedFollowerDoesNotCostAnAppendPerRead(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 1, func(c *Config) { c.CacheBytes, c.RetainBytes = 64<<20, 64<<20 })
	leader, thawing := w.leader(0), w.follower(0)
	thawing.frozen = true
	// Its connection breaks meanwhile, so the first appends are lost.
	w.drop = func(_, to *node, m *message) bool { return to == thawing && len(m.entries) > 0 }
	w.run(time.Second)
	const missed, reads = 1000, 1000
	w.write(0, missed, 100)
	for range reads {
		leader.machines[0].read()
		leader.flush()
		w.run(ms)
	}

	// Repeated appends are dropped before they are sent, so their cost shows only as allocations.
	var before, after runtime.MemStats
	w.drop = nil
	runtime.ReadMemStats(&before)
	thawing.resume()
	w.until("the follower to catch up", time.Second, w.settled)
	runtime.ReadMemStats(&after)
	require.Less(t, after.Mallocs-before.Mallocs, uint64(reads*missed/4))
}

// The follower's turns are as slow as ticks, and each brings more than the least slice.
func TestApplyingKeepsUpWhenTurnsAreSlow(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 1)
	slow := w.follower(0)
	r := slow.host.replicas[0]
	slow.frozen = true
	for range 24 {
		for range 10 {
			w.write(0, 1, 20<<10)
		}
		// One turn: all that has come, a tick, and a flush.
		held := slow.held
		slow.held = nil
		for _, do := range held {
			do()
		}
		slow.host.Tick()
		slow.host.Flush()
	}
	require.Less(t, w.leader(0).host.replicas[0].applied.index-r.applied.index, uint64(50))
}

func TestEntriesThatAreCopiedForwardStayInMemoryUntilTheCopyIsDurable(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 1)
	n := w.leader(0)
	w.drop = func(_, _ *node, m *message) bool { return m.kind == pb.MsgApp }
	r := n.host.replicas[0]
	require.True(t, r.Propose([]byte("never committed")))
	n.flush()
	tail := []*pb.Entry{r.log.entry(r.log.lastIndex())}
	r.writeEntries(tail) // as relocate does, while the first write is in flight
	r.saveState()
	r.respondOnceStable(nil)
	for range 1000 {
		w.run(ms / 100)
		require.Equal(t, r.written <= n.host.delivered, r.stable == r.log.lastIndex())
	}
	require.Equal(t, r.log.lastIndex(), r.stable)
}

// coldMachine waits for its disk from the second slice of entries on, until ready is called.
type coldMachine struct {
	Machine
	fetches int
	ready   func()
}

func (m *coldMachine) Fetch(_ [][]byte, ready func()) bool {
	m.fetches, m.ready = m.fetches+1, ready
	return m.fetches == 2
}

func TestAReplicaCanRunForLeaderHalfwayThroughABatch(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 1)
	leader, slow := w.leader(0), w.follower(0)
	r := slow.host.replicas[0]
	cold := &coldMachine{Machine: r.machine}
	r.machine = cold

	// These entries fill several segments, and are then committed at once.
	w.drop = func(_, _ *node, m *message) bool { return m.kind == pb.MsgAppResp }
	for range 30 {
		w.offerLoad(0, 4000)
		w.run(2 * ms)
	}
	w.drop = nil
	w.run(time.Second)
	require.Greater(t, r.saved.Applied, uint64(firstIndex+10))
	require.Less(t, r.saved.Applied, r.state.Commit)

	leader.kill()
	w.until("a new leader", time.Second, func() bool { return r.leader != 0 && r.leaderNode() != leader.id })
	slow.schedule(0, cold.ready)
	w.until("the batch's end", time.Second, w.settled)
}

func TestTheLogIsKeptForALaggingFollowerWhileItIsSmallerThanTheStore(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 1, func(c *Config) { c.RetainBytes = 128 << 10 })
	leader, lagging := w.leader(0), w.follower(0)
	for i := range 20 {
		noise := make([]byte, 1<<20)
		_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(noise)
		leader.host.replicas[0].shard.Put(7, fmt.Sprint(i), noise)
	}
	w.write(0, 100, 4000)
	w.run(time.Second)
	require.Positive(t, leader.engine.SavedBytes())

	lagging.kill()
	w.write(0, 500, 4000)
	w.run(time.Second)
	lagging.start()
	w.until("the follower to catch up", time.Second, w.settled)
	require.Zero(t, w.snapshots())
}

func TestSnapshotsThatRestoreAMajorityGoFirst(t *testing.T) {
	const groups = 24
	w := newWorld(t, 1, 3, 3, groups, func(c *Config) { c.RetainBytes = 16 << 10 })
	leader, first, second := w.nodes[0], w.nodes[1], w.nodes[2]
	for group := range uint32(groups) {
		require.NoError(t, w.leader(group).host.Transfer(group, leader.id))
	}
	w.run(time.Second)
	second.kill()
	disk := second.backup()
	second.start()
	w.until("all to agree", time.Second, w.settled)
	first.kill()
	for range 2 {
		for group := range uint32(groups) {
			w.write(group, 10, 4000)
		}
	}
	w.run(checkpointTicks * 20 * ms)

	second.kill()
	second.disk = disk
	for _, n := range []*node{first, second} {
		n.syncTime = 20 * ms
		n.start()
	}
	w.drop = func(_, _ *node, m *message) bool { return m.kind == msgOffer }
	w.until("both to need every group", 5*time.Second, func() bool { return len(leader.host.waitingSend) == 2*groups-maxSending })
	slices.SortStableFunc(leader.host.waitingSend, func(a, b *snapshotSend) int { return cmp.Compare(a.r.group, b.r.group) })
	offers, served := map[uint64]bool{}, map[uint32]bool{}
	w.drop = func(_, _ *node, m *message) bool {
		if m.kind == msgOffer && len(served) < groups {
			offers[m.token], served[m.group] = true, true
		}
		return false
	}
	w.until("all to agree", 10*time.Second, w.settled)
	require.LessOrEqual(t, len(offers), groups+maxSending, "before every group had had one")
}

// More would let large ones fill a slow link with their resends.
func TestSmallSnapshotsOpenNoFurtherStreams(t *testing.T) {
	const groups = 48
	w := newWorld(t, 1, 3, 3, groups, func(c *Config) { c.RetainBytes = 16 << 10 })
	leader, away := w.nodes[0], w.nodes[1]
	for group := range uint32(groups) {
		require.NoError(t, w.leader(group).host.Transfer(group, leader.id))
	}
	w.run(time.Second)
	away.kill()
	for range 2 {
		for group := range uint32(groups) {
			w.write(group, 10, 4000)
		}
	}
	w.run(checkpointTicks * 20 * ms)

	most := 0
	w.drop = func(_, _ *node, _ *message) bool {
		most = max(most, len(leader.host.sending))
		return false
	}
	away.syncTime = 20 * ms
	away.start()
	w.until("all to agree", 30*time.Second, w.settled)
	require.Equal(t, maxSending, most)
}
