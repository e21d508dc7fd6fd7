package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/shardline/shardline/internal/core/gateway/span"
	"github.com/shardline/shardline/internal/core/link"
	"github.com/shardline/shardline/internal/core/shard/command"
	"github.com/shardline/shardline/internal/core/topology"
	"github.com/shardline/shardline/internal/core/topology/catalog"
	"github.com/shardline/shardline/internal/protocol/tuple"
	"github.com/shardline/shardline/internal/protocol/wire"
)

// halfLeader leads shard 0 and no other, and has a clock that the test sets.
type halfLeader struct {
	loneRouter
	Cluster
	now  time.Duration
	view *topology.View
}

func (*halfLeader) Self() topology.NodeID  { return 1 }
func (h *halfLeader) View() *topology.View { return h.view }

func (*halfLeader) Leader(shard uint32) (topology.NodeID, bool) {
	return topology.NodeID(shard + 1), true
}

type halfLeaderEnv struct {
	lone
	node *halfLeader
}

func (e halfLeaderEnv) Now() time.Duration { return e.node.now }

func newHalfLeader() (*Gateway, *halfLeader) {
	node := &halfLeader{now: time.Hour}
	e := halfLeaderEnv{node: node}
	return New(e, link.NewForGateway(e, node), node, 0), node
}

func TestAFarShardRestsOnlyWhileOthersEmptyItAndTheNearOneYields(t *testing.T) {
	g, node := newHalfLeader()
	anyInt, _ := tuple.Append(nil, tuple.Int)
	collector := &openTake{}
	collector.Request.Request, collector.route, collector.gateway = &wire.Request{Op: wire.OpInp, Max: 100}, &route{span: span.Of(tuple.MustParsePattern(anyInt), &tuple.Placement{Shards: 3})}, g
	p := g.poolFor(collector)
	p.collection.active = true
	tended, untended := p.sources[1], p.sources[2]
	takeFromAll := func() {
		collector.noteYield(0, 1000, 0)
		collector.noteYield(tended.shard, 20, 0)
		collector.noteYield(untended.shard, 100, 900)
		p.stock(tended)
		p.stock(untended)
		p.endRests()
	}
	takeFromAll()
	require.Equal(t, []*source{untended}, p.stocked)

	node.now += restTime
	collector.noteYield(0, 1, 0)
	p.endRests()
	require.Contains(t, p.stocked, tended, "no rest lasts longer than restTime")

	takeFromAll()
	require.NotContains(t, p.stocked, tended)
	node.now += flowGap
	p.endRests()
	require.Contains(t, p.stocked, tended, "no shard rests once the near one is dry")
}

func TestAWorkerComesBackFromAFarShardHoweverLongItsJobWas(t *testing.T) {
	g, node := newHalfLeader()
	node.view = topology.NewView(&catalog.State{})
	s := &stockTable{gateway: g, stocks: map[uint32]*stock{}, tours: tours{touredAt: 2 * time.Hour}}
	s.hear(1, 1000)
	node.now += time.Minute
	s.hear(0, 1000)
	kept := 0
	for kept < rethinkEvery && s.keepsWorker(claimant{}, 1) {
		kept++
	}
	require.Less(t, kept, rethinkEvery)
	require.Zero(t, s.redirect(claimant{}, 1).Shard)
}

func TestAWaitAsksOnlyTheShardThatLastHadWork(t *testing.T) {
	links := link.New(lone{}, loneRouter{})
	shards := make([]scriptedShard, 2*fanWidth)
	for i := range shards {
		links.OpenServer(uint32(i), &shards[i])
	}
	g := New(lone{}, links, nil, 0)
	countDry := func() (dry uint64) {
		var status command.Status
		g.probeFor(&probeSeat{}, everywhere(len(shards)), probeWork, func(o *command.Outcome) { status = o.Status })
		for links.Flush() {
		}
		require.Equal(t, command.Done, status)
		for i := range shards {
			dry, shards[i].token = dry+shards[i].token, 0
		}
		return dry
	}
	shards[3].hasMatch = true
	require.Positive(t, countDry())
	require.Zero(t, countDry())
	shards[3].hasMatch, shards[2].hasMatch = false, true
	require.EqualValues(t, len(shards)-1, countDry(), "the search goes on round all the shards")
}
