package cluster_test

import (
	"slices"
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
