package cluster_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
	"github.com/shardline/shardline/internal/verify/sim/world"
)

// hiccup is too short for missed heartbeats, and longer than a silence that calm round trips explain.
const hiccup = 280 * time.Millisecond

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
				took := r.within(time.Second/3, "another node leads", func() bool {
					for _, n := range r.nodes {
						if n != lost && n.counters[0].leading {
							return true
						}
					}
					return false
				})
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
				n.Peers().SetWireSilence(func(string) time.Duration { return 40 * time.Millisecond })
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
		n.Peers().SetWireSilence(func(string) time.Duration { return 0 })
	}
	// Each step holds up the heartbeats' round trips by longer than a calm cluster would wait.
	for _, latency := range []time.Duration{100, 350, 700} {
		r.Net.Latency = latency * time.Millisecond
		r.work(5 * time.Second)
	}
	require.Equal(t, before, r.elections())
}
