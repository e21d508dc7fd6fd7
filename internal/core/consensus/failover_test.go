package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const ms = time.Millisecond

func TestNewGroupsElectTheirFirstMembers(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 9)
	for group := range uint32(9) {
		require.Same(t, w.nodes[group%3], w.leader(group))
		w.write(group, 3, 100)
	}
	w.until("all to apply", 100*ms, w.settled)
	require.EqualValues(t, 9, w.elections())
}

func TestIdleGroupsAreQuiet(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 64)
	for group := range uint32(64) {
		w.write(group, 1, 100)
	}
	w.run(time.Second)
	syncs := func() uint64 { return w.sum(func(s Stats) uint64 { return s.Syncs }) }
	packets, synced := w.packets, syncs()
	w.run(sweepTicks * 20 * ms)
	require.Equal(t, synced, syncs())
	require.Less(t, w.packets-packets, 64*3*6, "more than the sweep's one exchange for each replica")
}

func TestALoneProposalCostsOneSyncOnEachNode(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 1)
	w.run(time.Second)
	syncs := func() uint64 { return w.sum(func(s Stats) uint64 { return s.Syncs }) }
	before := syncs()
	w.write(0, 1, 100)
	w.run(time.Second)
	require.EqualValues(t, 3, syncs()-before)
}

func TestNothingCommitsBeforeAMajorityHasSynced(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 1)
	leader := w.leader(0)
	for _, n := range w.nodes {
		n.stuck = n != leader
	}
	w.offerLoad(0, 100)
	w.run(time.Second)
	require.Zero(t, w.ledgers[0].commands())
	w.follower(0).resume()
	w.until("the commit", 10*ms, func() bool { return w.ledgers[0].commands() == 1 })
}

// The times here are simulated, so they are exact and the same on every machine.
func TestFailoverIsQuickAndReturnIsFree(t *testing.T) {
	oneWay := func(outward bool) func(*world, *node) {
		return func(w *world, n *node) {
			for _, other := range w.nodes {
				w.cut[[2]int{n.slot, other.slot}], w.cut[[2]int{other.slot, n.slot}] = outward, !outward
			}
		}
	}
	heal := func(w *world, _ *node) { w.heal() }
	resume := func(_ *world, n *node) { n.resume() }
	restart := func(_ *world, n *node) { n.start() }
	faults := []struct {
		name        string
		cause, cure func(*world, *node)
		stall       time.Duration
	}{
		{"killed", func(_ *world, n *node) { n.kill() }, restart, 50 * ms},
		{"power cut", func(_ *world, n *node) { n.cutPower() }, restart, 50 * ms},
		{"frozen", func(_ *world, n *node) { n.frozen = true }, resume, 600 * ms},
		{"cut off", (*world).isolate, heal, 600 * ms},
		{"mute", oneWay(true), heal, 600 * ms},
		{"deaf", oneWay(false), heal, 600 * ms},
		{"stuck disk", func(_ *world, n *node) { n.stuck = true }, resume, 600 * ms},
		{"full disk", func(_ *world, n *node) { n.full.Store(true) }, resume, 600 * ms},
	}
	for _, fault := range faults {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(6) {
				size := 3 + int(seed%2)*2
				w := newWorld(t, seed, size, size, 6)
				l := w.startLoad(0, 5*ms, 50)
				w.run(100*ms + w.upTo(100*ms))
				old := w.leader(0)
				fault.cause(w, old)
				w.run(1500 * ms)
				require.LessOrEqual(t, l.longestStall, fault.stall, "seed %d", seed)
				require.NotSame(t, old, w.leader(0))

				successor := w.leader(0).machines[0]
				term := successor.term
				l.longestStall = 0
				fault.cure(w, old)
				w.run(time.Second)
				require.LessOrEqual(t, l.longestStall, 10*ms, "seed %d", seed)
				require.Equal(t, term, successor.term)
				l.stopped = true
				w.until("all to agree", time.Second, w.settled)
			}
		})
	}
}

func TestOneBrokenLinkDeposesNobody(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 1)
	l := w.startLoad(0, 5*ms, 50)
	leader, follower := w.leader(0), w.follower(0)
	w.cut[[2]int{leader.slot, follower.slot}], w.cut[[2]int{follower.slot, leader.slot}] = true, true
	w.run(5 * time.Second)
	w.heal()
	l.stopped = true
	w.until("the follower to catch up", time.Second, w.settled)
	require.EqualValues(t, 1, w.elections())
	require.LessOrEqual(t, l.longestStall, 10*ms)
}

func TestSlowDisksCauseNoElection(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 1)
	w.startLoad(0, 5*ms, 50)
	for _, n := range w.nodes {
		n.syncTime = 150 * ms
	}
	w.run(5 * time.Second)
	for _, n := range w.nodes {
		n.stuck = true
	}
	w.run(5 * time.Second)
	for _, n := range w.nodes {
		n.syncTime = ms
		n.resume()
	}
	w.run(time.Second)
	require.EqualValues(t, 1, w.elections())
}

func TestAHandoverTakesOneTermThoughVotesAreSlow(t *testing.T) {
	for seed := range uint64(6) {
		w := newWorld(t, seed, 3, 3, 1)
		old, heir := w.leader(0), w.follower(0)
		term := old.machines[0].term
		w.run(time.Second)
		for _, n := range w.nodes {
			if n != heir {
				n.syncTime = time.Second
			}
		}
		require.NoError(t, old.host.Transfer(0, heir.id))
		w.run(5 * time.Second)
		require.Same(t, heir, w.leader(0))
		require.Equal(t, term+1, heir.machines[0].term)
	}
}

func TestElectionsFinishOnSlowDisks(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 4)
	for _, n := range w.nodes {
		n.syncTime = 600 * ms
	}
	w.leader(0).kill()
	w.until("new leaders", 15*time.Second, w.settled)
}

func TestALeaderWithoutAMajorityStepsDownAndConfirmsNothing(t *testing.T) {
	for name, silence := range map[string]func(*world, *node){
		"unreachable": (*world).isolate,
		"reachable but silent": func(w *world, _ *node) {
			w.drop = func(_, _ *node, _ *message) bool { return true }
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, 3, 3, 1)
			m := w.leader(0).machines[0]
			silence(w, m.node)
			w.offerLoad(0, 50)
			w.until("Follow", 2500*ms, func() bool { return m.term == 0 })
			require.Zero(t, m.confirmed)
			require.False(t, m.propose(50))
		})
	}
}

func TestLostMessagesDoNotWedgeAQuietGroup(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 1)
	w.run(time.Second)
	w.lossPercent = 100
	w.offerLoad(0, 50)
	w.run(300 * ms)
	w.lossPercent = 0
	m := w.leader(0).machines[0]
	w.until("the command and the read", 300*ms, func() bool { return m.count == 1 && m.confirmed == 1 && w.settled() })
	require.EqualValues(t, 1, w.elections())
}

func TestReadsShareHeartbeats(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 1)
	w.run(time.Second)
	m, packets := w.leader(0).machines[0], w.packets
	for range 1000 {
		m.read()
		m.node.flush()
	}
	w.until("the last read", 4*ms, func() bool { return m.confirmed == 1000 })
	require.LessOrEqual(t, w.packets-packets, 4*(maxReadRounds+2))
}

func TestTransfer(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 1)
	l := w.startLoad(0, ms, 50)
	w.run(500 * ms)
	old, next := w.leader(0), w.follower(0)
	require.ErrorIs(t, next.host.Transfer(0, old.id), ErrNotLeader)
	require.ErrorIs(t, old.host.Transfer(0, 99), ErrNotMember)
	require.NoError(t, old.host.Transfer(0, next.id))
	w.run(100 * ms)
	require.Same(t, next, w.leader(0))
	require.LessOrEqual(t, l.longestStall, 5*ms)

	w.run(500 * ms)
	old.frozen = true
	require.NoError(t, next.host.Transfer(0, old.id))
	w.run(time.Second)
	require.Same(t, next, w.leader(0))
	require.LessOrEqual(t, l.longestStall, 550*ms, "a transfer that cannot finish is given up")
	require.ErrorIs(t, next.host.Transfer(0, old.id), ErrBehind)
}

func TestProposalsAreBoundedWhileNothingCommits(t *testing.T) {
	w := newWorld(t, 1, 1, 1, 1)
	m := w.nodes[0].machines[0]
	w.nodes[0].stuck = true
	accepted := 0
	for ; m.propose(MaxEntryBytes); accepted++ {
		m.node.flush()
		require.Less(t, accepted, 2*maxUnappliedBytes/MaxEntryBytes)
	}
	require.Positive(t, accepted)
}

func TestThousandsOfGroupsFailOverTogether(t *testing.T) {
	const groups = 4096
	w := newWorld(t, 1, 3, 3, groups, func(c *Config) { c.SegmentBytes, c.CheckpointBytes = 1<<20, 8<<20 })
	w.nodes[0].kill()
	w.run(50 * ms)
	led := map[*node]int{}
	for group := range uint32(groups) {
		led[w.leader(group)]++
	}
	require.Zero(t, led[nil])
	require.InDelta(t, groups/2, led[w.nodes[1]], groups/5)
}
