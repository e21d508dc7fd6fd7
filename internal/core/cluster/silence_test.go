package cluster_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/core/cluster/liveness"
	"github.com/shardline/shardline/internal/protocol/admin"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// hiccup is too short for missed heartbeats, and longer than a silence that calm round trips explain.
const hiccup = 280 * time.Millisecond

// wires is a transport on which bytes keep arriving, whatever the loops do.
type wires struct {
	liveness.OnlyMessages
	silence time.Duration
	isBusy  bool
	doubted []string
}

func (w *wires) Silence(string) time.Duration { return w.silence }
func (w *wires) IsBusy(string) bool           { return w.isBusy }
func (w *wires) Doubt(addr string)            { w.doubted = append(w.doubted, addr) }

func (r *rig) setTransport(t liveness.Transport) {
	for _, n := range r.nodes {
		n.Peers().SetTransport(t)
	}
}

func (r *rig) ledByAnother(lost *testNode) func() bool {
	return func() bool {
		return slices.ContainsFunc(r.nodes, func(n *testNode) bool { return n != lost && n.counters[0].leading })
	}
}

func (r *rig) elections() (won uint64) {
	for _, n := range r.running() {
		won += n.Stats().Elections
	}
	return won
}

// electionsAfterHiccup counts the elections that a hiccup of the first shard's leader causes.
func (r *rig) electionsAfterHiccup() uint64 {
	before, n := r.elections(), r.leader(0)
	r.After(hiccup, n.Life().Freeze())
	r.work(time.Second)
	return r.elections() - before
}

func TestANewPartnersEarlierSilenceIsNotHeldAgainstIt(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 2})
	for range 6 {
		r.add(nil)
	}
	r.work(30 * time.Second)
	down := 0
	var look func()
	look = func() {
		for _, n := range r.nodes {
			down += n.Peers().CountDown()
		}
		r.After(200*time.Microsecond, look)
	}
	look()
	for _, n := range r.nodes[:4] {
		require.NoError(t, r.admin(n, admin.DrainNode, admin.NodeRef{Addr: n.Addr()}, nil))
		r.work(3 * time.Second)
	}
	require.Zero(t, down)
}

func TestABusyClusterReplacesASilentLeaderWithinAThirdOfASecond(t *testing.T) {
	for name, harm := range map[string]func(*rig, *testNode) (undo func()){
		"frozen":  func(_ *rig, n *testNode) func() { return n.Life().Freeze() },
		"cut off": func(r *rig, n *testNode) func() { return r.Net.Isolate(n.Machine) },
		"deaf":    func(r *rig, n *testNode) func() { return r.Net.Cut(r.Machines, []*world.Machine{n.Machine}) },
		"mute":    func(r *rig, n *testNode) func() { return r.Net.Cut([]*world.Machine{n.Machine}, r.Machines) },
	} {
		t.Run(name, func(t *testing.T) {
			r := busyCluster(t, 3)
			// One outage must not slow down the finding of the next.
			for range 3 {
				lost := r.leader(0)
				undo := harm(r, lost)
				took := r.within(time.Second/3, "another node leads", r.ledByAnother(lost))
				t.Log("replaced after", took)
				r.work(3 * time.Second)
				undo()
				r.work(3 * time.Second)
			}
		})
	}
}

func TestAHiccupCausesNoElectionWhereOneIsToBeExpected(t *testing.T) {
	for name, prepare := range map[string]func(*rig){
		"round trips were slow a moment ago": func(r *rig) {
			undo := r.delay(r.nodes[0], 80*time.Millisecond)
			r.work(200 * time.Millisecond)
			undo()
			r.work(2 * time.Second)
		},
		"pulses still arrive": func(r *rig) {
			for _, n := range r.nodes {
				n.Peers().SetTransport(&wires{silence: 40 * time.Millisecond})
			}
		},
		"an earlier one was a false alarm": func(r *rig) {
			require.NotZero(r.t, r.electionsAfterHiccup())
			r.work(time.Minute)
		},
		"the cluster is idle": func(r *rig) { r.Run(5 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			r := found(t, 3, cluster.Config{Shards: 1})
			r.work(15 * time.Second)
			prepare(r)
			require.Zero(t, r.electionsAfterHiccup())
		})
	}
}

func TestAClusterThatBecomesOverloadedHoldsNoElection(t *testing.T) {
	r := busyCluster(t, 3)
	before := r.elections()
	for _, n := range r.nodes {
		n.Peers().SetTransport(&wires{})
	}
	// Each step holds up the heartbeats' round trips by longer than a calm cluster would wait.
	for _, latency := range []time.Duration{100, 350, 700} {
		r.Net.Latency = latency * time.Millisecond
		r.work(5 * time.Second)
	}
	require.Equal(t, before, r.elections())
}

func TestALeaderThatSaysThatItIsBusyOutlastsItsLongTurns(t *testing.T) {
	r := busyCluster(t, 3)
	r.setTransport(&wires{isBusy: true})
	before, busy := r.unplannedElections(), r.leader(0)
	for range 10 {
		r.After(1500*time.Millisecond, busy.Life().Freeze())
		r.Run(1600 * time.Millisecond)
	}
	r.work(time.Second)
	require.Equal(t, before, r.unplannedElections())
}

func TestBeingBusyHidesNoFault(t *testing.T) {
	freeze := func(_ *rig, n *testNode) { n.Life().Freeze() }
	for name, c := range map[string]struct {
		silence, within time.Duration
		harm            func(*rig, *testNode)
	}{
		"frozen":       {math.MaxInt64, time.Second / 3, freeze},
		"a stuck loop": {0, 2700 * time.Millisecond, freeze},
		"deaf": {0, 700 * time.Millisecond, func(r *rig, n *testNode) {
			n.Peers().SetTransport(&wires{silence: math.MaxInt64, isBusy: true})
			r.Net.Cut(r.Machines, []*world.Machine{n.Machine})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r := busyCluster(t, 3)
			r.setTransport(&wires{silence: c.silence, isBusy: true})
			lost := r.leader(0)
			c.harm(r, lost)
			r.within(c.within, "the others find it down, and one of them leads", func() bool {
				return r.ledByAnother(lost)() && !slices.ContainsFunc(r.nodes, func(n *testNode) bool { return n != lost && n.Stats().PeersDown == 0 })
			})
		})
	}
}

// A node keeps its clients for long while it thinks that its peers are only busy. A fault must end that in good time,
// even if bytes still arrive beneath the messages.
func TestANodeThatIsCutOffSoonStopsThinkingItsPeersOnlyBusy(t *testing.T) {
	for name, harm := range map[string]func(r *rig, self, peer []*world.Machine){
		"cut off":           func(r *rig, self, _ []*world.Machine) { r.Net.Isolate(self[0]) },
		"deaf":              func(r *rig, self, _ []*world.Machine) { r.Net.Cut(r.Machines, self) },
		"mute":              func(r *rig, self, _ []*world.Machine) { r.Net.Cut(self, r.Machines) },
		"deaf to one peer":  func(r *rig, self, peer []*world.Machine) { r.Net.Cut(peer, self) },
		"mute to one peer":  func(r *rig, self, peer []*world.Machine) { r.Net.Cut(self, peer) },
		"with a stuck peer": func(r *rig, _, _ []*world.Machine) { r.nodes[1].Life().Freeze() },
	} {
		for _, c := range []struct{ silence, within time.Duration }{{math.MaxInt64, time.Second}, {0, 2800 * time.Millisecond}} {
			t.Run(fmt.Sprint(name, " within ", c.within), func(t *testing.T) {
				r := busyCluster(t, 3)
				r.setTransport(&wires{silence: c.silence, isBusy: true})
				r.work(time.Second)
				peers := r.nodes[0].Peers()
				require.True(t, peers.AreOnlyBusy())
				harm(r, []*world.Machine{r.nodes[0].Machine}, []*world.Machine{r.nodes[1].Machine})
				t.Log("after", r.within(c.within, "it no longer thinks so", func() bool { return !peers.AreOnlyBusy() }))
				for range 100 {
					r.Run(100 * time.Millisecond)
					require.False(t, peers.AreOnlyBusy())
				}
			})
		}
	}
}

func TestNeitherALongTurnNorAnOrderlyStopMakesBusyPeersOutOfTouch(t *testing.T) {
	r := busyCluster(t, 4)
	r.setTransport(&wires{isBusy: true})
	r.work(time.Second)
	staysOnlyBusy := func(d time.Duration) {
		for range d / (20 * time.Millisecond) {
			r.Run(20 * time.Millisecond)
			require.True(t, r.nodes[0].Peers().AreOnlyBusy())
		}
	}
	r.After(1500*time.Millisecond, r.nodes[1].Life().Freeze())
	staysOnlyBusy(2 * time.Second)

	stopping, done := r.nodes[2], false
	r.within(time.Second, "it has resigned", func() bool {
		stopping.Life().Post(func() { done = stopping.Resign() })
		return done
	})
	staysOnlyBusy(200 * time.Millisecond)
	stopping.Kill()
	staysOnlyBusy(5 * time.Second)

	r.nodes[3].Kill()
	r.within(time.Second, "a crash counts", func() bool { return !r.nodes[0].Peers().AreOnlyBusy() })
}

func TestALinkIsDoubtedOnlyWhileItsMemberDoesNotAnswer(t *testing.T) {
	r := busyCluster(t, 3)
	transport := &wires{}
	r.nodes[0].Peers().SetTransport(transport)
	r.work(5 * time.Second)
	require.Empty(t, transport.doubted)
	r.Net.Cut([]*world.Machine{r.nodes[0].Machine}, []*world.Machine{r.nodes[1].Machine})
	r.work(3 * time.Second)
	require.Equal(t, []string{addr(1)}, slices.Compact(transport.doubted))
}

func (r *rig) unplannedElections() (won uint64) {
	for _, n := range r.running() {
		won += n.Stats().Consensus.UnplannedElections
	}
	return won
}

func TestAGroupsFirstElectionIsPlanned(t *testing.T) {
	r := busyCluster(t, 3)
	require.Zero(t, r.unplannedElections())
	r.leader(0).Life().Freeze()
	r.Run(time.Second)
	require.NotZero(t, r.unplannedElections())
}
