package cluster_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/cluster"
)

// work keeps the shards busy for a while, since idle nodes are not timed.
func (r *rig) work(d time.Duration) {
	for end := r.Now() + d; r.Now() < end; r.Run(100 * time.Millisecond) {
		for shard := range r.base.Shards {
			if n := r.leader(uint32(shard)); n != nil {
				n.Life().Post(func() { n.counters[uint32(shard)].group.Propose([]byte{1}) })
			}
		}
	}
}

// delay slows all that a node sends.
func (r *rig) delay(n *testNode, lag time.Duration) (undo func()) {
	var undos []func()
	for _, other := range r.nodes {
		undos = append(undos, r.Net.Slow(n.Machine, other.Machine, lag))
	}
	return func() {
		for _, undo := range undos {
			undo()
		}
	}
}

func busyCluster(t *testing.T, nodes int) *rig {
	r := found(t, nodes, cluster.Config{Shards: 12})
	r.work(15 * time.Second)
	return r
}

func TestASlowNodeGivesUpItsLeadershipsAndReturnsEverLater(t *testing.T) {
	for name, nodes := range map[string]int{"three": 3, "five": 5} {
		t.Run(name, func(t *testing.T) {
			r := busyCluster(t, nodes)
			slow := r.nodes[1]
			for _, probation := range []time.Duration{10 * time.Second, 20 * time.Second} {
				require.NotZero(t, slow.Stats().Leaders)
				undo := r.delay(slow, 60*time.Millisecond)
				r.work(2 * time.Second)
				require.Zero(t, slow.Stats().Leaders)
				require.Len(t, slow.Peers().Refuges(), nodes-1)
				advice := strings.Join(r.status(r.nodes[0]).Advice, "\n")
				require.Contains(t, advice, "Slow: "+addr(1))
				require.Contains(t, advice, "its network")

				moves := r.leaderMoves()
				r.work(30 * time.Second)
				undo()
				r.work(probation)
				require.Zero(t, slow.Stats().Leaders)
				require.LessOrEqual(t, r.leaderMoves(), moves+uint64(nodes), "the others only even out their shares")
				r.work(8 * time.Second)
				require.Empty(t, slow.Peers().Sickness())
			}
		})
	}
}

func TestNothingMovesUnlessOneNodeIsToBlame(t *testing.T) {
	const lag = 60 * time.Millisecond
	for name, trouble := range map[string]func(*rig){
		"all are slow":     func(r *rig) { r.Net.Latency = lag },
		"most are slow":    func(r *rig) { r.delay(r.nodes[0], lag); r.delay(r.nodes[1], lag) },
		"one link is slow": func(r *rig) { r.Net.Slow(r.nodes[0].Machine, r.nodes[1].Machine, lag) },
		"a hiccup": func(r *rig) {
			undo := r.delay(r.nodes[0], lag)
			r.work(200 * time.Millisecond)
			undo()
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := busyCluster(t, 3)
			moves := r.leaderMoves()
			trouble(r)
			r.work(10 * time.Second)
			require.Equal(t, moves, r.leaderMoves())
			require.False(t, slices.ContainsFunc(r.nodes, func(n *testNode) bool { return n.Peers().Sickness() != "" }))
		})
	}
}

func (r *rig) sickNodes() (sick []int) {
	for i, n := range r.nodes {
		if n.Peers().Sickness() != "" {
			sick = append(sick, i)
		}
	}
	return sick
}

func TestANodeWithASmallConstantDelayLeadsNothingWithinASecond(t *testing.T) {
	r := busyCluster(t, 3)
	slow := r.leader(0)
	r.delay(slow, 10*time.Millisecond)
	r.work(800 * time.Millisecond)
	require.Contains(t, slow.Peers().Sickness(), "its network")
	require.Zero(t, slow.Stats().Leaders)
}

func TestANodeThatUsesAllItsProcessorsIsNotSick(t *testing.T) {
	for processors, isSick := range map[int]bool{1: false, 2: true} {
		t.Run(strconv.Itoa(processors), func(t *testing.T) {
			r := busyCluster(t, 3)
			slow := r.leader(0)
			slow.Peers().SetProcessors(processors, r.Now)
			r.work(time.Second)
			r.delay(slow, 60*time.Millisecond)
			r.work(3 * time.Second)
			require.Equal(t, isSick, slow.Peers().Sickness() != "")
		})
	}
}

func TestASteadyDistanceIsNoSickness(t *testing.T) {
	r := busyCluster(t, 3)
	r.delay(r.nodes[2], 60*time.Millisecond)
	for _, n := range r.nodes {
		n.Kill()
		n.Start()
	}
	r.work(10 * time.Second)
	require.Empty(t, r.sickNodes())

	r.delay(r.nodes[2], 100*time.Millisecond)
	r.work(2 * time.Second)
	require.Equal(t, []int{2}, r.sickNodes())
}

func TestSlownessThatFollowsTheWorkMovesItOnlyOnce(t *testing.T) {
	r := found(t, 3, cluster.Config{Shards: 1})
	r.work(15 * time.Second)
	var everSick []int
	for range 100 {
		n := r.leader(0)
		if n != nil {
			n.Life().Post(func() { n.counters[0].group.Propose([]byte{1}) })
			r.After(110*time.Millisecond, n.Life().Freeze())
		}
		r.Run(111 * time.Millisecond)
		everSick = append(everSick, r.sickNodes()...)
	}
	require.Len(t, slices.Compact(everSick), 1)
}

func TestANodeKeepsItsWorkWhileTheOthersHaveNoRoomForIt(t *testing.T) {
	for lag, isSick := range map[time.Duration]bool{300 * time.Millisecond: false, 900 * time.Millisecond: true} {
		t.Run(lag.String(), func(t *testing.T) {
			r := busyCluster(t, 3)
			r.Net.Latency = 20 * time.Millisecond // as if all had long queues
			r.work(5 * time.Second)
			r.delay(r.nodes[1], lag)
			r.work(10 * time.Second)
			require.Equal(t, isSick, len(r.sickNodes()) > 0)
		})
	}
}
